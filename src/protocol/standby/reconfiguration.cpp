// The calls of Replicator that change the set of voters. Each change passes through a configuration that has
// both the old set and the new.
#include "base/common/event_log.h"
#include "protocol/standby/replicator.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;
using replication::kProbeInterval;

// A front end whose port refuses for this long loses its vote, so that a later loss of witnesses blocks no
// change. A supervisor replaces its child much sooner.
constexpr Duration kMaxPeerRefusal = 10s;
// Witnesses that have promised a higher epoch say so within this time.
constexpr Duration kMaxReplacementWait = 2s;

}  // namespace

VoterSet Replicator::choose_voters() const {
  if (standby_.acknowledged_counter > 0 && standby_.is_responsive())
    return {{self_, standby_.voter}, witnesses_.list_desired_witnesses()};
  const std::vector<Voter>& front_ends = marker_.configuration.current.front_ends;
  if (front_ends.size() == 1 || get_peer_address().empty() ||
      absent_peer_.refusal_count * kProbeInterval >= kMaxPeerRefusal ||
      absent_peer_.tick_count * kProbeInterval >= coordinator_.get_timing().orphan_timeout)
    return {{self_}};
  std::vector<Voter> witnesses = witnesses_.list_desired_witnesses();
  // Without witnesses, the absent front end alone could decide.
  if (witnesses.empty()) return marker_.configuration.current;
  return {front_ends, std::move(witnesses)};
}

bool Replicator::is_peer_replaced() const {
  if (standby_.acknowledged_counter == 0) return false;
  const std::vector<Voter> front_ends = marker_.configuration.list_front_ends();
  return std::ranges::all_of(front_ends, [this](const Voter& voter) {
    const std::string& address = standby_.voter.address;
    return voter.id == self_.id ||
           (voter.id != standby_.voter.id && get_host(voter.address) == get_host(address) &&
            (voter.address == address || absent_peer_.refusal_count > 0)) ||
           // The standby is proposed, and the only other front end is the one that it replaces.
           (voter.id == standby_.voter.id &&
            std::ranges::count(marker_.configuration.current.front_ends, voter) == 0);
  });
}

void Replicator::update_configuration() {
  const Configuration& configuration = marker_.configuration;
  const bool is_settled = is_committed(configuration_counter_);
  if (is_settled && configuration.next) return set_configuration({*configuration.next});
  if (is_settled) witnesses_.dismiss_witnesses(voting_witnesses_);
  if (!is_settled && configuration.current.front_ends.size() > 1 && is_peer_replaced() &&
      (configuration.current.witnesses.empty() ||
       configuration_tick_count_ * kProbeInterval >= kMaxReplacementWait)) {
    log_event("the standby at {} replaces a front end that has lost its state", standby_.voter.address);
    return force_own_configuration();
  }
  const VoterSet voters = choose_voters();
  if (!configuration.next && voters == configuration.current) {
    if (!std::ranges::count(voters.front_ends, standby_.voter) ||
        standby_.acknowledged_counter < configuration_counter_)
      return;
    absent_peer_.refusal_count = 0;
    const Roster& roster = coordinator_.get_roster();
    standby_.can_take_over |=
        !witnesses_.has_unanswered_probe() && roster.count_daemons(Role::kNode, Health::kUp) > 0;
  } else if (!configuration.next || (has_proposed_next_set_ && voters != *configuration.next)) {
    // Invariant: a proposal is withdrawn only by its own process, which knows that it was never committed.
    set_configuration({configuration.current, voters});
  }
}

void Replicator::set_configuration(Configuration configuration) {
  has_proposed_next_set_ = configuration.next.has_value();
  marker_.configuration = std::move(configuration);
  voting_witnesses_ = marker_.configuration.list_witnesses();
  save_marker();
  send_marker();
  configuration_counter_ = marker_.version.second;
  configuration_tick_count_ = 0;
}

std::optional<Voter> Replicator::find_missing_front_end() const {
  for (const Voter& voter : marker_.configuration.list_front_ends()) {
    if (voter.id != self_.id && (voter.id != standby_.voter.id || !standby_.is_responsive())) return voter;
  }
  return std::nullopt;
}

// Invariant: witnesses that can be reached learn of the removal first, and so never elect the removed one.
void Replicator::remove_standby(std::function<void(Status)> on_done) {
  const std::string address = find_missing_front_end().value_or(Voter{0, get_peer_address()}).address;
  if (address.empty()) return on_done(make_error(ENOENT, "'{}' is not in the roster", kStandbyName));
  if (standby_.is_responsive() && !find_missing_front_end())
    return on_done(make_error(EBUSY, "the standby at {} is up, so it cannot be removed", address));
  log_event("continues without the other front end at {}", address);
  if (!standby_.is_responsive()) {
    close_standby_link();
    coordinator_.record_standby({});
  }
  const VoterSet& voters = marker_.configuration.current;
  set_configuration({voters.witnesses.empty() ? VoterSet{{self_}} : voters, VoterSet{{self_}}});
  commit_changes([this, on_done = std::move(on_done)](const Status& status) {
    if (!status && !is_detached_) force_own_configuration();
    on_done({});
  });
}

}  // namespace tgfs
