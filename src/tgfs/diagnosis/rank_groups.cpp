#include "tgfs/diagnosis/rank_groups.h"

#include <algorithm>
#include <map>

namespace tgfs::diagnosis {
namespace {

using evidence::CallKind;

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

}  // namespace

std::vector<RankGroup> group_ranks(const Observation& observation) {
  JobContext context;
  for (const EvidenceClass& evidence_class : observation.classes) context.add_rank(evidence_class.evidence);
  std::map<std::pair<State, std::string>, RankGroup> groups_by_position;
  for (const auto& [ranks, evidence] : observation.classes) {
    Finding finding = find_rank_state(evidence, context);
    RankGroup& group = groups_by_position[{finding.state, make_position_key(finding)}];
    const evidence::Thread& thread = finding.get_last_thread();
    // An event loop waits for any of its peers.
    if (thread.wait.peer.is_rank() && !is_framework_loop(thread))
      group.peer_waits.emplace_back(ranks, thread.wait);
    const std::optional<evidence::Call> call = group.finding.call;
    const bool has_other_call = call && finding.call && call->kind != finding.call->kind;
    if (group.ranks.empty() || ranks.front() < group.ranks.front()) group.finding = std::move(finding);
    // mpi4py builds its collectives for objects from messages and broadcasts.
    if (has_other_call && call->kind != CallKind::kPoll && group.finding.call->kind != CallKind::kPoll)
      group.finding.call = {call->frame_index, "a collective", CallKind::kCollective};
    group.ranks |= ranks;
  }
  std::vector<RankGroup> groups;
  for (auto& [position, group] : groups_by_position) groups.push_back(std::move(group));
  if (!observation.exited_ranks.empty())
    groups.push_back({.ranks = observation.exited_ranks, .finding = {.state = State::kBlocked}});
  return groups;
}

}  // namespace tgfs::diagnosis
