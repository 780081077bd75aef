// The byte stream of an authenticated TLS connection, over a non-blocking socket.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/common/file_descriptor.h"
#include "runtime/transport/record_cipher.h"

namespace tgfs {

// After an error, the stream must not be used in that direction again.
class TlsStream {
 public:
  using ReadBuffer = std::array<char, 4 * kMaxRecordBytes>;

  TlsStream(FileDescriptor socket, RecordCipher read_cipher, RecordCipher write_cipher)
      : socket_(std::move(socket)),
        read_cipher_(std::move(read_cipher)),
        write_cipher_(std::move(write_cipher)) {}

  int get_descriptor() const { return socket_.get(); }

  // Reads the socket once, and returns the plaintext of all complete records, in `buffer`. It may be empty.
  // The end of the stream is ECONNRESET.
  Result<std::string_view> read(ReadBuffer& buffer);
  // Returns the number of bytes written, or 0 if the socket is full; the next call must then repeat `data`.
  Result<size_t> write(std::string_view data);

 private:
  Result<std::string_view> decrypt_records(std::span<char> input);

  FileDescriptor socket_;
  RecordCipher read_cipher_;
  RecordCipher write_cipher_;
  std::string received_record_prefix_;
  std::string unsent_record_suffix_;
};

}  // namespace tgfs
