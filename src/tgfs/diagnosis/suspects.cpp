#include "tgfs/diagnosis/suspects.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace tgfs::diagnosis {
namespace {

using evidence::CallKind;
using evidence::Peer;
using Groups = std::vector<RankGroup>;

// Ranks that communicate differ by call site. Others differ only by function: a loop has many lines.
std::string make_position_key(const Finding& finding) {
  std::span frames(finding.get_last_thread().frames);
  if (finding.state == State::kCommunicates) {
    // A poll is sampled at any line of its loop, and one Python call can make several MPI calls.
    const std::string& location = finding.get_last_thread().location;
    if (finding.call && finding.call->kind == CallKind::kPoll)
      return std::string(evidence::get_function_name(location));
    if (finding.call) frames = frames.first(finding.call->frame_index);
    const auto python_frame = std::find_if(frames.rbegin(), frames.rend(), evidence::is_python_frame);
    if (python_frame != frames.rend() && *python_frame == location)
      return fmt::to_string(fmt::join(frames.begin(), python_frame.base(), "\n"));
    return fmt::format("{}\n{}", fmt::join(frames, "\n"), finding.call ? finding.call->name : "");
  }
  // The threads of a cycle can be found in either order.
  if (finding.state == State::kDeadlocked || finding.state == State::kStopped) return "";
  return std::string(evidence::get_function_name(finding.get_last_thread().location));
}

RangeSet find_lock_owners(const RangeSet& waiters, const Peer& peer) {
  if (peer.kind == Peer::Kind::kRank) return RangeSet::from_value(0);
  RangeSet owners;
  for (const Range& range : waiters.get_ranges())
    owners.insert_range(range.begin + peer.number, range.end + peer.number);
  return owners;
}

uint64_t count_ranks(const Groups& groups) {
  uint64_t count = 0;
  for (const RankGroup& group : groups) count += group.ranks.size();
  return count;
}

// Rank 0 often runs other code by design, as a manager or the root of a collective.
bool is_only_rank_zero(const RankGroup& group) { return group.ranks == RangeSet::from_value(0); }

bool is_in_collective(const RankGroup& group) {
  return group.finding.call && group.finding.call->kind <= CallKind::kRootedCollective;
}

// Sorts `groups` by `get_key`, lowest first. Returns whether the first has a lower key than the second.
template <typename KeyFunction>
bool sort_groups(Groups& groups, KeyFunction get_key) {
  std::ranges::stable_sort(groups, {}, get_key);
  return groups.size() == 1 || (groups.size() > 1 && get_key(groups[0]) < get_key(groups[1]));
}

// Every rank waits for other ranks. The ranks that left the path of the majority are the suspects.
Groups select_deviating_groups(Groups groups) {
  const uint64_t rank_count = count_ranks(groups);
  const auto get_size = [](const RankGroup& group) { return group.ranks.size(); };
  const RankGroup largest = std::ranges::max(groups, {}, get_size);
  const bool has_collective = std::ranges::any_of(groups, is_in_collective);
  std::erase_if(groups, [&](const RankGroup& group) {
    // In an exchange of messages, a separate call site of rank 0 is also normal for a symmetric deadlock.
    return group.ranks.size() == largest.ranks.size() || 2 * group.ranks.size() >= rank_count ||
           (!has_collective && is_only_rank_zero(group));
  });
  const auto get_tier = [&](const RankGroup& group) {
    const auto& call = group.finding.call;
    const bool is_other_call =
        is_in_collective(group) && (!largest.finding.call || largest.finding.call->name != call->name);
    if (is_in_collective(group) && call->kind == CallKind::kCollective)
      return is_other_call ? 0 : is_only_rank_zero(group) ? 5 : 1;
    // Ranks in a rooted collective or in a receive often wait, by design, for the rank that is the cause.
    if (is_only_rank_zero(group)) return is_other_call ? 6 : 7;
    return !is_in_collective(group) ? 3 : group.ranks.contains(0) ? 4 : 2;
  };
  const bool is_decided = sort_groups(
      groups, [&](const RankGroup& group) { return std::pair(get_tier(group), get_size(group)); });
  if (is_decided || groups.empty()) return groups;
  // Equally small groups that wait for messages while all others are in one collective wait for each other.
  if (!is_in_collective(largest) || std::ranges::any_of(groups, is_in_collective)) return {};
  for (const RankGroup& group : groups) {
    if (get_tier(group) == get_tier(groups.front())) groups.front().ranks |= group.ranks;
  }
  groups.resize(1);
  return groups;
}

// Returns the parts of `groups` that hold a lock for which another rank waits, and wait for none themselves.
Groups select_lock_owners(const Groups& groups) {
  RangeSet owners;
  for (const RankGroup& group : groups) owners |= group.lock_owners;
  Groups sinks;
  Groups cycle_members;
  for (RankGroup group : groups) {
    group.ranks = group.ranks & owners;
    group.holds_awaited_lock = true;
    if (group.ranks.empty()) continue;
    (group.finding.state == State::kAwaitsRankLock ? cycle_members : sinks).push_back(std::move(group));
  }
  if (!sinks.empty() || cycle_members.empty()) return sinks;
  cycle_members.front().ranks = owners;
  cycle_members.resize(1);
  return cycle_members;
}

}  // namespace

Groups group_ranks(const Observation& observation) {
  JobContext context;
  for (const EvidenceClass& evidence_class : observation.classes) context.add_rank(evidence_class.evidence);

  std::map<std::pair<State, std::string>, RankGroup> groups_by_position;
  for (const auto& [ranks, evidence] : observation.classes) {
    Finding finding = find_rank_state(evidence, context);
    RankGroup& group = groups_by_position[{finding.state, make_position_key(finding)}];
    if (finding.state == State::kAwaitsRankLock)
      group.lock_owners |= find_lock_owners(ranks, finding.get_last_thread().wait.peer);
    // The frames of a suspect are those of its lowest rank.
    const std::optional<evidence::Call> call = group.finding.call;
    const bool is_lowest = group.ranks.empty() || ranks.front() < group.ranks.front();
    const bool has_other_call = call && finding.call && call->kind != finding.call->kind;
    if (is_lowest) group.finding = std::move(finding);
    // mpi4py builds its collectives for objects from messages and broadcasts.
    if (has_other_call && call->kind != CallKind::kPoll && group.finding.call->kind != CallKind::kPoll)
      group.finding.call = {call->frame_index, "a collective", CallKind::kCollective};
    group.ranks |= ranks;
    group.has_traffic &= evidence.has_traffic;
  }
  Groups groups;
  for (auto& [position, group] : groups_by_position) groups.push_back(std::move(group));
  if (!observation.exited_ranks.empty())
    groups.push_back({.ranks = observation.exited_ranks, .finding = {.state = State::kBlocked}});
  return groups;
}

Groups select_suspects(const Groups& groups) {
  if (groups.size() == 1) return groups;
  const uint64_t rank_count = count_ranks(groups);
  Groups suspects = select_lock_owners(groups);
  const size_t owner_count = suspects.size();
  for (const RankGroup& group : groups) {
    const State state = group.finding.state;
    const bool is_listed =
        std::ranges::any_of(std::span(suspects).first(owner_count),
                            [&](const RankGroup& owner) { return owner.ranks.includes(group.ranks); });
    if (!is_listed && state != State::kAdvances && (state < State::kChanges || state > State::kCommunicates))
      suspects.push_back(group);
  }
  if (suspects.empty()) return select_deviating_groups(groups);

  // If all ranks are blocked in the same way outside any library, they communicate by their own means.
  const auto is_like_first = [&](const RankGroup& group) {
    return !group.has_exited() && group.finding.state == groups.front().finding.state &&
           group.finding.get_last_thread().wait.kind == groups.front().finding.get_last_thread().wait.kind;
  };
  if (owner_count == 0 && std::ranges::all_of(groups, is_like_first)) return select_deviating_groups(groups);

  sort_groups(suspects, [&](const RankGroup& group) {
    const State state = group.finding.state;
    const bool is_proven = state <= State::kStopped;
    const bool is_majority = 2 * group.ranks.size() > rank_count;
    // A monitor polls by design, and so does a manager that waits for its threads.
    const bool may_be_by_design =
        state == State::kPolls || (state == State::kAwaitsOwnThreads && is_only_rank_zero(group));
    return std::tuple(!is_proven, !group.holds_awaited_lock, is_majority, may_be_by_design,
                      group.ranks.size(), !group.has_exited(), state);
  });
  // A majority that has exited has finished, and the other ranks wait for something that it never owed them.
  if (suspects.front().has_exited() && 2 * suspects.front().ranks.size() > rank_count)
    suspects.insert(suspects.begin(), groups.begin(), groups.end() - 1);
  return suspects;
}

}  // namespace tgfs::diagnosis
