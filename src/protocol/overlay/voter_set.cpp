#include "protocol/overlay/voter_set.h"

#include <algorithm>

namespace tgfs {
namespace {

std::vector<Voter> list_voters(const Configuration& configuration, std::vector<Voter> VoterSet::*member) {
  std::vector<Voter> voters = configuration.current.*member;
  if (!configuration.next) return voters;
  for (const Voter& voter : (*configuration.next).*member) {
    if (std::ranges::count(voters, voter) == 0) voters.push_back(voter);
  }
  return voters;
}

}  // namespace

bool VoterSet::is_quorum(const ReplicaIds& ids) const {
  const auto is_present = [&ids](const Voter& voter) { return ids.contains(voter.id); };
  const size_t front_end_count = std::ranges::count_if(front_ends, is_present);
  if (front_end_count == 0) return false;
  if (witnesses.empty()) return is_present(front_ends.back());
  const size_t vote_count = front_end_count + std::ranges::count_if(witnesses, is_present);
  return front_end_count == front_ends.size() || 2 * vote_count > front_ends.size() + witnesses.size();
}

std::vector<Voter> Configuration::list_front_ends() const {
  return list_voters(*this, &VoterSet::front_ends);
}

std::vector<Voter> Configuration::list_witnesses() const { return list_voters(*this, &VoterSet::witnesses); }

}  // namespace tgfs
