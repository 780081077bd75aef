// The primary's links to its witnesses: chooses them, probes them, and sends them the journal on demand.
#pragma once

#include <list>

#include "protocol/overlay/replica.h"
#include "protocol/overlay/roster.h"

namespace tgfs {

class WitnessLinks {
 public:
  WitnessLinks(Environment& environment, const Roster& roster) : environment_(environment), roster_(roster) {}

  // Takes the witnesses that an earlier primary has chosen.
  void adopt_witnesses(const Configuration& configuration);
  // Replaces unresponsive witnesses by nodes on hosts other than `excluded_hosts`.
  void choose_witnesses(const std::set<std::string_view>& excluded_hosts);
  // The caller repeats this every kProbeInterval.
  void send_probes(replication::Probe probe);
  // Returns an odd number of responsive witnesses, or none. An even number tolerates no further failure.
  std::vector<Voter> list_desired_witnesses() const;
  bool has_unanswered_probe() const;
  // Ends the links to those that are neither chosen nor among `voters`.
  void dismiss_witnesses(const std::vector<Voter>& voters);

  // Sends the records of `replica` to each of `voters` that lacks them. Returns whether there was one.
  bool send_snapshots(const Replica& replica, const std::vector<Voter>& voters);
  // To each of `voters` that has a snapshot.
  void send_change(const replication::Frame& frame, const std::vector<Voter>& voters);
  void release_records();
  // Adds those that have accepted `version` or a later one.
  void collect_acknowledgments(replication::StateVersion version, ReplicaIds& ids) const;

  // Returns whether `status` is that of a witness on its link.
  bool handle_status(LinkId link, const replication::ReplicaStatus& status);
  void handle_link_closed(LinkId link);

 private:
  struct Peer {
    Voter voter;
    bool is_chosen = true;
    bool has_responded = false;  // Or an earlier primary has chosen it.
    bool has_snapshot = false;   // On `link`.
    LinkId link = kNoLink;
    int link_tick_count = 0;
    int silent_tick_count = 0;
    replication::StateVersion acknowledged_version;
  };

  void add_candidates(std::set<std::string_view> used_hosts);
  void close_link(Peer& peer);

  Environment& environment_;
  const Roster& roster_;
  std::list<Peer> peers_;
  std::map<ReplicaId, TimePoint> retry_times_;  // Of those that were unresponsive.
  uint64_t scan_position_ = 0;
};

}  // namespace tgfs
