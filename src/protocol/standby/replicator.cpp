#include "protocol/standby/replicator.h"

#include <algorithm>

#include "base/common/event_log.h"
#include "protocol/standby/roster_records.h"
#include "protocol/standby/takeover_phase.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;
using replication::kProbeInterval;
using replication::send_frame;

// Once no quorum has answered for kCommitTimeout. The kernel blocks a directory of the mount during its
// change.
constexpr Duration kUnreachableCommitTimeout = 250ms;
constexpr Duration kMaxStandbySilence = 2s;
constexpr Duration kConnectTimeout = 500ms;
// A standby that lags again and again would otherwise cost snapshots each time.
constexpr Duration kMinWitnessRecordDuration = 5s;

}  // namespace

bool Replicator::StandbyLink::is_responsive() const {
  return link != kNoLink && silent_tick_count * kProbeInterval <= kMaxStandbySilence;
}

Replicator::Replicator(Environment& environment, Coordinator& coordinator, const DaemonIdentity& identity,
                       bool has_fixed_port, Coordinator::SuccessorHandler on_step_down)
    : environment_(environment),
      coordinator_(coordinator),
      self_{identity.incarnation, identity.address},
      has_fixed_port_(has_fixed_port),
      on_step_down_(std::move(on_step_down)),
      replica_(std::in_place, std::make_shared<StateJournal>(), self_.id),
      witnesses_(environment, coordinator.get_roster()) {
  coordinator.set_replication_handlers(
      {.own_address = self_.address,
       .on_frame = std::bind_front(&Replicator::handle_frame, this),
       .check_other_front_end = std::bind_front(&Replicator::check_other_front_end, this),
       .mirror = std::bind_front(&Replicator::mirror_roster, this)});
}

std::shared_ptr<StateJournal> Replicator::attach_journal(std::shared_ptr<StateJournal> journal) {
  const replication::ReplicaState& state = replica_.emplace(std::move(journal), self_.id).get_state();
  self_.id = state.id;
  marker_ = state.marker;
  marker_.version = {};
  marker_.primary_address = self_.address;
  if (has_history()) {
    resolve_roster_update(*this, /*should_keep=*/false);
    has_inherited_roster_ = is_roster_complete(load_journal_roster(*this));
    save_marker();
    voting_witnesses_ = marker_.configuration.list_witnesses();
    witnesses_.adopt_witnesses(marker_.configuration);
  }
  // A successor has another address if the directory has lost the previous one.
  std::string previous_address = self_.address;
  for (const Voter& voter : marker_.configuration.list_front_ends()) {
    if (voter.id == self_.id) previous_address = voter.address;
  }
  coordinator_.start_timer(environment_.get_time(), [this, previous_address] {
    if (has_history())
      coordinator_.record_standby(coordinator_.get_roster().find_other_front_end(previous_address));
    run_tick();
  });
  return {std::shared_ptr<void>(), this};
}

std::string Replicator::get_peer_address() const {
  return coordinator_.get_roster().find_other_front_end(self_.address);
}

void Replicator::step_down() { check_other_front_end({.front_end_address = get_peer_address()}); }

// Invariant: a front end never raises its epoch above that of another host's. Its waiting writes would then
// follow those of its successor.
bool Replicator::check_other_front_end(const ContactReport& report) {
  const bool is_other = !report.front_end_address.empty() && report.front_end_address != self_.address;
  const TakeoverEvidence evidence{
      .is_superseded = is_other && (report.epoch > coordinator_.get_session().epoch || !has_history())};
  if (!has_stepped_down() && get_next_phase(TakeoverPhase::kLeading, evidence) != TakeoverPhase::kLeading) {
    detach_journal();
    std::exchange(on_step_down_, nullptr)(report);
  }
  return has_stepped_down();
}

bool Replicator::may_share_session(uint64_t history_id) const {
  if (has_history()) return history_id == marker_.history_id;
  const Roster& roster = coordinator_.get_roster();
  return history_id == roster.get_session_id() || !roster.get_unknown_nodes().empty() ||
         std::ranges::none_of(roster.get_entries(), &RosterEntry::has_joined);
}

void Replicator::handle_frame(LinkId link, std::string_view bytes) {
  const auto frame = decode_value<replication::Frame>(bytes);
  if (is_detached_) return;
  if (!frame) return link == standby_.link ? close_standby_link() : environment_.close_link(link);
  if (link == standby_.link) standby_.silent_tick_count = 0;
  if (const auto* subscription = std::get_if<replication::Subscription>(&*frame)) {
    accept_standby(link, *subscription);
  } else if (const auto* status = std::get_if<replication::ReplicaStatus>(&*frame)) {
    handle_status(link, *status);
  } else if (const auto* probe = std::get_if<replication::Probe>(&*frame)) {
    if (probe->has_live_node || may_share_session(probe->history_id))
      check_other_front_end({.epoch = probe->epoch, .front_end_address = probe->primary_address});
  } else if (link != standby_.link) {
    return;  // A refused standby or a candidate closes its link itself.
  } else if (const auto* data = std::get_if<replication::ClientData>(&*frame)) {
    clients_.on_data(data->bytes);
  } else if (std::holds_alternative<replication::MarkerQuery>(*frame)) {
    if (has_unmarked_change_) return send_marker();
    if (standby_.has_snapshot) send_frame(environment_, link, marker_);
  } else if (std::holds_alternative<replication::Resignation>(*frame)) {
    const bool is_voter = std::ranges::count(marker_.configuration.current.front_ends, standby_.voter) > 0;
    close_standby_link();
    if (is_voter) {
      force_own_configuration();
      coordinator_.record_standby({});
    }
  }
}

void Replicator::handle_status(LinkId link, const replication::ReplicaStatus& status) {
  const replication::ReplicaState& state = status.state;
  const bool is_witness = witnesses_.handle_status(link, status);
  if (link == absent_peer_.link) absent_peer_.refusal_count = 0;
  if ((is_witness || state.marker.history_id == marker_.history_id) &&
      state.promised_epoch > coordinator_.get_session().epoch &&
      check_other_front_end({.epoch = state.promised_epoch, .front_end_address = state.promised_address}))
    return;
  if (link == standby_.link && state.marker.version.first == marker_.version.first &&
      state.marker.history_id == marker_.history_id) {
    standby_.acknowledged_counter = state.marker.version.second;
  } else if (!is_witness) {
    return;
  }
  finish_commits();
}

void Replicator::accept_standby(LinkId link, const replication::Subscription& subscription) {
  const auto& [address, state, restart_epoch] = subscription;
  if (link == standby_.link) return;
  // Its saved roster shows that it took over, and so may have confirmed changes, before it lost its journal.
  if (has_history() && get_term(restart_epoch) > get_term(coordinator_.get_session().epoch) &&
      check_other_front_end({.epoch = restart_epoch, .front_end_address = address}))
    return;
  // Invariant: empty state never replaces a standby's, and neither does that of a lower epoch.
  // One of another session takes over by itself if that still has daemons.
  if (state.has_history() && (!has_history() || state.promised_epoch > coordinator_.get_session().epoch)) {
    if (may_share_session(state.marker.history_id))
      check_other_front_end({.epoch = state.promised_epoch, .front_end_address = address});
    return;
  }
  if (standby_.is_responsive() && address != standby_.voter.address) {
    const Error refusal{EBUSY,
                        fmt::format("the front end already has a standby at {}", standby_.voter.address)};
    return send_frame(environment_, link, replication::Dismissal{refusal});
  }
  close_standby_link();
  log_event("the standby at {} has connected", address);
  standby_ = {.link = link, .voter = {state.id, address}};
  if (!has_history()) {
    marker_.history_id = coordinator_.get_roster().get_session_id();
    force_own_configuration();
  }
  coordinator_.record_standby(address);
  probe_witnesses();
  send_snapshots();
}

void Replicator::close_standby_link() {
  if (standby_.link == kNoLink) return;
  log_event("the link to the standby at {} has ended", standby_.voter.address);
  environment_.close_link(std::exchange(standby_, {}).link);
  clients_.on_disconnect();
}

void Replicator::handle_link_closed(LinkId link, const Error& error) {
  witnesses_.handle_link_closed(link);
  if (link == standby_.link) close_standby_link();
  if (link != absent_peer_.link) return;
  absent_peer_.link = kNoLink;
  absent_peer_.refusal_count = error.code == ECONNREFUSED ? absent_peer_.refusal_count + 1 : 0;
}

void Replicator::send_client_data(std::string_view bytes) {
  if (standby_.has_snapshot && !is_detached_)
    send_frame(environment_, standby_.link, replication::ClientData{bytes});
}

void Replicator::dismiss_standby() {
  if (standby_.link != kNoLink) send_frame(environment_, standby_.link, replication::Dismissal{});
}

void Replicator::put_record(JournalTable table, const std::string& key, std::string_view value) {
  send_change({table, key, value});
}

void Replicator::erase_record(JournalTable table, const std::string& key) { send_change({table, key}); }

void Replicator::replace_records(Tables tables) {
  for (const JournalTable table : {JournalTable::kRoster, JournalTable::kReplica})
    tables[table] = load_records(table);
  replica_->get_journal().replace_records(std::move(tables));
}

// Invariant: the own journal has each change first, so a successor on this host has the highest version.
void Replicator::send_change(const JournalChange& change) {
  if (is_detached_) return;
  replica_->get_journal().apply_change(change);
  if (change.table == JournalTable::kReplica) return;
  has_unmarked_change_ = true;
  if (standby_.has_snapshot) send_frame(environment_, standby_.link, change);
  if (needs_witness_records_) witnesses_.send_change(change, voting_witnesses_);
}

// Invariant: every successor has a daemon before its admission.
void Replicator::mirror_roster(const RosterUpdate& update, bool has_admissions,
                               std::function<void(Status)> on_done) {
  if (is_detached_) return;
  // The journal has no roster or that of an earlier process, which only a snapshot can continue.
  if (!has_history() || !(has_mirrored_snapshot_ || update.is_snapshot)) return on_done({});
  put_roster_update(*this, update);
  const auto resolve_update = [this, on_done = std::move(on_done)](const Status& status) {
    if (is_detached_) return;
    resolve_roster_update(*this, status.has_value());
    has_mirrored_snapshot_ |= status.has_value();
    send_snapshots();
    on_done(status);
  };
  has_admissions ? commit_changes(resolve_update) : resolve_update({});
}

void Replicator::send_snapshots() {
  if (!has_mirrored_snapshot_ && !has_inherited_roster_) return;
  bool has_sent = needs_witness_records_ && witnesses_.send_snapshots(*replica_, voting_witnesses_);
  if (standby_.link != kNoLink && !std::exchange(standby_.has_snapshot, true)) {
    replica_->send_snapshot(environment_, standby_.link);
    has_sent = true;
  }
  if (has_sent) send_marker();
}

void Replicator::send_marker() {
  if (marker_.version.first != coordinator_.get_session().epoch) save_marker();
  has_unmarked_change_ = false;
  ++marker_.version.second;
  if (standby_.has_snapshot) send_frame(environment_, standby_.link, marker_);
  witnesses_.send_change(marker_, voting_witnesses_);
}

void Replicator::save_marker() {
  marker_.version.first = coordinator_.get_session().epoch;
  replication::Marker own_marker = marker_;
  own_marker.version.second = UINT64_MAX;
  replica_->save_marker(own_marker);
}

void Replicator::commit_changes_within(Duration timeout, std::function<void(Status)> on_done) {
  if (is_detached_) return;  // The client gets its answer from the successor.
  if (!has_history()) return on_done({});
  const bool is_unreachable = uncommitted_tick_count_ * kProbeInterval >= kCommitTimeout;
  timeout = std::min(timeout, is_unreachable ? kUnreachableCommitTimeout : kCommitTimeout);
  send_marker();
  const uint64_t counter = marker_.version.second;
  commits_.push_back({counter, std::move(on_done),
                      coordinator_.start_timer(environment_.get_time() + timeout,
                                               [this, counter] { expire_commit(counter); })});
  finish_commits();
}

bool Replicator::is_committed(uint64_t counter) const {
  ReplicaIds ids{self_.id};
  if (standby_.acknowledged_counter >= counter) ids.insert(standby_.voter.id);
  witnesses_.collect_acknowledgments({marker_.version.first, counter}, ids);
  return marker_.configuration.is_quorum(ids);
}

void Replicator::finish_commits() {
  if (!has_history() || is_detached_) return;
  update_configuration();
  if (environment_.get_time() >= min_release_time_ &&
      standby_.acknowledged_counter == marker_.version.second &&
      marker_.configuration.is_quorum({self_.id, standby_.voter.id}) &&
      std::exchange(needs_witness_records_, false))
    witnesses_.release_records();
  while (!is_detached_ && !commits_.empty() && is_committed(commits_.front().counter)) {
    const PendingCommit commit = std::move(commits_.front());
    commits_.pop_front();
    coordinator_.cancel_timer(commit.timer);
    commit.on_done({});
  }
}

void Replicator::expire_commit(uint64_t counter) {
  const auto position = std::ranges::find(commits_, counter, &PendingCommit::counter);
  const auto on_done = std::move(position->on_done);
  commits_.erase(position);
  on_done(
      make_error(ETIMEDOUT,
                 "neither the other front end at {} nor a majority of the witnesses has stored the change; "
                 "if that front end is gone, run `tgfs remove {}`",
                 find_missing_front_end().value_or(standby_.voter).address, kStandbyName));
}

// It counts ticks, so that the primary's own pause closes no link.
void Replicator::run_tick() {
  if (is_detached_) return;
  coordinator_.start_timer(environment_.get_time() + kProbeInterval, [this] { run_tick(); });
  if (has_history() || has_fixed_port_) probe_witnesses();
  if (!has_history()) return witnesses_.dismiss_witnesses({});
  ++configuration_tick_count_;
  uncommitted_tick_count_ = is_committed(tick_counter_) ? 0 : uncommitted_tick_count_ + 1;
  if (standby_.link != kNoLink && ++standby_.silent_tick_count * kProbeInterval >= replication::kLinkTimeout)
    close_standby_link();
  probe_absent_peer();
  // The standby has had a whole interval to acknowledge the previous tick's marker.
  ReplicaIds current_ids{self_.id};
  if (standby_.acknowledged_counter >= tick_counter_) current_ids.insert(standby_.voter.id);
  if (tick_counter_ > 0 && !marker_.configuration.is_quorum(current_ids)) {
    needs_witness_records_ = true;
    min_release_time_ = environment_.get_time() + kMinWitnessRecordDuration;
  }
  send_snapshots();
  send_marker();
  tick_counter_ = marker_.version.second;
  finish_commits();
}

replication::Probe Replicator::make_probe() const {
  return {.epoch = coordinator_.get_session().epoch,
          .primary_address = self_.address,
          .history_id = marker_.history_id,
          .has_live_node = coordinator_.get_roster().count_daemons(Role::kNode, Health::kUp) > 0};
}

void Replicator::probe_witnesses() {
  const std::string peer_address = get_peer_address();
  std::set<std::string_view> excluded_hosts{get_host(self_.address)};
  // No partition separates two front ends on one host, whose node servers therefore have a vote.
  if (!peer_address.empty() && !excluded_hosts.insert(get_host(peer_address)).second) excluded_hosts.clear();
  witnesses_.choose_witnesses(excluded_hosts);
  witnesses_.send_probes(make_probe());
}

// A front end that returns there without its directory has no other way to learn of this one.
void Replicator::probe_absent_peer() {
  AbsentPeer& peer = absent_peer_;
  const std::string address = get_peer_address();
  const bool is_absent = !address.empty() && !standby_.is_responsive();
  if (peer.link != kNoLink && (!is_absent || (++peer.link_tick_count * kProbeInterval >= kConnectTimeout &&
                                              environment_.is_host_silent(peer.link)))) {
    environment_.close_link(std::exchange(peer.link, kNoLink));
    if (is_absent) peer.refusal_count = 0;
  }
  peer.tick_count = is_absent ? peer.tick_count + 1 : 0;
  if (!is_absent) return;
  if (peer.link == kNoLink) {
    peer.link = environment_.open_link(address);
    peer.link_tick_count = 0;
  }
  send_frame(environment_, peer.link, make_probe());
}

}  // namespace tgfs
