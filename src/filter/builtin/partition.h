// The front end's form of a partition of members: the label of each index of a MemberTable.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include <algorithm>
#include <array>
#include "base/sets/member_table.h"
#include "filter/builtin/label_codec.h"
#include "filter/output.h"

namespace tgfs {

struct LabelSummary {
  uint32_t member_count = 0;
  uint32_t first_index = UINT32_MAX;  // The lowest table index with the label.

  void add_members(const LabelSummary& other) {
    member_count += other.member_count;
    first_index = std::min(first_index, other.first_index);
  }
};

// Returns the folded names of the members with each label below `label_count`. Defined for uint8_t.
template <typename Label>
std::vector<FoldedMembers> fold_label_array(const NameTable& names, std::span<const Label> labels,
                                            uint32_t label_count, ParallelRunner run_tasks);

// Stores runs while they are few, and otherwise an array of 8-bit or 32-bit labels.
class Partition {
 public:
  // `count` consecutive table indexes from `begin` that have the same label.
  struct Run {
    uint32_t begin = 0;
    uint32_t count = 0;
    uint32_t label = 0;
  };

  // Every member starts with kNoLabel. `members` outlives the partition.
  explicit Partition(const MemberTable& members) : members_(members) {}

  void set_parallel_runner(ParallelRunner run_tasks);

  // Returns a summary for each label from 0 to labels.max_label. Throws DecodeError if `labels` is malformed,
  // does not match the member table, or covers a node that was already added.
  std::vector<LabelSummary> summarize_labels(const EncodedLabels& labels) const {
    return summarize_labels(std::span(&labels, 1)).front();
  }
  // Gives each member of `labels`, which summarize_labels has accepted, the label translation[its label].
  void add_labels(const EncodedLabels& labels, std::span<const uint32_t> translation) {
    add_labels(std::span(&labels, 1), std::array{std::vector(translation.begin(), translation.end())});
  }
  // The same for several states, which then share one wakeup of the threads.
  std::vector<std::vector<LabelSummary>> summarize_labels(std::span<const EncodedLabels> states) const;
  void add_labels(std::span<const EncodedLabels> states, std::span<const std::vector<uint32_t>> translations);

  // Visits the members that have a label, in index order.
  void for_each_run(const std::function<void(const Run&)>& visit);
  // Returns the folded names of the members with each label, at index `label - 1`.
  std::vector<FoldedMembers> format_members();
  uint64_t estimate_folding_bytes() const;
  uint64_t count_storage_bytes() const {
    return std::visit([](const auto& storage) { return storage.capacity() * sizeof storage.front(); },
                      storage_);
  }

 private:
  using Runs = std::vector<Run>;
  // An array holds `label - 1`, so that kNoLabel wraps to a value that NameTable::format_partition skips.
  using NarrowArray = std::vector<uint8_t>;
  using WideArray = std::vector<uint32_t>;

  template <typename Array>
  void convert_to_array();

  const MemberTable& members_;
  ParallelRunner run_tasks_ = run_serially;
  RangeSet nodes_;
  uint32_t max_label_ = 0;
  std::variant<Runs, NarrowArray, WideArray> storage_;
};

}  // namespace tgfs
