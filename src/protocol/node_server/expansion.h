// Expands a path with selectors against one node's tree.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/common/memory_budget.h"
#include "base/selectors/path.h"
#include "protocol/overlay/operation.h"
#include "provider/entry/entry.h"

namespace tgfs {

struct NodeTree {
  std::string node_name;
  EntryPointer root;
  std::shared_ptr<MemoryBudget> budget;
};

struct ExpansionOptions {
  std::optional<OpenMode> mode;  // Empty matches both files and directories.
  std::string predicate_file_name;
  MemoryUse memory_use = MemoryUse::kAny;
  bool lists_names_only = false;
  bool needs_directory = false;  // See OpenOperation.

  bool operator==(const ExpansionOptions&) const = default;
};

struct Expansion {
  std::vector<EntryPointer> matches;
  OpenRecord record;  // Its `members` name the matches.
  // One for each match, if `predicate_file_name` is set. None for a listing above the processes.
  std::vector<EntryPointer> predicate_files;
  SharedReservation memory;  // Counts the other fields.
  // If not 0, the path is `jobs/JOB/RANKS/FILE`, and has this expansion while JobRanks::version has this
  // value.
  uint64_t job_version = 0;
};

// A path without a match gives an empty expansion.
Result<Expansion> expand_path(const NodeTree& tree, const Path& path, const ExpansionOptions& options,
                              Blocking blocking);

// Returns the state of `operation` for node `node`, or nothing if the path has no match. `members` are those
// of `operation.group`.
Result<std::optional<std::vector<ListingEntry>>> look_up_path(
    const NodeTree& tree, NodeId node, const LookupOperation& operation, Blocking blocking,
    const std::vector<EntryPointer>* members = nullptr);

}  // namespace tgfs
