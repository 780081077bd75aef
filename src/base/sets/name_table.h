// An indexed sequence of names that prints any subset in folded form, sorted by name.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/sets/name_run.h"
#include "base/sets/name_set.h"
#include "base/sets/range_set.h"

namespace tgfs {

struct SortedNames;

// `count` consecutive indexes that have the same label.
struct LabelRun {
  uint32_t label = 0;
  uint32_t count = 0;
};

// Immutable; copies are cheap. Folded text is printable ASCII without `"` or `\`: other bytes are `%XX`.
class NameTable {
 public:
  // Indexes count the names of `runs` in order.
  explicit NameTable(std::vector<NameRun> runs = {});

  uint32_t size() const;
  const SortedNames& get_sorted_names() const;
  uint64_t count_storage_bytes() const;
  std::string get_name(uint32_t index) const;
  // Returns the indexes of the names that occur more than once.
  RangeSet find_duplicates() const;
  // Returns the indexes of the names that are in `names`.
  RangeSet find_indexes(const NameSet& names) const;
  // Returns the names of `expected` that are not in this table.
  std::vector<NameRun> find_missing(std::span<const NameRun> expected) const;
  // Returns the names at `indexes`, in index order.
  std::vector<NameRun> select_runs(const RangeSet& indexes) const;
  // Returns the encoding of the runs of all names.
  const std::string& get_encoded_runs() const;
  // Folds the names at `indexes`.
  std::string format_names(const RangeSet& indexes) const;
  // Folds a partition in one pass. `labels` gives the label of each index from 0 to before size(). Element
  // `n` of the result is the folded text of the names with label `n`; labels of `label_count` or more are
  // skipped.
  std::vector<std::string> format_partition(std::span<const uint8_t> labels, uint32_t label_count) const;
  std::vector<std::string> format_partition(std::span<const uint32_t> labels, uint32_t label_count) const;
  std::vector<std::string> format_partition(std::span<const LabelRun> labels, uint32_t label_count) const;

 private:
  struct Data;

  std::string format_selected_names(const RangeSet& indexes) const;

  std::shared_ptr<const Data> data_;
};

}  // namespace tgfs
