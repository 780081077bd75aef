// A frame of the client socket: a header, an encoded message, then a raw payload.
#pragma once

#include <cstring>

#include "base/common/codec.h"

namespace tgfs::client_protocol {

// Changes whenever a message does.
inline constexpr uint64_t kVersion = 1;
inline constexpr uint64_t kMaxRequestBytes = uint64_t{64} << 20;

// In the machine's byte order.
struct FrameHeader {
  uint64_t version = kVersion;
  uint64_t body_size = 0;
  uint64_t payload_size = 0;
};

// A client may send a header without a body after a request for whose reply it no longer waits. If that
// request has not started, its reply is ECANCELED.
inline std::string_view get_cancellation_frame() {
  static constexpr FrameHeader kHeader;
  return {reinterpret_cast<const char*>(&kHeader), sizeof kHeader};
}

// Returns the header and the body. The sender appends `body_tail_size` more bytes of the body.
template <typename Body>
std::string encode_frame(const Body& body, uint64_t payload_size = 0, uint64_t body_tail_size = 0) {
  std::string frame(sizeof(FrameHeader), '\0');
  ByteWriter(frame).write(body);
  const FrameHeader header{kVersion, frame.size() - sizeof(FrameHeader) + body_tail_size, payload_size};
  std::memcpy(frame.data(), &header, sizeof header);
  return frame;
}

}  // namespace tgfs::client_protocol
