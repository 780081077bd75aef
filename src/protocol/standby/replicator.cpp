#include "protocol/standby/replicator.h"

#include <algorithm>

#include "base/common/event_log.h"

namespace tgfs {
namespace {

constexpr Duration kTickInterval = std::chrono::seconds(1);
// A join waits this long for the standby to have the new daemon.
constexpr Duration kMaxMirrorWait = std::chrono::seconds(1);
// A standby without a link connects every 100 ms.
constexpr Duration kMaxStandbyWait = std::chrono::milliseconds(1500);
constexpr size_t kMaxWitnessCount = 7;
constexpr size_t kMaxReserveCount = 16;
constexpr const char* kStandbyKey = "standby";  // Its address, in JournalTable::kLineage.

// A daemon on the primary's own host is lost with it, so it serves only if there is no other.
std::vector<std::string> choose_witnesses(const Route& route, const Roster& roster,
                                          std::string_view own_host) {
  std::vector<std::string> candidates;
  for (const RoutePointer& child : route.children) {
    if (roster.get_entries()[child->id].health == Health::kUp) candidates.push_back(child->address);
  }
  const auto is_local = [own_host](const std::string& address) { return get_host(address) == own_host; };
  if (!std::ranges::all_of(candidates, is_local)) std::erase_if(candidates, is_local);
  std::vector<std::string> witnesses;
  const size_t count = std::min(candidates.size(), kMaxWitnessCount);
  for (size_t index = 0; index < count; ++index)
    witnesses.push_back(candidates[index * candidates.size() / count]);
  return witnesses;
}

std::vector<std::string> choose_reserve_witnesses(std::span<const RosterEntry> entries) {
  std::vector<std::string> witnesses;
  const size_t count = std::min(entries.size(), kMaxReserveCount);
  for (size_t index = 0; index < count; ++index) {
    const RosterEntry& entry = entries[index * entries.size() / count];
    if (entry.has_joined() && !entry.has_failed()) witnesses.push_back(entry.identity.address);
  }
  return witnesses;
}

}  // namespace

Replicator::Replicator(Environment& environment, Coordinator& coordinator, std::string own_address)
    : environment_(environment), coordinator_(coordinator), own_address_(std::move(own_address)) {
  coordinator.set_standby_handler(std::bind_front(&Replicator::handle_frame, this),
                                  std::bind_front(&Replicator::mirror_roster, this));
}

std::shared_ptr<StateJournal> Replicator::attach_journal(std::shared_ptr<StateJournal> journal) {
  journal_ = std::move(journal);
  // A daemon that joins before the standby has connected again must know its address too.
  const std::string address = journal_->load_records(JournalTable::kLineage)[kStandbyKey];
  if (address != own_address_) coordinator_.set_standby_address(address);
  return {std::shared_ptr<void>(), this};
}

void Replicator::put_record(JournalTable table, const std::string& key, std::string_view value) {
  journal_->put_record(table, key, value);
  send_change(JournalChange{table, key, value});
}

void Replicator::erase_record(JournalTable table, const std::string& key) {
  journal_->erase_record(table, key);
  send_change(JournalChange{table, key});
}

void Replicator::send_change(const replication::Frame& frame) {
  if (has_sent_snapshot_) send_frame(environment_, link_, frame);
}

void Replicator::handle_frame(LinkId link, std::string_view bytes) {
  const auto frame = decode_value<replication::Frame>(bytes);
  if (const auto* subscription = frame ? std::get_if<replication::Subscription>(&*frame) : nullptr) {
    if (is_awaiting_standby() && subscription->has_state)
      return hand_over(link, subscription->standby_address);
    if (is_awaiting_standby()) wait_end_ = {};
    return accept_standby(link, subscription->standby_address);
  }
  if (link != link_) return;  // A refused standby closes its link itself.
  if (!frame) return close_link();
  silent_tick_count_ = 0;
  if (const auto* data = std::get_if<replication::ClientData>(&*frame)) {
    clients_.on_data(data->bytes);
  } else if (std::holds_alternative<replication::StatusQuery>(*frame)) {
    send_status();
  } else if (unacknowledged_count_ > 0 && --unacknowledged_count_ == 0) {
    finish_mirroring();
  }
}

void Replicator::start_standby_wait(Coordinator::SuccessorHandler on_handover) {
  on_handover_ = std::move(on_handover);
  wait_end_ = environment_.get_time() + kMaxStandbyWait;
}

void Replicator::hand_over(LinkId link, const std::string& address) {
  const uint64_t epoch = coordinator_.get_session().epoch;
  send_frame(environment_, link, replication::Handover{epoch});
  wait_end_ = kNever;
  // With a witness, this host takes over again if the standby is lost now.
  const std::vector<std::string> witnesses =
      choose_reserve_witnesses(coordinator_.get_roster().get_entries());
  on_handover_({.epoch = epoch,
                .front_end_address = address,
                .sender_address = witnesses.empty() ? "" : witnesses.front()});
}

void Replicator::accept_standby(LinkId link, const std::string& address) {
  if (link == link_) return;
  if (link_ != kNoLink && address != standby_address_ && silent_tick_count_ <= kMaxLateTickCount) {
    const Error refusal{EBUSY, fmt::format("the front end already has a standby at {}", standby_address_)};
    return send_frame(environment_, link, replication::Dismissal{refusal});
  }
  close_link();
  log_event("the standby at {} has connected", address);
  link_ = link;
  standby_address_ = address;
  check_link();
  journal_->put_record(JournalTable::kLineage, kStandbyKey, address);
  coordinator_.set_standby_address(address);
  coordinator_.save_roster_for_standby();
}

// Invariant: a responsive standby has each daemon before its admission, and so never omits one silently.
void Replicator::mirror_roster(const RosterUpdate& update, std::function<void()> on_done) {
  if (link_ == kNoLink || (!has_sent_snapshot_ && !update.is_snapshot)) return on_done();
  send_frame(environment_, link_, replication::RosterChange{update.bytes, update.seal, update.is_snapshot});
  if (!std::exchange(has_sent_snapshot_, true)) {
    for (const JournalTable table : kJournalTables) {
      for (const auto& [key, value] : journal_->load_records(table))
        send_change(JournalChange{table, key, value});
    }
    send_status();
  }
  // A standby that lags delays only one update.
  if (++unacknowledged_count_ > 1) return on_done();
  on_mirrored_ = std::move(on_done);
  mirror_timer_ =
      coordinator_.start_timer(environment_.get_time() + kMaxMirrorWait, [this] { finish_mirroring(); });
}

void Replicator::finish_mirroring() {
  coordinator_.cancel_timer(mirror_timer_);
  if (on_mirrored_) std::exchange(on_mirrored_, nullptr)();
}

void Replicator::send_status() {
  std::vector<std::string> witnesses =
      choose_witnesses(coordinator_.get_route(), coordinator_.get_roster(), get_host(own_address_));
  has_witnesses_ |= has_sent_snapshot_ && !witnesses.empty();
  send_change(replication::PrimaryStatus{coordinator_.get_session().epoch, std::move(witnesses),
                                         choose_reserve_witnesses(coordinator_.get_roster().get_entries())});
}

// It counts ticks, so that the primary's own pause closes no link.
void Replicator::check_link() {
  if (silent_tick_count_++ * kTickInterval >= replication::kLinkTimeout) return close_link();
  check_timer_ = coordinator_.start_timer(environment_.get_time() + kTickInterval, [this] { check_link(); });
}

void Replicator::dismiss_standby() {
  if (link_ != kNoLink) send_frame(environment_, link_, replication::Dismissal{});
}

void Replicator::handle_link_closed(LinkId link) {
  if (link == link_) close_link();
}

void Replicator::close_link() {
  if (link_ == kNoLink) return;
  log_event("the link to the standby at {} has ended", standby_address_);
  environment_.close_link(std::exchange(link_, kNoLink));
  coordinator_.cancel_timer(check_timer_);
  has_sent_snapshot_ = has_witnesses_ = false;
  silent_tick_count_ = 0;
  unacknowledged_count_ = 0;
  clients_.on_disconnect();
  finish_mirroring();
}

}  // namespace tgfs
