// The state machine of a standby: keeps a copy of the primary's state, and decides when to take over.
#pragma once

#include "protocol/overlay/daemon_config.h"
#include "protocol/standby/replication.h"
#include "protocol/standby/witness_poll.h"

namespace tgfs {

// What the next front end on the standby's host starts with, besides the journal.
struct Takeover {
  uint64_t epoch = 0;
  std::string roster;  // As FrontEndConfig::saved_roster.
};

struct StandbyConfig {
  std::shared_ptr<StateJournal> journal;
  // A front end that has stepped down has these two. It can take over again without having reached its
  // successor.
  std::optional<ContactReport> successor;
  std::string saved_roster;
  replication::ClientHandlers clients;
  // Runs whenever the state of a new link is complete. Clients can be served from then on.
  std::function<void()> on_synchronized = [] {};
  // The standby exits afterward.
  std::function<void(Takeover takeover)> on_takeover;
};

// The primary is at `DaemonConfig::join_address`.
class Standby final : public StateMachine {
 public:
  Standby(Environment& environment, DaemonConfig daemon, StandbyConfig config);

  void handle_message(LinkId link, std::string_view bytes) override;
  void handle_link_closed(LinkId link, const Error& error) override;
  void advance_time() override;

  void send_client_data(std::string_view bytes);

 private:
  // The state that a new link has delivered so far.
  struct Snapshot {
    std::string roster;
    std::vector<std::string> journal_changes;
  };

  void handle_frame(const replication::Frame& frame);
  void handle_status(const replication::PrimaryStatus& status);
  void handle_report(LinkId link, const ContactReport& report);
  void apply_change(const JournalChange& change);
  void close_link();
  bool is_primary_suspect() const;
  void take_over();
  void request_exit(Status status);

  Environment& environment_;
  DaemonConfig daemon_;
  StandbyConfig config_;
  WitnessPoll witnesses_;
  LinkId link_ = kNoLink;
  std::optional<Snapshot> snapshot_;
  std::string roster_;
  uint64_t epoch_ = 0;       // The highest one that the primary or a witness has named.
  bool is_refused_ = false;  // The latest link to the primary was.
  bool has_exited_ = false;

  // These count ticks, so the standby's own pause is no evidence.
  Duration link_silence_{};     // Of `link_`.
  Duration primary_silence_{};  // On any link.
  Duration host_silence_{};
  Duration refusal_duration_{};
  Duration orphaned_duration_{};  // Without a message of the primary, or a witness that has contact.
};

}  // namespace tgfs
