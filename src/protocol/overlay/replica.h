// One copy of the session's journal, with the promise that it has made: the acceptor of Paxos. Each front
// end, standby and witness has one.
#pragma once

#include <map>
#include <memory>

#include "protocol/overlay/replication.h"

namespace tgfs {

// Returns a default state if `journal` has none.
replication::ReplicaState load_replica_state(const StateJournal& journal);

class Replica {
 public:
  // `new_id` applies unless `journal` has a replica already.
  Replica(std::shared_ptr<StateJournal> journal, ReplicaId new_id);

  const replication::ReplicaState& get_state() const { return state_; }
  StateJournal& get_journal() const { return *journal_; }

  // Applies a SnapshotStart, JournalChange or Marker of a primary. Returns whether it has accepted a marker.
  bool apply_frame(LinkId link, const replication::Frame& frame);
  // Returns whether `link` has delivered the present records.
  bool is_source(LinkId link) const { return link == source_link_; }
  void release_link(LinkId link);
  // Returns whether the replica has promised `epoch` to `address`, now or before.
  bool promise_epoch(uint64_t epoch, const std::string& address);
  // Makes the promise that `request` asks for, and sends the records that go with it.
  void answer_vote_request(Environment& environment, LinkId link, const replication::VoteRequest& request);
  // Sends a SnapshotStart and all records.
  void send_snapshot(Environment& environment, LinkId link) const;

  // For a primary, whose records change through `get_journal`.
  void save_marker(const replication::Marker& marker);
  void replace_records(StateJournal::Tables tables, const replication::Marker& marker);
  // Keeps the marker, which tells a candidate that its own records are outdated.
  void release_records();

 private:
  void set_marker(const replication::Marker& marker);
  void save_state();

  std::shared_ptr<StateJournal> journal_;
  replication::ReplicaState state_;
  LinkId source_link_ = kNoLink;
  std::map<LinkId, StateJournal::Tables> snapshots_;  // Those that lack their marker.
};

}  // namespace tgfs
