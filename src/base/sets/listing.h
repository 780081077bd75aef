// The entries of a directory. Numbered names stay folded, so the ranks of a job take a few bytes.
#pragma once

#include <vector>

#include "base/common/file_types.h"
#include "base/common/memory_budget.h"
#include "base/common/undecided.h"
#include "base/sets/name_run.h"

namespace tgfs {

class Listing {
 public:
  void add_entry(std::string name, Attributes attributes) {
    add_run({.prefix = std::move(name), .width = 0}, attributes);
  }
  void add_run(NameRun names, Attributes attributes);
  // Turns real names into path components, by doubling a leading `@`.
  void escape_names();

  size_t size() const { return runs_.empty() ? 0 : runs_.back().end_index; }
  DirectoryEntry get_entry(size_t index) const;
  uint64_t count_storage_bytes() const;
  // Returns the end of the entries that differ from the one at `index` only in their ascending number.
  size_t get_run_end(size_t index) const;

  Undecided undecided;
  SharedReservation memory;  // Counts the listing while a client holds it.

 private:
  struct Run {
    NameRun names;
    Attributes attributes;
    size_t end_index = 0;

    TGFS_FIELDS(names, attributes, end_index)
  };

  std::vector<Run> runs_;

 public:
  TGFS_FIELDS(runs_, undecided)
};

}  // namespace tgfs
