// The range lists of a partition of ranks, in two bytes for each printed number instead of eight. See
// journal/compact-results.md.
#pragma once

#include <span>

#include "base/common/chunked_content.h"
#include "base/common/parallel.h"
#include "base/sets/sorted_names.h"

namespace tgfs {

// Returns whether `names` are many distinct, dense numbers without padding, as the ranks of a large job are.
bool can_build_range_lists(const SortedNames& names, uint32_t label_count);

// As `fold_labels`. Requires `can_build_range_lists`.
template <typename Label>
std::vector<std::shared_ptr<const LazyText>> build_range_lists(const SortedNames& names,
                                                               std::span<const Label> labels,
                                                               uint32_t label_count,
                                                               ParallelRunner run_tasks);

}  // namespace tgfs
