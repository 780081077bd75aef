#include "runtime/transport/socket_bio.h"

#include <openssl/ssl.h>
#include <sys/socket.h>

#include <bit>
#include <cstdint>
#include <new>

namespace tgfs {
namespace {

int get_socket(BIO* bio) { return static_cast<int>(std::bit_cast<intptr_t>(BIO_get_data(bio))); }

int finish_transfer(BIO* bio, ssize_t return_value, int direction_flag, size_t* byte_count) {
  BIO_clear_retry_flags(bio);
  *byte_count = return_value > 0 ? return_value : 0;
  if (return_value > 0) return 1;
  if (return_value == 0) BIO_set_flags(bio, BIO_FLAGS_IN_EOF);
  if (return_value < 0 && BIO_sock_should_retry(-1) != 0)
    BIO_set_flags(bio, direction_flag | BIO_FLAGS_SHOULD_RETRY);
  return static_cast<int>(return_value);
}

BIO_METHOD* create_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "recv and send");
  if (method == nullptr) throw std::bad_alloc();
  BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t size, size_t* byte_count) {
    return finish_transfer(bio, recv(get_socket(bio), data, size, 0), BIO_FLAGS_READ, byte_count);
  });
  BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* byte_count) {
    return finish_transfer(bio, send(get_socket(bio), data, size, 0), BIO_FLAGS_WRITE, byte_count);
  });
  BIO_meth_set_ctrl(method, [](BIO* bio, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ||
                   (command == BIO_CTRL_EOF && BIO_test_flags(bio, BIO_FLAGS_IN_EOF) != 0)
               ? 1L
               : 0L;
  });
  return method;
}

}  // namespace

void attach_socket(SSL* connection, int socket) {
  static const BIO_METHOD* const method = create_method();
  BIO* bio = BIO_new(method);
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, std::bit_cast<void*>(intptr_t{socket}));
  BIO_set_init(bio, 1);
  SSL_set_bio(connection, bio, bio);
}

}  // namespace tgfs
