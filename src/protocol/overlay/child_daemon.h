// What relays and node servers have in common: joining the session, accepting messages from parents, and
// exiting when the session is gone.
#pragma once

#include <map>
#include <string>

#include "base/common/environment.h"
#include "protocol/overlay/daemon_config.h"
#include "protocol/overlay/delay_estimator.h"
#include "protocol/overlay/messages.h"
#include "protocol/overlay/parent_clock.h"
#include "protocol/overlay/witness.h"

namespace tgfs {

class ChildDaemon : public StateMachine {
 public:
  ChildDaemon(Environment& environment, DaemonConfig config);

  void handle_message(LinkId link, std::string_view bytes) final;
  void handle_link_closed(LinkId link, const Error& error) final;
  void advance_time() final;

 protected:
  // Called for a request whose `handle_request` follows later messages of the link. Returns false if it has
  // closed the link.
  virtual bool accept_route(LinkId /*link*/, Request& /*request*/) { return true; }
  // `operation` is pending in the newest session state. `request.expiry` is on this daemon's clock.
  virtual void handle_request(LinkId link, Request& request, Operation& operation) = 0;
  virtual void handle_heartbeat(LinkId link, const Heartbeat& heartbeat) = 0;
  virtual void handle_answers(LinkId link, const QueryReply& reply) = 0;
  // Returns whether the message was from a child or a joining daemon, or is on its way to the latter.
  virtual bool handle_child_message(LinkId /*link*/, Message& /*message*/) { return false; }
  virtual void release_link(LinkId /*link*/, const Error& /*error*/) {}
  // Releases what the new session state no longer names.
  virtual void reconcile_session() = 0;
  // Called when no parent has sent a message for `rejoin_timeout`.
  virtual void handle_parent_loss() {}
  // `request` is null if the daemon exits by itself.
  virtual void prepare_exit(const Exit* request) = 0;
  virtual void run_timers() = 0;
  // Called after each event. Returns when `run_timers` is next due.
  virtual TimePoint finish_event() = 0;

  void update_wakeup();
  // Sends on each link that has carried a request or a heartbeat.
  void send_to_parents(const Message& message);
  void reject_link(LinkId link, const Error& error);
  Environment& get_environment() const { return environment_; }
  const DaemonConfig& get_config() const { return config_; }
  const SessionState& get_session() const { return session_; }

 private:
  void handle_join_reply(const JoinReply& reply);
  void handle_parent_message(LinkId link, Message& message);
  // Returns whether the message is for this incarnation; closes the link if not.
  bool accept_parent(LinkId link, uint64_t incarnation);
  // Returns false for the state of an earlier front end, which does not count as contact.
  bool accept_session(LinkId link, const SessionState& session);
  void send_contact_report(LinkId link);
  // Joins at `address` next: that of a successor with an older roster, or of a standby's primary.
  void redirect_join(const std::string& address);
  // Alternates between the front end and its standby.
  const std::string& choose_join_address();
  // Returns false if `request` must await a sample of the parent's clock.
  bool prepare_clock(LinkId link, const Request& request, const OperationBody& body);
  void send_clock_query(LinkId link);
  void handle_clock_reply(LinkId link, const ClockReply& reply);
  // Deducts the time that the request and its reply spend on the way, and handles it.
  void start_request(LinkId link, Request& request, Operation& operation);
  void record_contact();
  void try_join();
  bool should_keep_join_link() const;
  Join build_join() const;
  void send_join();
  void close_join_link();
  void exit_with_error(Error error);

  Environment& environment_;
  SessionState session_;
  TimePoint next_join_time_{};
  Duration join_interval_{};  // Between the previous attempt and the next; 0 while the daemon has a parent.
  Duration orphaned_time_{};  // The sum of the join intervals, which leaves out this daemon's own pauses.
  Duration join_link_age_{};
  TimePoint parent_loss_time_{};
  TimePoint join_suppression_time_{};  // Until then, an orphaned parent joins for its whole subtree.
  TimePoint exit_time_ = kNever;       // Set by a ShutdownOperation.
  std::map<LinkId, DelayEstimator> delays_;
  std::map<LinkId, ParentClock> parent_clocks_;
  LinkId join_link_ = kNoLink;
  LinkId front_end_link_ =
      kNoLink;  // Set, even after its close, if the last heartbeat came from the front end.
  bool is_joining_through_relay_ = false;
  uint64_t generation_ = 0;
  uint64_t replaced_incarnation_ = 0;
  bool has_been_admitted_ = false;
  PlanSummary plan_;
  uint32_t join_link_count_ = 0;      // Since the last contact.
  std::string redirect_address_;      // Likewise.
  std::unique_ptr<Witness> witness_;  // Null until a front end addresses this daemon as one.
  std::string join_failure_ = "no answer";
  DaemonConfig config_;
};

}  // namespace tgfs
