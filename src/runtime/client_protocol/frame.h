// The frames of the client protocol, which needs only a byte stream. A request is a header and an encoded
// message. A response also has a raw payload. Calls are concurrent, and start in the order of their requests.
#pragma once

#include <cstring>

#include "base/common/clock_mapping.h"
#include "base/common/codec.h"
#include "base/common/time.h"

namespace tgfs::client_protocol {

// Changes whenever a message does. In every version, it is the first 8 bytes of each frame.
inline constexpr uint64_t kVersion = 6;
inline constexpr uint64_t kMaxRequestBytes = uint64_t{64} << 20;

// The front end ends each call before its deadline. A client waits this much longer, so that a scheduling
// delay does not turn a partial result into an error. From then on, the front end does not start the call.
inline constexpr Duration kDeadlineTolerance = std::chrono::milliseconds(250);

// Returns a time of the front end's clock until which the client waits, even if its own clock is faster.
inline TimePoint compute_call_expiry(TimePoint start_time, Duration timeout) {
  const Duration duration = timeout + kDeadlineTolerance;
  return start_time + duration - duration / ClockMapping::kInverseDrift;
}

inline constexpr Duration kNoTimeout = std::chrono::hours(24 * 365 * 10);

inline constexpr uint64_t kSlotBytes = uint64_t{8} << 20;
inline constexpr uint32_t kSlotCount = 16;

using CallId = uint64_t;
// A request with this ID has no response and no deadline. A response with it is an error that ends the
// connection.
inline constexpr CallId kNoCall = 0;
// A response with this ID is the front end's request to a mount. Its body is a BarrierRequest, which the
// mount sends back after the calls that its kernel has already issued.
inline constexpr CallId kBarrierCall = UINT64_MAX;

// The headers are in the machine's byte order.
struct RequestHeader {
  uint64_t version = kVersion;
  uint64_t body_size = 0;
  CallId call = kNoCall;
  TimePoint start_time;
  Duration timeout{};
  // Unless it is 0, `start_time` is on the front end's clock, and otherwise on the client's. See ServerClock.
  uint64_t has_server_time = 0;
};

// Without a body, it reports the progress of a call that takes several operations, and restarts its timeout.
struct ResponseHeader {
  uint64_t version = kVersion;
  uint64_t body_size = 0;
  uint64_t payload_size = 0;
  CallId call = kNoCall;
  // Unless it is 0, the payload is instead in a slot of the connection's memfd, until the client releases it.
  // The memfd arrives with the first such header.
  uint32_t shared_size = 0;
  uint32_t slot_index = 0;
  TimePoint send_time;  // On the front end's clock. 0 in a response of a tunnel or gateway.
};

// Returns `header`, with the size of `body`, and then `body`.
template <typename Header, typename Body>
std::string encode_frame(Header header, const Body& body) {
  std::string frame(sizeof header, '\0');
  ByteWriter(frame).write(body);
  header.body_size = frame.size() - sizeof header;
  std::memcpy(frame.data(), &header, sizeof header);
  return frame;
}

// Returns the version of the frame that `bytes` start, or kVersion if they are too few to tell.
inline uint64_t read_version(std::string_view bytes) {
  uint64_t version = kVersion;
  if (bytes.size() >= sizeof version) std::memcpy(&version, bytes.data(), sizeof version);
  return version;
}

}  // namespace tgfs::client_protocol
