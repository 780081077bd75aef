// Tells a silent host from a link that has lost a packet, and from a congested network. See
// journal/packet-loss.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/common/file_descriptor.h"
#include "runtime/transport/event_loop.h"
#include "runtime/transport/socket_address.h"

namespace tgfs {

// TCP retransmits only after 200 ms, and only a daemon that has a CPU answers a datagram. But a host's kernel
// answers each SYN at once. A probe is a connection that is reset without data, so no daemon accepts it.
//
// A queue holds probes too. So a host is probed only after another one, the reference, has answered in time,
// and after the delay of the queues that recent probes have met.
class HostProber {
 public:
  // A longer silence has outlasted TCP's own retransmissions, and may be that of only one connection.
  static constexpr Duration kMaxExplainedSilence = std::chrono::milliseconds(500);
  // A longer silence is not attributed to a queue.
  static constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(250);
  static constexpr Duration kConfirmationTime = std::chrono::milliseconds(12);
  static constexpr size_t kMaxSocketCount = 12;

  struct LinkSilence {
    SocketAddress peer;
    Duration duration{};
    Duration normal_duration{};  // For a link that has lost nothing.
    Duration round_trip_time{};
  };
  struct Reference {
    SocketAddress peer;
    Duration round_trip_time{};
  };
  // Returns the connected daemons of other hosts than this one, the most recent sender first.
  using ReferenceSource = std::function<std::vector<Reference>()>;

  HostProber(EventLoop& loop, const SocketAddress& own_address, ReferenceSource list_references);

  // Returns the part of `link.duration` for which the peer's host has been silent too. That exceeds
  // `link.normal_duration` by more than kConfirmationTime only once `is_silent`. This call starts the probes.
  Duration confirm_silence(const LinkSilence& link);
  // Returns whether several probes in a row have failed, or the first one awaits a socket.
  bool is_silent(const SocketAddress& peer) const;
  bool has_responded_since(const SocketAddress& peer, TimePoint time) const;
  // The host of `peer` has acknowledged other output than a probe.
  void record_response(const SocketAddress& peer);
  // Returns the longest round trip of a recent probe, beyond that of its link.
  Duration get_queue_delay() const { return queue_delay_; }
  // May stay true for some seconds after the last silence.
  bool has_silent_hosts() const { return has_silent_hosts_; }

 private:
  struct Probe {
    SocketAddress address;
    Duration timeout{};
    TimePoint send_time;
    FileDescriptor socket;  // While the probe is pending.
  };
  struct Host {
    Probe probe;
    TimePoint response_time = TimePoint::min();  // When the last probe that got a response was sent.
    TimePoint use_time;
    int failure_count = 0;  // Since `response_time`.
    bool is_silent = false;
    bool is_probe_due = false;
    bool needs_reference = false;
  };

  const Host* find_host(const SocketAddress& peer) const;
  bool send_probe(Probe& probe, TimePoint now);
  void measure_queue_delay(const LinkSilence& link, TimePoint now);
  void check_queue_probe(TimePoint now);
  void send_reference_probe(TimePoint now);
  void send_due_probes(TimePoint now);
  void check_probes();
  void update_timer();

  SocketAddress own_address_;
  ReferenceSource list_references_;
  std::map<std::string, Host> hosts_;
  bool has_silent_hosts_ = false;
  Probe reference_probe_;
  TimePoint reference_expiry_;  // Until then, the last response of a reference shows that no queue is long.
  Probe queue_probe_;
  Duration queue_probe_round_trip_time_{};  // Of its link.
  Duration queue_delay_{};
  TimePoint queue_delay_expiry_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tgfs
