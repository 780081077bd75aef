// The byte stream of an authenticated TLS connection, over a non-blocking socket.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <string_view>

#include "base/common/file_descriptor.h"

namespace tgfs {

// Of one TLS record.
inline constexpr size_t kMaxPlaintextBytes = 16384;

using SslPointer = std::unique_ptr<SSL, void (*)(SSL*)>;

// After an error, the stream must not be used in that direction again. The process must ignore SIGPIPE.
class TlsStream {
 public:
  using ReadBuffer = std::array<char, 7 * kMaxPlaintextBytes>;

  // `connection` has completed its handshake over `socket`, without read-ahead.
  TlsStream(FileDescriptor socket, SslPointer connection);

  int get_descriptor() const { return socket_.get(); }

  // Returns plaintext in `buffer`, possibly none. No complete record stays behind in libssl, so further input
  // makes the socket readable. The end of the stream is ECONNRESET.
  Result<std::string_view> read(ReadBuffer& buffer);
  // Returns the number of bytes written, or 0 if the socket is full; the next call must then repeat `data`.
  Result<size_t> write(std::string_view data);

 private:
  FileDescriptor socket_;
  SslPointer connection_;
};

}  // namespace tgfs
