// The byte stream of an authenticated TLS connection, over a non-blocking socket.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <string_view>
#include <utility>

#include "runtime/transport/stream_socket.h"

namespace tgfs {

// Of one TLS record.
inline constexpr size_t kMaxPlaintextBytes = 16384;

// Names one end of a connection: 128 bits of the random value in its TLS hello.
using EndpointId = std::pair<uint64_t, uint64_t>;

EndpointId get_endpoint_id(const SSL* connection, bool is_server);

using SslPointer = std::unique_ptr<SSL, void (*)(SSL*)>;

// After an error, the stream must not be used in that direction again. The process must ignore SIGPIPE.
class TlsStream {
 public:
  using ReadBuffer = std::array<char, 7 * kMaxPlaintextBytes>;

  // `connection` has completed its handshake over `socket`, without read-ahead.
  TlsStream(std::unique_ptr<StreamSocket> socket, SslPointer connection);

  int get_descriptor() const { return socket_->get_descriptor(); }
  StreamSocket& get_socket() const { return *socket_; }
  EndpointId get_local_id() const;
  EndpointId get_peer_id() const;
  // Returns whether the last `read` has left the start of a record in libssl.
  bool has_partial_record() const { return has_partial_record_; }

  // Returns plaintext in `buffer`, possibly none. No complete record stays behind in libssl, so further input
  // makes the socket readable. The end of the stream is ECONNRESET.
  Result<std::string_view> read(ReadBuffer& buffer);
  // Returns the number of bytes written, or 0 if the socket is full; the next call must then repeat `data`.
  Result<size_t> write(std::string_view data);
  void set_max_records_per_key(uint64_t count) { max_records_per_key_ = count; }

 private:
  uint64_t max_records_per_key_ = uint64_t{1} << 23;  // RFC 8446, 5.5 allows 2^24.5 for AES-GCM.
  std::unique_ptr<StreamSocket> socket_;
  SslPointer connection_;
  bool has_partial_record_ = false;
  bool reads_ahead_ = false;
  uint64_t record_count_ = 0;  // Written with the current key.
};

}  // namespace tgfs
