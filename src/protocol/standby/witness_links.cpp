#include "protocol/standby/witness_links.h"

#include "protocol/overlay/route.h"

namespace tgfs {
namespace {

// With both front ends, a takeover then survives the loss of the primary and two witnesses.
constexpr size_t kMaxWitnessCount = 5;
constexpr int kMaxSilentTickCount = 8;
// A new connection returns sooner after a cut than TCP's retransmissions.
constexpr int kReconnectTickCount = 4;
constexpr Duration kRetryInterval = std::chrono::seconds(5);
constexpr size_t kMaxScannedEntryCount = 1024;  // In one call.
// A prime above the size of any roster. Neighbors in the roster often share a rack.
constexpr uint64_t kScanStride = 2'654'435'761;

bool is_listed(const std::vector<Voter>& voters, const Voter& voter) {
  return std::ranges::count(voters, voter) > 0;
}

}  // namespace

void WitnessLinks::adopt_witnesses(const Configuration& configuration) {
  const VoterSet& latest = configuration.next ? *configuration.next : configuration.current;
  for (const Voter& voter : configuration.list_witnesses())
    peers_.push_back(
        {.voter = voter, .is_chosen = is_listed(latest.witnesses, voter), .has_responded = true});
}

void WitnessLinks::choose_witnesses(const std::set<std::string_view>& excluded_hosts) {
  const TimePoint now = environment_.get_time();
  std::erase_if(retry_times_, [now](const auto& entry) { return entry.second <= now; });
  std::set<std::string_view> used_hosts = excluded_hosts;
  for (Peer& peer : peers_) {
    if (peer.is_chosen && peer.silent_tick_count >= kMaxSilentTickCount) {
      retry_times_[peer.voter.id] = now + kRetryInterval;
      peer.is_chosen = false;
    }
    peer.is_chosen = peer.is_chosen && used_hosts.insert(get_host(peer.voter.address)).second;
  }
  add_candidates(std::move(used_hosts));
}

void WitnessLinks::add_candidates(std::set<std::string_view> used_hosts) {
  const std::span<const RosterEntry> entries = roster_.get_entries();
  size_t chosen_count = std::ranges::count_if(peers_, &Peer::is_chosen);
  for (size_t count = std::min(entries.size(), kMaxScannedEntryCount);
       count > 0 && chosen_count < kMaxWitnessCount; --count) {
    scan_position_ = (scan_position_ + kScanStride) % entries.size();
    const RosterEntry& entry = entries[scan_position_];
    const DaemonIdentity& identity = entry.identity;
    if (identity.role != Role::kNode || !entry.has_joined() || entry.has_failed() ||
        retry_times_.contains(identity.incarnation) || !used_hosts.insert(get_host(identity.address)).second)
      continue;
    const Voter voter{identity.incarnation, identity.address};
    auto peer = std::ranges::find(peers_, voter, &Peer::voter);
    if (peer == peers_.end()) peer = peers_.insert(peer, {voter});
    peer->is_chosen = true;
    peer->has_responded = peer->has_responded && peer->silent_tick_count < kMaxSilentTickCount;
    peer->silent_tick_count = 0;
    ++chosen_count;
  }
}

// It counts ticks, so that the primary's own pause replaces no witness.
void WitnessLinks::send_probes(replication::Probe probe) {
  for (Peer& peer : peers_) {
    probe.answer_delay = peer.silent_tick_count++ * replication::kProbeInterval;
    if (++peer.link_tick_count >= kReconnectTickCount && peer.silent_tick_count >= kReconnectTickCount &&
        peer.link != kNoLink && environment_.is_host_silent(peer.link))
      close_link(peer);
    if (peer.link == kNoLink) {
      peer.link = environment_.open_link(peer.voter.address);
      peer.link_tick_count = 0;
    }
    send_frame(environment_, peer.link, probe);
  }
}

std::vector<Voter> WitnessLinks::list_desired_witnesses() const {
  std::vector<Voter> voters;
  for (const Peer& peer : peers_) {
    if (peer.is_chosen && peer.has_responded) voters.push_back(peer.voter);
  }
  if (voters.size() % 2 == 0 && !voters.empty()) voters.pop_back();
  return voters;
}

bool WitnessLinks::has_unanswered_probe() const {
  return std::ranges::any_of(peers_, [](const Peer& peer) { return peer.is_chosen && !peer.has_responded; });
}

void WitnessLinks::dismiss_witnesses(const std::vector<Voter>& voters) {
  peers_.remove_if([&](Peer& peer) {
    if (peer.is_chosen || is_listed(voters, peer.voter)) return false;
    if (peer.link != kNoLink)
      send_frame(environment_, peer.link, replication::Release{/*is_dismissal=*/true});
    close_link(peer);
    return true;
  });
}

bool WitnessLinks::send_snapshots(const Replica& replica, const std::vector<Voter>& voters) {
  bool has_sent = false;
  for (Peer& peer : peers_) {
    // A witness that has not answered the previous probe may be lost, and each snapshot would be in vain.
    if (peer.has_snapshot || peer.link == kNoLink || peer.silent_tick_count > 1 ||
        !is_listed(voters, peer.voter))
      continue;
    replica.send_snapshot(environment_, peer.link);
    has_sent = peer.has_snapshot = true;
  }
  return has_sent;
}

void WitnessLinks::send_change(const replication::Frame& frame, const std::vector<Voter>& voters) {
  for (Peer& peer : peers_) {
    if (!peer.has_snapshot) continue;
    // After a gap, only a snapshot may follow.
    peer.has_snapshot = is_listed(voters, peer.voter) && peer.silent_tick_count < kMaxSilentTickCount;
    if (peer.has_snapshot) send_frame(environment_, peer.link, frame);
  }
}

void WitnessLinks::release_records() {
  for (Peer& peer : peers_) {
    if (std::exchange(peer.has_snapshot, false)) send_frame(environment_, peer.link, replication::Release{});
  }
}

void WitnessLinks::collect_acknowledgments(replication::StateVersion version, ReplicaIds& ids) const {
  for (const Peer& peer : peers_) {
    if (peer.acknowledged_version.first == version.first && peer.acknowledged_version >= version)
      ids.insert(peer.voter.id);
  }
}

bool WitnessLinks::handle_status(LinkId link, const replication::ReplicaStatus& status) {
  const auto peer = std::ranges::find(peers_, link, &Peer::link);
  if (peer == peers_.end() || peer->voter.id != status.state.id) return false;
  peer->has_responded = true;
  peer->silent_tick_count = 0;
  if (status.state.has_records) peer->acknowledged_version = status.state.marker.version;
  return true;
}

void WitnessLinks::handle_link_closed(LinkId link) {
  const auto peer = std::ranges::find(peers_, link, &Peer::link);
  if (peer == peers_.end()) return;
  peer->silent_tick_count += kMaxSilentTickCount / 2;  // A second failure in succession replaces it.
  close_link(*peer);
}

void WitnessLinks::close_link(Peer& peer) {
  if (peer.link != kNoLink) environment_.close_link(std::exchange(peer.link, kNoLink));
  peer.has_snapshot = false;
}

}  // namespace tgfs
