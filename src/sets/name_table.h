// An indexed sequence of names that prints any subset in folded form, sorted by name.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sets/name_run.h"
#include "sets/name_set.h"
#include "sets/range_set.h"

namespace tgfs {

// Immutable; copies are cheap. Folded text is printable ASCII without `"` or `\`: other bytes are `%XX`.
class NameTable {
 public:
  // Indexes count the names of `runs` in order.
  explicit NameTable(std::vector<NameRun> runs = {});

  uint32_t size() const;
  std::string get_name(uint32_t index) const;
  // Returns the indexes of the names that occur more than once.
  RangeSet find_duplicates() const;
  // Returns the indexes of the names that are in `names`.
  RangeSet find_indexes(const NameSet& names) const;
  // Returns the names of `expected` that are not in this table.
  std::vector<NameRun> find_missing(std::span<const NameRun> expected) const;
  // Returns the names at `indexes`, in index order.
  std::vector<NameRun> select_runs(const RangeSet& indexes) const;
  // Folds the names at `indexes`.
  std::string format_names(const RangeSet& indexes) const;

 private:
  struct Data;
  std::shared_ptr<const Data> data_;
};

}  // namespace tgfs
