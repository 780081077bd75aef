#include "protocol/standby/standby.h"

#include "base/common/event_log.h"
#include "protocol/overlay/roster_format.h"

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

// The lower bits order two standbys that take over from the same term.
uint64_t compute_first_epoch(uint64_t previous_epoch, uint64_t incarnation) {
  constexpr int kCounterBits = 24;
  constexpr uint64_t kTieBreakerCount = uint64_t{1} << (kTermShift - kCounterBits - 1);
  return (get_term(previous_epoch) + 1) << kTermShift | (incarnation % kTieBreakerCount) << kCounterBits;
}

}  // namespace

Standby::Standby(Environment& environment, DaemonConfig daemon, StandbyConfig config)
    : environment_(environment),
      daemon_(std::move(daemon)),
      config_(std::move(config)),
      witnesses_(environment),
      roster_(std::move(config_.saved_roster)) {
  if (!config_.successor) return;
  epoch_ = config_.successor->epoch;
  witnesses_.set_witnesses({config_.successor->sender_address});
}

void Standby::handle_message(LinkId link, std::string_view bytes) {
  if (has_exited_) return;
  const auto message = decode_value<Message>(bytes);
  if (const auto* report = message ? std::get_if<ContactReport>(&*message) : nullptr)
    return handle_report(link, *report);
  if (link != link_) {
    if (!message || !std::holds_alternative<Join>(*message)) return environment_.close_link(link);
    return send_message(environment_, link, ContactReport{.front_end_address = daemon_.join_address});
  }
  const auto* const envelope = message ? std::get_if<StandbyFrame>(&*message) : nullptr;
  const auto frame = decode_value<replication::Frame>(envelope != nullptr ? envelope->bytes : "");
  if (!frame) return close_link();
  link_silence_ = primary_silence_ = host_silence_ = refusal_duration_ = orphaned_duration_ = {};
  is_refused_ = false;
  witnesses_.end_poll();
  handle_frame(*frame);
}

void Standby::handle_frame(const replication::Frame& frame) {
  if (const auto* update = std::get_if<replication::RosterChange>(&frame)) {
    std::string& roster = snapshot_ ? snapshot_->roster : roster_;
    if (update->is_snapshot) roster.clear();
    roster += update->bytes;
    if (roster.size() < kRosterFormatHeader.size()) return close_link();
    roster.replace(kRosterFormatHeader.size(), update->seal.size(), update->seal);
    send_frame(environment_, link_, replication::RosterAcknowledgment{});
  } else if (const auto* change = std::get_if<JournalChange>(&frame)) {
    snapshot_ ? snapshot_->journal_changes.push_back(encode_value(*change)) : apply_change(*change);
  } else if (const auto* status = std::get_if<replication::PrimaryStatus>(&frame)) {
    handle_status(*status);
  } else if (const auto* data = std::get_if<replication::ClientData>(&frame)) {
    config_.clients.on_data(data->bytes);
  } else if (const auto* dismissal = std::get_if<replication::Dismissal>(&frame)) {
    request_exit(dismissal->refusal ? Status(tl::unexpected(*dismissal->refusal)) : Status());
  } else if (const auto* handover = std::get_if<replication::Handover>(&frame)) {
    log_event("takes over: the front end at {} has started without the session's state",
              daemon_.join_address);
    epoch_ = std::max(epoch_, handover->epoch);
    take_over();
  }
}

void Standby::handle_status(const replication::PrimaryStatus& status) {
  epoch_ = std::max(epoch_, status.epoch);
  // A primary that has just started does not know yet which of its children are up.
  if (!status.witness_addresses.empty())
    witnesses_.set_witnesses(status.witness_addresses, status.reserve_addresses);
  if (!snapshot_) return;
  // Invariant: the roster and the journal are those of one primary at one time.
  Snapshot snapshot = std::exchange(snapshot_, std::nullopt).value();
  roster_ = std::move(snapshot.roster);
  config_.journal->clear_records();
  for (const std::string& change : snapshot.journal_changes)
    apply_change(decode_value<JournalChange>(change).value());
  log_event("has the state of the front end at {}", daemon_.join_address);
  config_.on_synchronized();
}

void Standby::apply_change(const JournalChange& change) {
  change.value ? config_.journal->put_record(change.table, change.key, *change.value)
               : config_.journal->erase_record(change.table, change.key);
}

void Standby::handle_report(LinkId link, const ContactReport& report) {
  witnesses_.handle_report(link, report);
  if (report.silence < daemon_.timing.rejoin_timeout) orphaned_duration_ = {};
  if (report.epoch <= epoch_) return;
  epoch_ = report.epoch;
  const std::string& address = report.front_end_address;
  if (address.empty() || address == daemon_.join_address || address == daemon_.identity.address) return;
  log_event("follows the front end at {}, which has taken over", address);
  daemon_.join_address = address;
  close_link();
}

void Standby::handle_link_closed(LinkId link, const Error& error) {
  if (link != link_) return witnesses_.handle_link_closed(link);
  is_refused_ = error.code == ECONNREFUSED;
  close_link();
  // Later, such a peer is another session that has taken the primary's port.
  if (epoch_ == 0 && (error.code == EKEYREJECTED || error.code == EPROTONOSUPPORT))
    request_exit(
        make_error(error.code, "cannot reach the front end at {}: {}", daemon_.join_address, error.message));
}

void Standby::close_link() {
  if (link_ == kNoLink) return;
  environment_.close_link(std::exchange(link_, kNoLink));
  snapshot_.reset();
  config_.clients.on_disconnect();
}

void Standby::send_client_data(std::string_view bytes) {
  if (link_ != kNoLink) send_frame(environment_, link_, replication::ClientData{bytes});
}

bool Standby::is_primary_suspect() const {
  return host_silence_ >= kMaxHostSilence || refusal_duration_ >= kMaxRefusalDuration ||
         (link_ != kNoLink && link_silence_ >= kMaxLinkSilence) || primary_silence_ >= kMaxPrimarySilence;
}

void Standby::advance_time() {
  if (has_exited_) return;
  environment_.set_wakeup(environment_.get_time() + kTickInterval);
  const bool is_host_silent = link_ != kNoLink && environment_.is_host_silent(link_);
  if (link_ != kNoLink) host_silence_ = is_host_silent ? host_silence_ + kTickInterval : Duration();
  refusal_duration_ = is_refused_ ? refusal_duration_ + kTickInterval : Duration();
  link_silence_ += kTickInterval;
  primary_silence_ += kTickInterval;
  if ((orphaned_duration_ += kTickInterval) >= daemon_.timing.orphan_timeout) {
    return request_exit(make_error(ETIMEDOUT, "no contact with the front end at {} for {}",
                                   daemon_.join_address, format_duration(daemon_.timing.orphan_timeout)));
  }
  if (!is_primary_suspect()) {
    witnesses_.end_poll();
  } else if (witnesses_.is_loss_confirmed()) {
    log_event("takes over: the front end at {} has been silent for {}", daemon_.join_address,
              format_duration(primary_silence_));
    return take_over();
  } else {
    witnesses_.send_queries();
  }
  if (link_silence_ >= (snapshot_ && is_host_silent ? kConnectTimeout : replication::kLinkTimeout))
    close_link();
  if (link_ == kNoLink) {
    link_ = environment_.open_link(daemon_.join_address);
    link_silence_ = {};
    snapshot_.emplace();
    send_frame(environment_, link_, replication::Subscription{daemon_.identity.address, !roster_.empty()});
  }
  send_frame(environment_, link_, replication::StatusQuery{});
}

void Standby::take_over() {
  config_.on_takeover({compute_first_epoch(epoch_, daemon_.identity.incarnation), std::move(roster_)});
  request_exit({});
}

// An open link would delay the exit.
void Standby::request_exit(Status status) {
  has_exited_ = true;
  close_link();
  witnesses_.end_poll();
  environment_.request_exit(std::move(status));
}

}  // namespace tgfs
