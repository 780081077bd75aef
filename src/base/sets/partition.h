// Folds the names of every label of a partition in one pass. See NameTable::format_partition.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/sets/name_table.h"
#include "base/sets/sorted_names.h"

namespace tgfs {

// `Label` is uint8_t or uint32_t.
template <typename Label>
std::vector<std::string> fold_labels(const SortedNames& names, std::span<const Label> labels,
                                     uint32_t label_count);

std::vector<std::string> fold_label_runs(const SortedNames& names, std::span<const LabelRun> runs,
                                         uint32_t label_count);

}  // namespace tgfs
