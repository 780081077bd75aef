// Merges partial results of disjoint node sets.
#pragma once

#include <span>
#include <vector>

#include "filter/filter.h"
#include "protocol/overlay/operation.h"
#include "protocol/overlay/partial_result.h"

namespace tgfs {

// Returns the filter of a read, or of an open's first read, or else null.
const FilterSpec* find_filter(const OperationBody& operation);

// `filter` is the one that find_filter names, or null. If the states cannot be merged, their nodes fail with
// that error.
PartialResult merge_results(const OperationBody& operation, std::vector<PartialResult> results,
                            const Result<std::shared_ptr<Filter>>& filter);

}  // namespace tgfs
