// The messages between a tunnel, which runs beside a remote client, and a gateway, which runs beside the
// front end. They carry the streams of the client protocol over a series of links: see
// journal/remote-clients.md.
#pragma once

#include <optional>
#include <string_view>
#include <variant>

#include "base/common/codec.h"
#include "base/common/time.h"

namespace tgfs::remote {

// Chosen by the tunnel, in ascending order.
using StreamId = uint64_t;

inline constexpr Duration kLinkHeartbeatInterval = std::chrono::milliseconds(500);
// A gateway keeps the streams of a tunnel that has no link for this long, and a tunnel tries as long.
inline constexpr Duration kReconnectTimeout = std::chrono::minutes(10);

// The gateway's first message on each link, and its heartbeat.
struct GatewayStatus {
  uint64_t gateway_id = 0;  // Random.
  Duration time{};          // Of the gateway's monotonic clock.
  TGFS_FIELDS(gateway_id, time)
};

// The tunnel's first message on each link, and its heartbeat.
struct TunnelStatus {
  uint64_t tunnel_id = 0;  // Random, and another for each gateway.
  // The streams up to this one have used an earlier link. A gateway that does not know the tunnel resets
  // them.
  StreamId last_started_stream = 0;
  TGFS_FIELDS(tunnel_id, last_started_stream)
};

// The first one of a stream starts it, and may be empty. Each link repeats what has no acknowledgment.
struct StreamData {
  StreamId stream = 0;
  uint64_t offset = 0;
  Duration clock_offset{};  // From a tunnel: a lower bound of the gateway's clock minus its own.
  bool is_compressed = false;
  std::string_view bytes;
  TGFS_FIELDS(stream, offset, clock_offset, is_compressed, bytes)
};

// The receiver has passed on the bytes before `offset`.
struct StreamAcknowledgment {
  StreamId stream = 0;
  uint64_t offset = 0;
  TGFS_FIELDS(stream, offset)
};

// Follows the last bytes of a stream, which ends when both sides have sent it.
struct StreamEnd {
  StreamId stream = 0;
  bool is_reset = false;  // The response to a message for a stream that has ended. It has no response.
  TGFS_FIELDS(stream, is_reset)
};

// The sender has dropped all streams for good.
struct Shutdown {
  Error cause;
  TGFS_FIELDS(cause)
};

using LinkMessage =
    std::variant<GatewayStatus, TunnelStatus, StreamData, StreamAcknowledgment, StreamEnd, Shutdown>;

}  // namespace tgfs::remote
