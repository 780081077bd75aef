// Tells a silent host from a link that has lost a packet. See journal/packet-loss.md.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/common/file_descriptor.h"
#include "runtime/transport/event_loop.h"
#include "runtime/transport/socket_address.h"

namespace tgfs {

// TCP retransmits only after 200 ms, and only a daemon that has a CPU answers a datagram. But a host's kernel
// answers each SYN at once. A probe is a connection that is reset without data, so no daemon accepts it.
class HostProber {
 public:
  // A longer silence has outlasted TCP's own retransmissions, and may be that of only one connection.
  static constexpr Duration kMaxExplainedSilence = std::chrono::milliseconds(500);
  static constexpr Duration kConfirmationTime = std::chrono::milliseconds(12);
  static constexpr size_t kMaxSocketCount = 12;

  struct LinkSilence {
    SocketAddress peer;
    Duration duration{};
    Duration normal_duration{};  // For a link that has lost nothing.
    Duration round_trip_time{};
  };

  HostProber(EventLoop& loop, const SocketAddress& own_address);

  // Returns the part of `link.duration` for which the peer's host has been silent too. That exceeds
  // `link.normal_duration` by more than kConfirmationTime only once several probes have failed, which this
  // call starts.
  Duration confirm_silence(const LinkSilence& link);

 private:
  struct Host {
    SocketAddress address;
    Duration interval{};
    TimePoint response_time = TimePoint::min();  // When the last probe that got a response was sent.
    TimePoint probe_time;
    TimePoint use_time;
    int failure_count = 0;  // Since `response_time`.
    FileDescriptor socket;  // Of the pending probe.
  };

  size_t count_sockets() const;
  void send_probe(Host& host);
  void check_probes();
  void update_timer();

  SocketAddress own_address_;
  std::map<std::string, Host> hosts_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tgfs
