// A standby's questions to the voters: first whether they have lost the primary too, and then for their
// promises and records, which is phase 1 of Paxos. See journal/takeover-protocol.md.
#pragma once

#include "protocol/overlay/replica.h"

namespace tgfs {

class Election {
 public:
  Election(Environment& environment, const Replica& replica, std::string own_address)
      : environment_(environment), replica_(replica), own_address_(std::move(own_address)) {}

  // Asks the voters of the newest configuration and the front end at `peer_address` for their status, and
  // `daemon_addresses` for a ContactReport. The caller repeats this at an interval far below a second.
  void send_queries(const std::string& peer_address, const std::vector<std::string>& daemon_addresses);
  // From now on, each voter is asked to promise `epoch`. 0 ends that.
  void request_promises(uint64_t epoch);
  void close_links();
  // Returns whether `link` is one of the election.
  bool handle_frame(LinkId link, const replication::Frame& frame);
  void handle_report(LinkId link, const ContactReport& report);
  void handle_link_closed(LinkId link, const Error& error);

  // Returns the recent answer of the replica at `address`, if any. A primary gives none.
  const replication::ReplicaStatus* find_status(const std::string& address) const;
  uint64_t get_highest_promise() const;
  // Whether a daemon reports a primary, or may be about to.
  bool has_daemon_contact() const;
  // With `is_peer_standby`, no front end is a primary, so the witnesses need not have noticed that.
  bool has_loss_quorum(bool is_peer_standby) const;
  bool has_promise_quorum() const;
  // Whether the host of some voter does not answer, so that the voter may return with its state.
  bool has_silent_voter() const;
  // Returns the newest marker of the history that came with its records, which it moves to `tables`. Without
  // a newer one than the replica's own, it returns nothing.
  std::optional<replication::Marker> take_newer_records(StateJournal::Tables& tables);

 private:
  struct Contact {
    bool is_front_end = false;
    LinkId link = kNoLink;
    std::optional<TimePoint> connect_time;
    TimePoint first_query_time;
    bool is_refused = false;
    bool has_promise_request = false;  // On `link`.
    std::optional<replication::ReplicaStatus> status;
    TimePoint status_time;
    std::optional<TimePoint> primary_contact_time;  // Of the latest report that showed a primary.
    bool has_reported = false;
    std::optional<StateJournal::Tables> snapshot;  // Until its status.
    // From the first status with the promise. The records are set if they are newer than the replica's own.
    std::optional<replication::ReplicaState> promise;
    std::optional<StateJournal::Tables> records;
  };

  Contact* find_contact(LinkId link);
  void send_query(const std::string& address, bool is_front_end);
  void send_vote_request(Contact& contact);
  const replication::Marker& find_newest_marker() const;

  Environment& environment_;
  const Replica& replica_;
  std::string own_address_;
  std::map<std::string, Contact> contacts_;
  uint64_t epoch_ = 0;
};

}  // namespace tgfs
