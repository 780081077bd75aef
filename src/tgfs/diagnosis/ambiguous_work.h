// Activity that a working job and a stalled one can both have. It gives the verdict `undetermined`. See
// journal/ambiguous-evidence.md.
#pragma once

#include "tgfs/diagnosis/wait_graph.h"

namespace tgfs::diagnosis {

// The parts of a summary, which starts with the ranks.
struct AmbiguousWork {
  RangeSet ranks;
  std::string_view singular_verb;
  std::string_view plural_verb;
  std::string_view text;
};

// For a job in which no rank has proven progress.
std::optional<AmbiguousWork> find_ambiguous_work(std::span<const EvidenceClass> classes,
                                                 const std::vector<RankGroup>& groups,
                                                 const WaitGraph& graph);

}  // namespace tgfs::diagnosis
