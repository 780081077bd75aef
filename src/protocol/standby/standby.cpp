#include "protocol/standby/standby.h"

#include "base/common/event_log.h"
#include "protocol/overlay/roster.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 100ms;
// The primary's host acknowledges nothing.
constexpr Duration kMaxHostSilence = 500ms;
// On a live host, the supervisor is faster. It starts the successor of a crashed front end at once, and kills
// a stopped one within 2.25 s, which closes the link.
constexpr Duration kMaxRefusalDuration = 1500ms;
constexpr Duration kMaxLinkSilence = 2400ms;
constexpr Duration kMaxPrimarySilence = 4s;
constexpr Duration kConnectTimeout = 1s;
// After a longer cut, TCP's next retransmission would be seconds away.
constexpr Duration kMaxCutDuration = 2500ms;
// Without witnesses, only this time tells a lost host from lost packets.
constexpr Duration kMinUnwitnessedSilence = replication::kMinLossSilence;
// The last front end waits this long for a quorum: the first if the missing witnesses have ended, and the
// second if one may return.
constexpr Duration kEndedVoterWait = 3s;
constexpr Duration kSilentVoterWait = 60s;
constexpr size_t kMaxDaemonAddressCount = 5;

// The lower bits order two standbys that take over from the same term.
uint64_t compute_first_epoch(uint64_t previous_epoch, uint64_t incarnation) {
  constexpr int kCounterBits = 24;
  constexpr uint64_t kTieBreakerCount = uint64_t{1} << (kTermShift - kCounterBits - 1);
  return (get_term(previous_epoch) + 1) << kTermShift | (incarnation % kTieBreakerCount) << kCounterBits;
}

std::vector<std::string> sample_daemon_addresses(std::span<const RosterEntry> entries) {
  std::vector<std::string> addresses;
  const size_t count = std::min(entries.size(), kMaxDaemonAddressCount);
  for (size_t index = 0; index < count; ++index) {
    const RosterEntry& entry = entries[index * entries.size() / count];
    if (entry.has_joined()) addresses.push_back(entry.identity.address);
  }
  return addresses;
}

// Of two standbys, the one with the higher value takes over.
auto get_precedence(const replication::ReplicaState& state, uint64_t restart_epoch) {
  return std::tuple(state.has_history(), state.marker.version, restart_epoch, state.id);
}

}  // namespace

Standby::Standby(Environment& environment, DaemonConfig daemon, StandbyConfig config)
    : environment_(environment),
      daemon_(std::move(daemon)),
      config_(std::move(config)),
      replica_(config_.journal, daemon_.identity.incarnation),
      election_(environment, replica_, daemon_.identity.address),
      epoch_(replica_.get_state().promised_epoch) {
  if (!config_.successor) return;
  Roster roster;
  std::ignore = roster.restore_daemons(std::exchange(config_.saved_roster, {}));  // It may be lost.
  epoch_ = std::max({epoch_, config_.successor->epoch, roster.get_epoch()});
  restart_epoch_ = roster.get_epoch() + 1;
  daemon_addresses_ = sample_daemon_addresses(roster.get_entries());
  if (!config_.successor->sender_address.empty())
    daemon_addresses_.push_back(config_.successor->sender_address);
}

void Standby::handle_message(LinkId link, std::string_view bytes) {
  if (has_exited_) return;
  const auto message = decode_value<Message>(bytes);
  const auto* const envelope = message ? std::get_if<StandbyFrame>(&*message) : nullptr;
  if (const auto* report = message ? std::get_if<ContactReport>(&*message) : nullptr) {
    handle_report(link, *report);
  } else if (message && std::holds_alternative<Join>(*message)) {
    send_message(environment_, link, ContactReport{.front_end_address = daemon_.join_address});
  } else if (const auto frame =
                 decode_value<replication::Frame>(envelope != nullptr ? envelope->bytes : "")) {
    if (link == link_) {
      handle_primary_frame(*frame);
    } else if (!election_.handle_frame(link, *frame)) {
      handle_peer_frame(link, *frame);
    }
  } else {
    environment_.close_link(link);
    handle_link_closed(link, {EPROTO, "malformed or unexpected message"});
  }
  if (!has_exited_ && (phase_ != TakeoverPhase::kFollowing || is_peer_standby_)) update_phase();
}

void Standby::handle_primary_frame(const replication::Frame& frame) {
  if (std::holds_alternative<replication::ReplicaStatus>(frame)) {
    is_peer_standby_ = true;
    is_refused_ = false;
    return close_link();
  }
  // A primary that receives nothing can go on sending.
  if (host_silence_ == Duration() || !environment_.is_host_silent(link_))
    link_silence_ = primary_silence_ = host_silence_ = {};
  refusal_duration_ = orphaned_duration_ = {};
  is_refused_ = is_peer_standby_ = is_peer_removed_ = false;
  if (const auto* data = std::get_if<replication::ClientData>(&frame))
    return config_.clients.on_data(data->bytes);
  if (const auto* dismissal = std::get_if<replication::Dismissal>(&frame))
    return request_exit(dismissal->refusal ? Status(tl::unexpected(*dismissal->refusal)) : Status());
  const bool is_accepted = replica_.apply_frame(link_, frame);
  if (!std::holds_alternative<replication::Marker>(frame)) return;
  send_status(link_);  // After a promise to another epoch, it makes the primary step down.
  if (!is_accepted) return;
  epoch_ = std::max(epoch_, replica_.get_state().promised_epoch);
  if (std::exchange(is_synchronized_, true)) return;
  daemon_addresses_.clear();
  log_event("has the state of the front end at {}", daemon_.join_address);
  config_.on_synchronized();
}

// The other front end has opened `link`.
void Standby::handle_peer_frame(LinkId link, const replication::Frame& frame) {
  if (const auto* probe = std::get_if<replication::Probe>(&frame)) {
    if (probe->epoch >= epoch_) follow_primary(probe->epoch, probe->primary_address);
  } else if (const auto* request = std::get_if<replication::VoteRequest>(&frame)) {
    // A standby that has a primary votes for no third front end.
    if (phase_ == TakeoverPhase::kFollowing && request->candidate_address != daemon_.join_address) return;
    replica_.answer_vote_request(environment_, link, *request);
  } else if (!std::holds_alternative<replication::Subscription>(frame)) {
    return;
  }
  send_status(link);
}

void Standby::send_status(LinkId link) {
  const replication::ReplicaState& state = replica_.get_state();
  send_frame(environment_, link,
             replication::ReplicaStatus{state, {}, state.has_history() ? 0 : restart_epoch_});
}

void Standby::handle_report(LinkId link, const ContactReport& report) {
  election_.handle_report(link, report);
  if (report.silence < daemon_.timing.rejoin_timeout) orphaned_duration_ = {};
  if (report.epoch > epoch_) follow_primary(report.epoch, report.front_end_address);
}

void Standby::follow_primary(uint64_t epoch, const std::string& address) {
  epoch_ = epoch;
  if (address.empty() || address == daemon_.join_address || address == daemon_.identity.address) return;
  log_event("follows the front end at {}, which has taken over", address);
  daemon_.join_address = address;
  primary_silence_ = host_silence_ = refusal_duration_ = {};
  is_refused_ = is_peer_standby_ = false;
  close_link();
}

void Standby::handle_link_closed(LinkId link, const Error& error) {
  if (link != link_) return election_.handle_link_closed(link, error);
  is_refused_ = error.code == ECONNREFUSED;
  close_link();
  // Later, such a peer is another session that has taken the primary's port.
  if (epoch_ == 0 && !config_.successor && (error.code == EKEYREJECTED || error.code == EPROTONOSUPPORT))
    request_exit(
        make_error(error.code, "cannot reach the front end at {}: {}", daemon_.join_address, error.message));
  is_refused_ |= error.code == EKEYREJECTED;
}

void Standby::close_link() {
  if (link_ == kNoLink) return;
  replica_.release_link(link_);
  environment_.close_link(std::exchange(link_, kNoLink));
  is_synchronized_ = false;
  config_.clients.on_disconnect();
}

void Standby::send_client_data(std::string_view bytes) {
  if (link_ != kNoLink) send_frame(environment_, link_, replication::ClientData{bytes});
}

bool Standby::is_waiting_for_operator() const { return primary_silence_ >= kMaxPrimarySilence; }

void Standby::resign() {
  if (has_exited_ || !is_synchronized_) return;
  has_exited_ = true;
  config_.journal->clear_records();
  send_frame(environment_, link_, replication::Resignation{});
}

void Standby::advance_time() {
  if (has_exited_) return;
  environment_.set_wakeup(environment_.get_time() + kTickInterval);
  if ((orphaned_duration_ += kTickInterval) >= daemon_.timing.orphan_timeout) {
    return request_exit(make_error(ETIMEDOUT, "no contact with the front end at {} for {}",
                                   daemon_.join_address, format_duration(daemon_.timing.orphan_timeout)));
  }
  update_link();
  const replication::ReplicaStatus* const peer = election_.find_status(daemon_.join_address);
  const std::vector<Voter>& front_ends = replica_.get_state().marker.configuration.current.front_ends;
  const bool is_peer_new = peer != nullptr && std::ranges::count(front_ends, peer->state.id, &Voter::id) == 0;
  new_peer_duration_ = is_peer_new ? new_peer_duration_ + kTickInterval : Duration();
  update_phase();
  if (!has_exited_ && phase_ != TakeoverPhase::kFollowing)
    election_.send_queries(daemon_.join_address, daemon_addresses_);
}

void Standby::update_link() {
  const bool is_host_silent = link_ != kNoLink && environment_.is_host_silent(link_);
  if (link_ != kNoLink) host_silence_ = is_host_silent ? host_silence_ + kTickInterval : Duration();
  is_refused_ &= !is_host_silent;
  refusal_duration_ = is_refused_ ? refusal_duration_ + kTickInterval : Duration();
  link_silence_ += kTickInterval;
  primary_silence_ += kTickInterval;
  const Duration silent_host_timeout = is_synchronized_ ? kMaxCutDuration : kConnectTimeout;
  if (link_silence_ >= (is_host_silent ? silent_host_timeout : replication::kLinkTimeout)) close_link();
  if (link_ == kNoLink) {
    link_ = environment_.open_link(daemon_.join_address);
    link_silence_ = {};
    send_frame(environment_, link_,
               replication::Subscription{daemon_.identity.address, replica_.get_state(), restart_epoch_});
  }
  send_frame(environment_, link_, replication::MarkerQuery{});
}

TakeoverEvidence Standby::collect_evidence() const {
  const replication::ReplicaState& state = replica_.get_state();
  const replication::ReplicaStatus* const peer = election_.find_status(daemon_.join_address);
  const uint64_t restart_epoch = state.has_history() ? 0 : restart_epoch_;
  const bool needs_no_vote = !state.has_history() || state.marker.configuration.is_quorum({state.id});
  const bool is_peer_gone =
      state.has_history()
          ? new_peer_duration_ >= (election_.has_silent_voter() ? kSilentVoterWait : kEndedVoterWait)
          : restart_epoch != 0 && (peer != nullptr || refusal_duration_ >= kMaxRefusalDuration);
  const bool must_yield =
      peer != nullptr
          ? get_precedence(peer->state, peer->restart_epoch) > get_precedence(state, restart_epoch)
          : needs_no_vote && !is_peer_removed_ &&
                (primary_silence_ < kMinUnwitnessedSilence || election_.has_daemon_contact());
  return {
      .is_superseded = std::max(epoch_, election_.get_highest_promise()) > election_epoch_,
      .is_primary_suspect =
          is_peer_standby_ || host_silence_ >= kMaxHostSilence || refusal_duration_ >= kMaxRefusalDuration ||
          (link_ != kNoLink && link_silence_ >= kMaxLinkSilence) || primary_silence_ >= kMaxPrimarySilence,
      .must_yield = must_yield,
      .has_loss_quorum = election_.has_loss_quorum(peer != nullptr),
      .has_promise_quorum = election_.has_promise_quorum(),
      .is_last_front_end = is_peer_gone || (is_peer_removed_ && (state.has_history() || restart_epoch != 0))};
}

void Standby::update_phase() {
  const TakeoverEvidence evidence = collect_evidence();
  const TakeoverPhase phase = get_next_phase(phase_, evidence);
  if (std::exchange(phase_, phase) == phase) return;
  switch (phase) {
    case TakeoverPhase::kFollowing:
      return election_.close_links();
    case TakeoverPhase::kPolling:
      election_.request_promises(0);
      return election_.send_queries(daemon_.join_address, daemon_addresses_);
    case TakeoverPhase::kElecting:
      election_epoch_ = compute_first_epoch(std::max(epoch_, election_.get_highest_promise()),
                                            daemon_.identity.incarnation);
      election_.request_promises(election_epoch_);
      return update_phase();
    case TakeoverPhase::kLeading:
      return take_over(evidence.has_promise_quorum);
  }
}

// Invariant: the own promise is the last, so a standby that fails to win still follows its primary.
void Standby::take_over(bool has_quorum) {
  log_event("takes over{}: the front end at {} has been silent for {}", has_quorum ? "" : " without a quorum",
            daemon_.join_address, format_duration(primary_silence_));
  replica_.promise_epoch(election_epoch_, daemon_.identity.address);
  StateJournal::Tables tables;
  if (const auto marker = election_.take_newer_records(tables))
    replica_.replace_records(std::move(tables), *marker);
  if (!has_quorum) {
    const replication::ReplicaState& state = replica_.get_state();
    tables = config_.journal->get_tables();
    // The other front end may have confirmed changes, after which a name would return to its old members.
    for (const JournalTable table : kCommittedTables) {
      if (state.has_history() && tables.erase(table) > 0) log_event("discards records that may be outdated");
    }
    const Voter self{state.id, daemon_.identity.address};
    replica_.replace_records(std::move(tables),
                             {.history_id = state.has_history() ? state.marker.history_id : state.id,
                              .version = {election_epoch_, 0},
                              .configuration = {{.front_ends = {self}}},
                              .primary_address = self.address});
  }
  config_.on_takeover();
  request_exit({});
}

// An open link would delay the exit.
void Standby::request_exit(Status status) {
  has_exited_ = true;
  close_link();
  election_.close_links();
  environment_.request_exit(std::move(status));
}

}  // namespace tgfs
