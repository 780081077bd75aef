// The primary's side of the replication: sends the journal to its standby, or else to its witnesses, decides
// when a change is committed, and keeps the set of voters current. See journal/takeover-protocol.md.
#pragma once

#include <deque>

#include "protocol/overlay/coordinator.h"
#include "protocol/standby/witness_links.h"

namespace tgfs {

// As a StateJournal, it passes each change to the attached journal and to the other replicas.
class Replicator final : public StateJournal {
 public:
  // `on_step_down` runs at most once. No later change reaches a journal.
  Replicator(Environment& environment, Coordinator& coordinator, const DaemonIdentity& identity,
             bool has_fixed_port, Coordinator::SuccessorHandler on_step_down);

  // Returns the journal that the front end must use instead of `journal`. It is valid as long as this object.
  // Precedes the first event.
  std::shared_ptr<StateJournal> attach_journal(std::shared_ptr<StateJournal> journal);
  // Ignores all later changes. The exit of a front end closes its files, which its successor must inherit.
  void detach_journal() { is_detached_ = true; }
  // Whether the saved roster names another front end, which may have the journal that this one lacks. The
  // first event must then be `step_down`, because a heartbeat would make the nodes release all groups.
  bool lacks_journal() const { return !has_history() && !get_peer_address().empty(); }
  std::string get_peer_address() const;
  // Whether that is so, or a daemon or a standby may be about to show it.
  bool may_lack_journal() const {
    return lacks_journal() || (!has_history() && coordinator_.get_roster().is_awaiting_lost_daemons());
  }
  void step_down();
  bool has_stepped_down() const { return !on_step_down_; }

  void set_client_handlers(replication::ClientHandlers handlers) { clients_ = std::move(handlers); }
  void send_client_data(std::string_view bytes);
  // Ends the standby, because the session has ended.
  void dismiss_standby();
  // Whether a standby has the state and the votes that it needs to take over.
  bool has_standby() const { return standby_.can_take_over && standby_.is_responsive(); }
  // The operator vouches that the other front end serves no client, and will not take over.
  void remove_standby(std::function<void(Status)> on_done);
  void handle_link_closed(LinkId link, const Error& error);

  const Tables& get_tables() const override { return replica_->get_journal().get_tables(); }
  void put_record(JournalTable table, const std::string& key, std::string_view value) override;
  void erase_record(JournalTable table, const std::string& key) override;
  // Keeps the replica and the roster. Precedes the first event, so no other replica has the records.
  void replace_records(Tables tables) override;
  void commit_changes_within(Duration timeout, std::function<void(Status)> on_done) override;

 private:
  struct StandbyLink {
    LinkId link = kNoLink;
    Voter voter;
    bool has_snapshot = false;
    bool can_take_over = false;
    int silent_tick_count = 0;
    uint64_t acknowledged_counter = 0;

    bool is_responsive() const;
  };

  // The other front end while it is not connected.
  struct AbsentPeer {
    LinkId link = kNoLink;
    int link_tick_count = 0;
    int tick_count = 0;
    int refusal_count = 0;  // In succession.
  };

  struct PendingCommit {
    uint64_t counter = 0;
    std::function<void(Status)> on_done;
    Coordinator::TimerId timer;
  };

  bool has_history() const { return marker_.history_id != 0; }
  // Returns whether the front end has stepped down.
  bool check_other_front_end(const ContactReport& report);
  // Whether a front end or standby of `history_id` can have this one's session. A later session can have the
  // key and the address of one whose standby has missed its end.
  bool may_share_session(uint64_t history_id) const;
  void handle_frame(LinkId link, std::string_view bytes);
  void handle_status(LinkId link, const replication::ReplicaStatus& status);
  void accept_standby(LinkId link, const replication::Subscription& subscription);
  void close_standby_link();
  void mirror_roster(const RosterUpdate& update, bool has_admissions, std::function<void(Status)> on_done);

  void run_tick();
  replication::Probe make_probe() const;
  void probe_witnesses();
  void probe_absent_peer();
  void send_change(const JournalChange& change);
  void send_marker();
  void send_snapshots();
  bool is_committed(uint64_t counter) const;
  void finish_commits();
  void expire_commit(uint64_t counter);

  VoterSet choose_voters() const;
  void update_configuration();
  void set_configuration(Configuration configuration);
  // Makes this front end the only voter, without a quorum.
  void force_own_configuration() { set_configuration({{.front_ends = {self_}}}); }
  // Returns the other front end of the current set, unless that is the responsive standby.
  std::optional<Voter> find_missing_front_end() const;
  // Whether the standby's start proves that the other front end of the configuration has lost its state.
  bool is_peer_replaced() const;
  void save_marker();

  Environment& environment_;
  Coordinator& coordinator_;
  Voter self_;
  bool has_fixed_port_;
  Coordinator::SuccessorHandler on_step_down_;
  std::optional<Replica> replica_;
  replication::Marker marker_;  // The latest that was sent.
  std::vector<Voter> voting_witnesses_;
  WitnessLinks witnesses_;
  StandbyLink standby_;
  AbsentPeer absent_peer_;
  replication::ClientHandlers clients_;
  std::deque<PendingCommit> commits_;
  uint64_t configuration_counter_ = 1;  // Of the first marker with the present configuration.
  int configuration_tick_count_ = 0;    // Since then.
  int uncommitted_tick_count_ = 0;      // In succession.
  uint64_t tick_counter_ = 0;           // Of the marker at the previous tick.
  TimePoint min_release_time_;          // Of the witnesses' records.
  bool has_proposed_next_set_ = false;  // As opposed to an earlier primary.
  bool has_unmarked_change_ = true;
  bool has_inherited_roster_ = false;
  bool has_mirrored_snapshot_ = false;
  bool needs_witness_records_ = false;
  bool is_detached_ = false;
};

}  // namespace tgfs
