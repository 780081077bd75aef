// Tells a silent host from a link that has lost a packet, and from a congested network. See
// journal/packet-loss.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/transport/event_loop.h"
#include "runtime/transport/socket_address.h"

namespace tgfs {

// TCP retransmits only after 200 ms, and only a daemon that has a CPU answers a datagram. But a host's kernel
// answers each SYN at once. A probe is a connection that is reset without data, so no daemon accepts it.
//
// A queue holds probes too. So a host is probed only after another one, the reference, has answered in time,
// and after the delay of the queues that recent probes have met.
//
// It has no I/O and reads no clock, so the deterministic simulator runs it too.
class HostProber {
 public:
  // A longer silence has outlasted TCP's own retransmissions, and may be that of only one connection.
  static constexpr Duration kMaxExplainedSilence = std::chrono::milliseconds(500);
  // A longer silence is not attributed to a queue.
  static constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(250);
  static constexpr Duration kConfirmationTime = std::chrono::milliseconds(12);
  static constexpr size_t kMaxSocketCount = 12;
  // Further sockets, of probes that have timed out and may still get a response.
  static constexpr size_t kMaxExpiredSocketCount = 4;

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

  // Returns the round trip time of a probe once its host has responded. Destruction closes the socket.
  using ProbeSocket = std::function<std::optional<Duration>()>;
  struct System {
    std::function<TimePoint()> get_time;
    std::function<std::unique_ptr<Timer>(std::function<void()> on_expiry)> create_timer;
    std::function<ProbeSocket(const SocketAddress& peer)> start_probe;  // Returns null on an error.
    ReferenceSource list_references;
  };

  explicit HostProber(System system);

  // Returns LinkSilence::normal_duration.
  static Duration get_normal_silence(bool is_connecting, Duration round_trip_time);

  // Returns the part of `link.duration` for which the peer's host has been silent too. That exceeds
  // `link.normal_duration` by more than kConfirmationTime only once `is_silent`. This call starts the probes.
  Duration confirm_silence(const LinkSilence& link);
  // Returns whether several probes in a row have failed, or one has and the next awaits a socket.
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
    ProbeSocket socket;  // While the probe is pending.
  };
  struct Host {
    Probe probe;
    Probe expired_probe;                         // The oldest one that has timed out within kMaxQueueDelay.
    TimePoint response_time = TimePoint::min();  // When the last probe that got a response was sent.
    TimePoint use_time;
    int failure_count = 0;  // Since `response_time`.
    bool is_silent = false;
    bool is_probe_due = false;
    bool needs_reference = false;
  };

  // Returns the key in `hosts_` of the peer's host, or of the peer alone.
  std::string choose_key(const LinkSilence& link, TimePoint now) const;
  const Host* find_entry(const std::string& key) const;
  const Host* find_host(const SocketAddress& peer) const;
  static void check_expired_probe(Host& host, TimePoint now);
  bool send_probe(Probe& probe, TimePoint now);
  void measure_queue_delay(const LinkSilence& link, TimePoint now);
  void check_queue_probe(TimePoint now);
  void send_reference_probe(TimePoint now);
  void send_due_probes(TimePoint now);
  void check_probes();
  void update_timer();

  System system_;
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
