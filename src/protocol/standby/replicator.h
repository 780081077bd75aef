// The primary's side of the link to its standby: sends the roster and the journal, and each of their changes.
#pragma once

#include "protocol/overlay/coordinator.h"
#include "protocol/standby/replication.h"

namespace tgfs {

// As a StateJournal, it passes each change to the attached journal and to the standby.
class Replicator final : public StateJournal {
 public:
  Replicator(Environment& environment, Coordinator& coordinator, std::string own_address);

  // Returns the journal that the front end must use instead of `journal`. It is valid as long as this object.
  std::shared_ptr<StateJournal> attach_journal(std::shared_ptr<StateJournal> journal);
  void set_client_handlers(replication::ClientHandlers handlers) { clients_ = std::move(handlers); }
  void send_client_data(std::string_view bytes) { send_change(replication::ClientData{bytes}); }
  // Ends the standby, because the session has ended.
  void dismiss_standby();
  // Whether a standby has the state and the witnesses that it needs to take over.
  bool has_standby() const { return has_witnesses_ && silent_tick_count_ <= kMaxLateTickCount; }
  void handle_link_closed(LinkId link);

  // For a front end without the session's journal, whose first heartbeat makes the nodes release all groups.
  // It waits a short time for a standby that has the journal, and then runs `on_handover` instead.
  void start_standby_wait(Coordinator::SuccessorHandler on_handover);
  // While this is in the future, the front end must contact no daemon.
  TimePoint get_wait_end() const { return wait_end_; }
  bool is_awaiting_standby() const { return environment_.get_time() < wait_end_; }

  Records load_records(JournalTable table) const override { return journal_->load_records(table); }
  void put_record(JournalTable table, const std::string& key, std::string_view value) override;
  void erase_record(JournalTable table, const std::string& key) override;
  // Precedes the first event, so no standby has the records.
  void clear_records() override { journal_->clear_records(); }

 private:
  static constexpr int kMaxLateTickCount = 2;

  void handle_frame(LinkId link, std::string_view bytes);
  void accept_standby(LinkId link, const std::string& address);
  void hand_over(LinkId link, const std::string& address);
  void mirror_roster(const RosterUpdate& update, std::function<void()> on_done);
  void finish_mirroring();
  void send_change(const replication::Frame& frame);
  void send_status();
  void check_link();
  void close_link();

  Environment& environment_;
  Coordinator& coordinator_;
  std::string own_address_;
  std::shared_ptr<StateJournal> journal_ = std::make_shared<StateJournal>();
  replication::ClientHandlers clients_;
  LinkId link_ = kNoLink;
  std::string standby_address_;
  bool has_sent_snapshot_ = false;
  bool has_witnesses_ = false;
  int silent_tick_count_ = 0;
  uint64_t unacknowledged_count_ = 0;  // Of the roster's changes.
  std::function<void()> on_mirrored_;
  TimePoint wait_end_;
  Coordinator::SuccessorHandler on_handover_;
  Coordinator::TimerId check_timer_;
  Coordinator::TimerId mirror_timer_;
};

}  // namespace tgfs
