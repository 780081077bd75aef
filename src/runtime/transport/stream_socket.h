// The socket below libssl. It numbers the bytes of both directions, so that a second path can carry copies.
#pragma once

#include <openssl/types.h>
#include <sys/types.h>

#include <string>
#include <string_view>

#include "base/common/file_descriptor.h"

namespace tgfs {

// An offset counts the bytes of one direction from the start of the connection.
class StreamSocket {
 public:
  // Output that lies further before the end of the stream has no copy.
  static constexpr size_t kMaxCopiedBytes = size_t{128} << 10;

  explicit StreamSocket(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}
  StreamSocket(const StreamSocket&) = delete;
  StreamSocket& operator=(const StreamSocket&) = delete;

  // As SSL_set_fd. `connection` must not be used after this socket's destruction. Throws std::bad_alloc.
  void attach_to(SSL* connection);
  int get_descriptor() const { return descriptor_.get(); }

  // As send and recv. OpenSSL's own BIO calls write and read, whose file checks take further cache misses.
  ssize_t send_bytes(std::string_view data);
  ssize_t receive_bytes(char* data, size_t size);
  // While this is set, the kernel collects the output into full segments, each of which wakes the peer once.
  void set_more_output(bool has_more_output) { has_more_output_ = has_more_output; }

  uint64_t get_send_offset() const { return send_offset_; }
  uint64_t get_receive_offset() const { return receive_offset_; }
  // Asks the kernel how much of the output the peer's host has acknowledged.
  uint64_t get_acknowledged_offset() const;
  // The peer has received the output before `offset`, which thus needs no copy.
  void record_delivery(uint64_t offset);

  // Returns the output from `offset` on, or nothing if its copy is gone. Valid until `send_bytes`.
  std::string_view get_output(uint64_t offset) const;
  // Takes those bytes of `data`, which starts at `offset`, that continue the input. `receive_bytes` returns
  // them next, and discards them when they arrive on the socket.
  void insert_input(uint64_t offset, std::string_view data);
  bool has_inserted_input() const { return !inserted_input_.empty(); }

 private:
  void trim_output(uint64_t size);

  FileDescriptor descriptor_;
  bool has_more_output_ = false;
  uint64_t send_offset_ = 0;
  uint64_t receive_offset_ = 0;
  uint64_t duplicate_size_ = 0;  // Of the inserted input that has not arrived on the socket.
  std::string inserted_input_;
  std::string output_;  // Ends at `send_offset_`.
};

}  // namespace tgfs
