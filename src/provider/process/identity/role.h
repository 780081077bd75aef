// Role: which process of a task is the rank, and which only wait for it or work for it.
#pragma once

#include <algorithm>

#include "provider/process/identity/tasks.h"

namespace tgfs::process {

// What showed, at one time, that a process was the rank and no wrapper that had yet to start its program.
enum class RankEvidence : uint8_t {
  kNone,
  kWork,   // It stays the rank unless a descendant turns out to be that.
  kProof,  // It stays the rank.
};
RankEvidence classify_rank_evidence(const ProcessTree& tree, const ProcessInfo& rank);

// Returns the processes of `task` that can be the rank: one, or several if the information does not decide.
// `pinned_key` is that of the process that was the rank before, or 0.
ProcessTree::Processes find_rank_candidates(const ProcessTree& tree, const Task& task, uint64_t pinned_key);

// Keeps only the elements that satisfy `is_preferred`, if there are any.
template <typename Element, typename Predicate>
void narrow_candidates(std::vector<Element>& candidates, Predicate is_preferred) {
  if (std::ranges::any_of(candidates, is_preferred))
    std::erase_if(candidates, [&](const Element& candidate) { return !is_preferred(candidate); });
}

}  // namespace tgfs::process
