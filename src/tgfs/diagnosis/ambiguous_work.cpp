#include "tgfs/diagnosis/ambiguous_work.h"

#include <algorithm>

#include "tgfs/diagnosis/rank_bitmap.h"

namespace tgfs::diagnosis {
namespace {

using evidence::Activity;
using evidence::Thread;
using evidence::Volume;

RangeSet select_ranks(std::span<const EvidenceClass> classes, bool (*is_selected)(const Thread&)) {
  RankBitmap selected_ranks;
  for (const auto& [ranks, evidence] : classes) {
    if (std::ranges::any_of(evidence.threads, is_selected)) selected_ranks.add_ranks(ranks);
  }
  return selected_ranks.make_set();
}

bool is_main_poller(const Thread& thread) {
  const auto call = thread.index == 0 && !thread.child_index ? find_call(thread) : std::nullopt;
  return call && call->kind == evidence::CallKind::kPoll;
}

// The counter may be the index of a search, which the other ranks wait for.
RangeSet find_counting_pollers(std::span<const EvidenceClass> classes, const std::vector<RankGroup>& groups,
                               const WaitGraph& graph) {
  if (!std::ranges::all_of(groups, &Finding::awaits_ranks, &RankGroup::finding)) return {};
  // The counter of a busy thread may be that of a delay.
  RangeSet ranks = select_ranks(classes, [](const Thread& thread) {
    return thread.activity == Activity::kChanges && !thread.is_busy && is_main_poller(thread);
  });
  // Ranks that only test for each other's messages, each from one source, have no rank that waits for a
  // result.
  const bool is_polled_cycle = !ranks.empty() && !graph.find_cycle_ranks().empty() &&
                               (ranks & graph.get_ranks_with_unknown_peers()).empty() &&
                               select_ranks(classes, is_main_poller).includes(graph.find_cycle_ranks());
  return is_polled_cycle ? RangeSet() : ranks;
}

// A search has only its index until it finds a result. It stalls a job only if it keeps another rank waiting.
RangeSet find_counting_loops(std::span<const EvidenceClass> classes, const std::vector<RankGroup>& groups) {
  if (!std::ranges::all_of(groups, [](const RankGroup& group) {
        return group.finding.state == State::kLoops || group.has_exited();
      }))
    return {};
  return select_ranks(classes, [](const Thread& thread) {
    return thread.is_busy && thread.activity == Activity::kChanges && !thread.has_unknown_owner;
  });
}

// Returns those of `ranks` whose wait something outside the job's ranks can end.
RangeSet select_independent_ranks(RangeSet ranks, const std::vector<RankGroup>& groups) {
  for (const RankGroup& group : groups) {
    if (!ranks.empty() && (group.finding.awaits_ranks() || group.finding.state <= State::kStopped))
      ranks -= group.ranks;
  }
  return ranks;
}

bool is_working_with_unknown_owner(const Thread& thread) {
  return thread.has_unknown_owner &&
         ((thread.is_busy && thread.activity != Activity::kRepeats) || thread.moved_data == Volume::kBulk);
}

bool is_active_framework_loop(const Thread& thread) {
  return is_framework_loop(thread) &&
         (thread.activity == Activity::kAdvances || thread.moved_data == Volume::kBulk);
}

}  // namespace

std::optional<AmbiguousWork> find_ambiguous_work(std::span<const EvidenceClass> classes,
                                                 const std::vector<RankGroup>& groups,
                                                 const WaitGraph& graph) {
  std::array candidates{
      AmbiguousWork{find_counting_pollers(classes, groups, graph), "counts", "count",
                    "between tests for a message, which is either work or a count of retries. The file "
                    "`variables` would decide it."},
      AmbiguousWork{find_counting_loops(classes, groups), "changes", "change",
                    "only a counter at full speed, which is either a search or an endless loop. The file "
                    "`variables` would decide it."},
      AmbiguousWork{select_independent_ranks(select_ranks(classes, is_working_with_unknown_owner), groups),
                    "shares", "share",
                    "a process group with a working process, which either a rank or the launch script has "
                    "started. Passing the rank's environment to its commands would decide it."},
      AmbiguousWork{
          select_independent_ranks(
              select_ranks(classes, [](const Thread& thread) { return thread.may_send_datagrams; }), groups),
          "loops", "loop",
          "with a UDP socket while the host sends datagrams, whose sender Linux does not count. A "
          "packet capture would decide it."},
      AmbiguousWork{select_ranks(classes, is_active_framework_loop), "runs", "run",
                    "only a framework's event loop, which handles either tasks or heartbeats. The "
                    "framework's own status would decide it."}};
  auto* const work =
      std::ranges::find_if(candidates, [](const AmbiguousWork& other) { return !other.ranks.empty(); });
  return work == candidates.end() ? std::nullopt : std::optional(std::move(*work));
}

}  // namespace tgfs::diagnosis
