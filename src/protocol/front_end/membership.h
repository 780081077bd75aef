// A group's fixed membership, and how it is built from the nodes' answers to an open.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/selectors/path.h"
#include "base/sets/member_table.h"
#include "protocol/overlay/roster.h"

namespace tgfs {

// One cause in a result. `members` and `nodes` are folded names.
struct ErrorRecord {
  std::string members;
  std::string nodes;
  Error error;
};

struct FoldedSet {
  uint64_t count = 0;
  std::string names;
};

struct Membership {
  MemberTable table;
  RangeSet nodes;            // Those that have members.
  NodeArguments selections;  // For part of a group: the indexes on each node that is selected in part.
  FoldedSet missing_nodes;
  FoldedSet missing_members;
  std::vector<ErrorRecord> errors;  // Why nodes that answered the open are missing.
};

// Returns the members of `parent` that are in `names`. Names that `parent` lacks are missing members.
Membership select_members(const Membership& parent, const NameSet& names);

class MembershipBuilder {
 public:
  // Adds the state of an OpenOperation. An error adds no members.
  Status add_records(std::string_view state);
  // Sets `table`, `nodes` and `missing_members`. Call it once.
  Result<Membership> build_membership(const Path& path, const Roster& roster);

  bool has_writable_member() const { return has_writable_member_; }
  bool has_job_size() const;
  // The count of matches that the `where` option rejected.
  uint64_t get_excluded_count() const { return excluded_count_; }

 private:
  struct NodeRuns {
    NodeId node = kNoNode;
    uint32_t begin = 0;  // Indexes into `runs_`.
    uint32_t end = 0;
  };

  void add_record(OpenRecord& record);
  Result<std::vector<NameRun>> find_missing_members(const Path& path, const NameTable& members) const;

  std::vector<NodeRuns> nodes_;
  std::vector<NameRun> runs_;
  std::vector<NameRun> excluded_;
  std::vector<NameRun> undecided_;
  std::map<uint32_t, std::map<std::string, uint32_t>> job_sizes_;  // By selector index, then by prefix.
  std::vector<SelectorScope> previous_scopes_;
  uint64_t excluded_count_ = 0;
  bool has_writable_member_ = false;
};

}  // namespace tgfs
