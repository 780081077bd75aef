// libssl's access to a socket.
#pragma once

#include <openssl/types.h>

namespace tgfs {

// As SSL_set_fd, with recv and send. OpenSSL's own BIO calls read and write, whose file checks take further
// cache misses for each link. Throws std::bad_alloc.
void attach_socket(SSL* connection, int socket);

}  // namespace tgfs
