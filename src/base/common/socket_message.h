// Messages between a daemon and its child process, which take turns.
#pragma once

#include <cstdint>

#include "base/common/error.h"

namespace tgfs {

// Precedes each message.
using LengthPrefix = uint64_t;

// Blocking transfers on a stream socket. They return EAGAIN after the socket's timeout, and EPIPE or
// ECONNRESET if the peer has closed it.
Status send_socket_message(int socket, std::string_view message);
// The returned message points into `buffer`.
Result<std::string_view> receive_socket_message(int socket, std::string& buffer, size_t max_size);

}  // namespace tgfs
