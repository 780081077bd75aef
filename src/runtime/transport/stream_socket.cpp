#include "runtime/transport/stream_socket.h"

#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <new>

#include "runtime/transport/tcp_socket.h"

namespace tgfs {
namespace {

// A shorter copy is not worth the system call that trims it.
constexpr size_t kMinTrimmedBytes = 1024;

StreamSocket& get_socket(BIO* bio) { return *static_cast<StreamSocket*>(BIO_get_data(bio)); }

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
    return finish_transfer(bio, get_socket(bio).receive_bytes(data, size), BIO_FLAGS_READ, byte_count);
  });
  BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* byte_count) {
    return finish_transfer(bio, get_socket(bio).send_bytes({data, size}), BIO_FLAGS_WRITE, byte_count);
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

void StreamSocket::attach_to(SSL* connection) {
  static const BIO_METHOD* const method = create_method();
  BIO* bio = BIO_new(method);
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(connection, bio, bio);
}

ssize_t StreamSocket::send_bytes(std::string_view data) {
  const ssize_t size = send(descriptor_.get(), data.data(), data.size(), has_more_output_ ? MSG_MORE : 0);
  if (size <= 0) return size;
  send_offset_ += size;
  output_.append(data.data(), size);
  if (output_.size() >= kMinTrimmedBytes && !has_more_output_)
    trim_output(std::min<uint64_t>(send_offset_ - get_acknowledged_offset(), kMaxCopiedBytes));
  return size;
}

void StreamSocket::record_delivery(uint64_t offset) { trim_output(send_offset_ - offset); }

// Keeps the last `size` bytes. Moves at most as many bytes as it drops.
void StreamSocket::trim_output(uint64_t size) {
  if (size > output_.size() / 2) return;
  output_.erase(0, output_.size() - size);
  if (output_.capacity() > 4 * std::max(size, kMinTrimmedBytes)) output_.shrink_to_fit();
}

ssize_t StreamSocket::receive_bytes(char* data, size_t size) {
  if (!inserted_input_.empty()) {
    size = inserted_input_.copy(data, size);
    inserted_input_ = inserted_input_.substr(size);
    duplicate_size_ += size;
  } else {
    const ssize_t received_size = recv(descriptor_.get(), data, size, 0);
    if (received_size <= 0) return received_size;
    const size_t discarded_size = std::min<uint64_t>(duplicate_size_, received_size);
    duplicate_size_ -= discarded_size;
    size = received_size - discarded_size;
    if (size == 0) {
      errno = EAGAIN;
      return -1;
    }
    if (discarded_size != 0) std::memmove(data, data + discarded_size, size);
  }
  receive_offset_ += size;
  return static_cast<ssize_t>(size);
}

// The kernel also counts a SYN or a FIN.
uint64_t StreamSocket::get_acknowledged_offset() const {
  return send_offset_ - std::min<uint64_t>(get_send_queue_size(descriptor_.get()), send_offset_);
}

std::string_view StreamSocket::get_output(uint64_t offset) const {
  if (offset > send_offset_ || send_offset_ - offset > output_.size()) return {};
  return std::string_view(output_).substr(output_.size() - (send_offset_ - offset));
}

void StreamSocket::insert_input(uint64_t offset, std::string_view data) {
  if (offset <= receive_offset_ && receive_offset_ - offset < data.size())
    inserted_input_ = data.substr(receive_offset_ - offset);
}

}  // namespace tgfs
