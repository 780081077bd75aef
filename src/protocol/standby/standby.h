// The state machine of a standby: keeps a copy of the primary's state, and decides when to take over.
#pragma once

#include "protocol/overlay/daemon_config.h"
#include "protocol/standby/election.h"
#include "protocol/standby/takeover_phase.h"

namespace tgfs {

struct StandbyConfig {
  // It outlasts the process. After a takeover it has the epoch of the next front end, and its roster if any.
  std::shared_ptr<StateJournal> journal;
  // A front end that has stepped down has these two. If neither it nor the other front end has the session's
  // journal, it continues with its saved roster.
  std::optional<ContactReport> successor;
  std::string saved_roster;
  replication::ClientHandlers clients;
  // Runs whenever the state of a new link is complete. Clients can be served from then on.
  std::function<void()> on_synchronized = [] {};
  // The standby exits afterward.
  std::function<void()> on_takeover;
};

// The primary is at `DaemonConfig::join_address`.
class Standby final : public StateMachine {
 public:
  Standby(Environment& environment, DaemonConfig daemon, StandbyConfig config);

  void handle_message(LinkId link, std::string_view bytes) override;
  void handle_link_closed(LinkId link, const Error& error) override;
  void advance_time() override;

  void send_client_data(std::string_view bytes);
  // Whether it has had neither a primary nor a quorum for longer than a takeover takes.
  bool is_waiting_for_operator() const;
  // The operator vouches that the other front end is gone. It has no effect once that has answered.
  void remove_peer() { is_peer_removed_ = true; }
  // Precedes an exit that ends the journal too. The primary then needs no vote of this standby.
  void resign();

 private:
  void handle_primary_frame(const replication::Frame& frame);
  void handle_peer_frame(LinkId link, const replication::Frame& frame);
  void handle_report(LinkId link, const ContactReport& report);
  void follow_primary(uint64_t epoch, const std::string& address);
  void send_status(LinkId link);
  void update_link();
  void close_link();
  TakeoverEvidence collect_evidence() const;
  void update_phase();
  void take_over(bool has_quorum);
  void request_exit(Status status);

  Environment& environment_;
  DaemonConfig daemon_;
  StandbyConfig config_;
  Replica replica_;
  Election election_;
  TakeoverPhase phase_ = TakeoverPhase::kFollowing;
  std::vector<std::string> daemon_addresses_;  // Of some daemons to ask, until a primary has sent its state.
  LinkId link_ = kNoLink;
  uint64_t epoch_ = 0;            // The highest one that a front end or a daemon has named.
  uint64_t election_epoch_ = 0;   // In kElecting.
  uint64_t restart_epoch_ = 0;    // As in ReplicaStatus.
  bool is_synchronized_ = false;  // By `link_`.
  bool is_refused_ = false;       // The latest link to the primary was.
  bool is_peer_standby_ = false;  // It has answered as one since its last message as a primary.
  bool is_peer_removed_ = false;
  bool has_exited_ = false;

  // These count ticks, so the standby's own pause is no evidence.
  Duration link_silence_{};     // Of `link_`.
  Duration primary_silence_{};  // On any link.
  Duration host_silence_{};
  Duration refusal_duration_{};
  Duration new_peer_duration_{};  // The other front end has answered as a standby that is no voter.
  Duration orphaned_duration_{};  // Without a message of the primary, or a witness that has contact.
};

}  // namespace tgfs
