// Tells the fault of one relay from that of its host, by heartbeats to a few nodes on that host. A bypass
// helps only in the first case. In the second, it adds handshakes and requests to a host that is short of CPU
// time, or awaits each node of a lost host by itself. See journal/shared-machines.md.
#pragma once

#include <map>
#include <vector>

#include "protocol/overlay/peer_table.h"

namespace tgfs {

enum class HostState : uint8_t {
  kResponsive,  // Other daemons respond much sooner than the relay, so the fault is the relay's.
  kLate,        // Or not known yet.
  kSilent,      // It acknowledges nothing for the relay, or for any node of the sample.
};

// Each time is a value of PeerTable::get_running_time. A sample ends with the next message of its relay.
class HostSampler {
 public:
  static constexpr size_t kSampleSize = 3;
  // A bypass to at most this many nodes costs hardly more than a sample.
  static constexpr uint64_t kMaxUnsampledNodeCount = 8;

  HostSampler(PeerTable& peers, const Timing& timing) : peers_(peers), timing_(timing) {}

  bool has_sample(const Peer& relay) const;
  // `nodes` are below `route`, on its host. Returns false if this daemon has no links left for the sample.
  bool start_sample(const Route& route, const RangeSet& nodes);
  // These two need `has_sample`.
  HostState check_host(const Peer& relay);
  Duration get_start_time(const Peer& relay) const {
    return samples_.at(relay.daemon->incarnation).start_time;
  }
  void remove_unused_samples();

 private:
  struct Sample {
    std::vector<RoutePointer> nodes;
    Duration start_time{};
    Duration use_time{};
    std::optional<Duration> response_time;  // Of the first response from the host.
  };

  PeerTable& peers_;
  Timing timing_;
  std::map<uint64_t, Sample> samples_;  // By the relay's incarnation.
};

}  // namespace tgfs
