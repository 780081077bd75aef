// A TLS byte stream over a non-blocking socket.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "common/file_descriptor.h"
#include "transport/tls_context.h"

namespace tgfs {

enum class TlsSide : uint8_t { kClient, kServer };
enum class HandshakeState : uint8_t { kNeedsRead, kNeedsWrite, kComplete };

inline constexpr size_t kMaxRecordBytes = 16384;

// The process must ignore SIGPIPE.
class TlsStream {
 public:
  // `context` outlives the stream.
  TlsStream(const TlsContext& context, FileDescriptor socket, TlsSide side);

  int get_descriptor() const { return socket_.get(); }

  // Fails with EKEYREJECTED if the peer has another key, and EPROTONOSUPPORT if it has another protocol name.
  Result<HandshakeState> continue_handshake();
  // Whether the peer's first message was made with the session key. It could still be a replay.
  bool has_valid_hello() const;

  // Returns the number of bytes read, or 0 if none are available. The end of the stream is ECONNRESET.
  Result<size_t> read(std::span<char> buffer);
  // Whether `read` may return bytes although the socket is not readable.
  bool has_buffered_input() const;
  // Returns the number of bytes written, or 0 if the socket is full; the next call must then repeat `data`.
  Result<size_t> write(std::string_view data);

 private:
  // Classifies the failure of the last OpenSSL call.
  Result<HandshakeState> get_retry_condition(int return_value) const;

  FileDescriptor socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> connection_;
};

// Runs a handshake within this process. OpenSSL builds its algorithm tables during the first one, so
// processes that are forked afterwards need not.
void warm_up_tls(const TlsContext& context);

}  // namespace tgfs
