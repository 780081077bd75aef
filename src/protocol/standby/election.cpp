#include "protocol/standby/election.h"

#include <algorithm>

namespace tgfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportLifetime = 1s;
constexpr Duration kReconnectInterval = 1s;

}  // namespace

void Election::send_queries(const std::string& peer_address,
                            const std::vector<std::string>& daemon_addresses) {
  const Configuration configuration = find_newest_marker().configuration;
  std::map<std::string, bool> is_front_end{{peer_address, true}};
  for (const Voter& voter : configuration.list_front_ends()) is_front_end.emplace(voter.address, true);
  for (const Voter& voter : configuration.list_witnesses()) is_front_end.emplace(voter.address, false);
  for (const std::string& address : daemon_addresses) is_front_end.emplace(address, false);
  is_front_end.erase(own_address_);
  for (const auto& [address, value] : is_front_end) send_query(address, value);
}

void Election::send_query(const std::string& address, bool is_front_end) {
  const TimePoint now = environment_.get_time();
  Contact& contact =
      contacts_.try_emplace(address, Contact{.is_front_end = is_front_end, .first_query_time = now})
          .first->second;
  const bool is_silent = contact.link != kNoLink && environment_.is_host_silent(contact.link);
  if (contact.link == kNoLink || (is_silent && now >= *contact.connect_time + kReconnectInterval)) {
    if (is_silent) environment_.close_link(contact.link);
    contact.is_refused &= !is_silent;
    contact.link = environment_.open_link(address);
    contact.connect_time = now;
    contact.has_promise_request = false;
    contact.snapshot.reset();
  }
  if (!is_front_end) send_message(environment_, contact.link, ContactQuery{});
  send_vote_request(contact);
}

// Only the first request of a link has the epoch, because its answer can include all records.
void Election::send_vote_request(Contact& contact) {
  const replication::Marker& marker = replica_.get_state().marker;
  const bool has_epoch = epoch_ != 0 && !contact.promise && !std::exchange(contact.has_promise_request, true);
  send_frame(
      environment_, contact.link,
      replication::VoteRequest{has_epoch ? epoch_ : 0, own_address_, marker.history_id, marker.version});
}

void Election::request_promises(uint64_t epoch) {
  epoch_ = epoch;
  for (auto& [address, contact] : contacts_) {
    contact.has_promise_request = false;
    contact.promise.reset();
    contact.records.reset();
    if (epoch != 0 && contact.link != kNoLink) send_vote_request(contact);
  }
}

void Election::close_links() {
  epoch_ = 0;
  for (const auto& [address, contact] : std::exchange(contacts_, {})) {
    if (contact.link != kNoLink) environment_.close_link(contact.link);
  }
}

Election::Contact* Election::find_contact(LinkId link) {
  const auto found = std::ranges::find(contacts_, link, [](const auto& entry) { return entry.second.link; });
  return found == contacts_.end() ? nullptr : &found->second;
}

bool Election::handle_frame(LinkId link, const replication::Frame& frame) {
  Contact* const contact = find_contact(link);
  if (contact == nullptr) return false;
  if (std::holds_alternative<replication::SnapshotStart>(frame)) contact->snapshot.emplace();
  if (const auto* change = std::get_if<JournalChange>(&frame);
      change != nullptr && contact->snapshot && change->value)
    (*contact->snapshot)[change->table][change->key] = *change->value;
  const auto* status = std::get_if<replication::ReplicaStatus>(&frame);
  if (status == nullptr) return true;
  contact->status = *status;
  contact->status_time = environment_.get_time();
  contact->is_refused = false;
  auto records = std::exchange(contact->snapshot, std::nullopt);
  if (!contact->promise && epoch_ != 0 && status->state.promised_epoch == epoch_ &&
      status->state.promised_address == own_address_) {
    contact->promise = status->state;
    contact->records = std::move(records);
  }
  return true;
}

void Election::handle_report(LinkId link, const ContactReport& report) {
  Contact* const contact = find_contact(link);
  if (contact == nullptr) return;
  contact->has_reported = true;
  contact->primary_contact_time.reset();
  if (report.silence < replication::kMinLossSilence) contact->primary_contact_time = environment_.get_time();
}

void Election::handle_link_closed(LinkId link, const Error& error) {
  if (Contact* const contact = find_contact(link)) {
    contact->link = kNoLink;
    contact->is_refused = error.code == ECONNREFUSED;
  }
}

const replication::ReplicaStatus* Election::find_status(const std::string& address) const {
  const auto found = contacts_.find(address);
  if (found == contacts_.end()) return nullptr;
  const Contact& contact = found->second;
  const bool is_recent = contact.status && environment_.get_time() <= contact.status_time + kReportLifetime;
  return is_recent ? &*contact.status : nullptr;
}

uint64_t Election::get_highest_promise() const {
  uint64_t epoch = replica_.get_state().promised_epoch;
  for (const auto& [address, contact] : contacts_) {
    if (contact.status) epoch = std::max(epoch, contact.status->state.promised_epoch);
  }
  return epoch;
}

bool Election::has_daemon_contact() const {
  const TimePoint min_time = environment_.get_time() - kReportLifetime;
  return std::ranges::any_of(contacts_, [min_time](const auto& entry) {
    const Contact& contact = entry.second;
    if (contact.is_front_end || contact.is_refused) return false;
    return contact.has_reported ? contact.primary_contact_time > min_time
                                : contact.first_query_time > min_time;
  });
}

const replication::Marker& Election::find_newest_marker() const {
  const replication::Marker* newest = &replica_.get_state().marker;
  for (const auto& [address, contact] : contacts_) {
    if (!contact.status) continue;
    const replication::Marker& marker =
        contact.promise ? contact.promise->marker : contact.status->state.marker;
    if (marker.history_id == newest->history_id && marker.version > newest->version) newest = &marker;
  }
  return *newest;
}

bool Election::has_loss_quorum(bool is_peer_standby) const {
  ReplicaIds ids{replica_.get_state().id};
  for (const auto& [address, contact] : contacts_) {
    const replication::ReplicaStatus* const status = find_status(address);
    if (status != nullptr && (is_peer_standby || status->primary_silence >= replication::kMinLossSilence))
      ids.insert(status->state.id);
  }
  const Configuration& configuration = find_newest_marker().configuration;
  return std::ranges::count(configuration.list_front_ends(), replica_.get_state().id, &Voter::id) > 0 &&
         configuration.is_quorum(ids);
}

// Invariant: the quorum is one of the newest configuration that its own members have. Each committed marker
// is then at most that new.
bool Election::has_promise_quorum() const {
  const replication::ReplicaState& own = replica_.get_state();
  const replication::Marker* newest = &own.marker;
  replication::StateVersion records_version = own.marker.version;
  ReplicaIds ids{own.id};
  for (const auto& [address, contact] : contacts_) {
    if (!contact.promise) continue;
    ids.insert(contact.promise->id);
    const replication::Marker& marker = contact.promise->marker;
    if (marker.history_id != own.marker.history_id) continue;
    if (marker.version > newest->version) newest = &marker;
    if (contact.records) records_version = std::max(records_version, marker.version);
  }
  return records_version == newest->version && newest->configuration.is_quorum(ids) &&
         std::ranges::count(newest->configuration.list_front_ends(), own.id, &Voter::id) > 0;
}

bool Election::has_silent_voter() const {
  return std::ranges::any_of(find_newest_marker().configuration.list_witnesses(), [this](const Voter& voter) {
    const auto contact = contacts_.find(voter.address);
    return contact == contacts_.end() ||
           (!contact->second.is_refused && find_status(voter.address) == nullptr);
  });
}

std::optional<replication::Marker> Election::take_newer_records(StateJournal::Tables& tables) {
  std::optional<replication::Marker> newest;
  for (auto& [address, contact] : contacts_) {
    if (!contact.records || !contact.promise ||
        contact.promise->marker.version <= (newest ? *newest : replica_.get_state().marker).version)
      continue;
    newest = contact.promise->marker;
    tables = std::move(*contact.records);
  }
  return newest;
}

}  // namespace tgfs
