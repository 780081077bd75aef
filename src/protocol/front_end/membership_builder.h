// Builds a group's membership from the nodes' answers to an open.
#pragma once

#include <map>
#include <string>
#include <vector>

#include <set>
#include "base/selectors/path.h"
#include "protocol/front_end/job_history.h"
#include "protocol/front_end/membership.h"
#include "protocol/overlay/open_state.h"
#include "protocol/overlay/roster.h"

namespace tgfs {

// The nodes that an open has asked.
struct OpenTargets {
  uint64_t count = 0;
  RangeSet missing_nodes;  // They gave no record.
  Undecided undecided;     // Names `missing_nodes`.
};

class MembershipBuilder {
 public:
  // `build_membership` applies and updates `history`.
  explicit MembershipBuilder(JobHistory& history) : history_(history) {}

  // Adds the state of an OpenOperation. An error adds no members.
  Status add_records(std::string_view state);
  // Call it once.
  Result<Membership> build_membership(const Path& path, const Roster& roster, OpenTargets targets);

  WriteAccess get_write_access() const { return write_access_; }
  // See OpenRecord::is_exclusive.
  bool is_exclusive() const { return is_exclusive_; }
  uint64_t count_storage_bytes() const {
    return (runs_.size() + excluded_.size() + claimed_ranks_.size()) * sizeof(NameRun);
  }
  bool has_excluded_match() const { return !excluded_.empty(); }
  // Appends the nodes that have failed, but have sent a record for their claims. Its cause has no names.
  void append_node_failures(std::vector<Failure>& failures) const;

 private:
  // Consecutive nodes that have equally many members.
  struct NodeRuns {
    NodeId node = kNoNode;
    uint32_t node_count = 1;
    uint64_t members_per_node = 0;
    uint32_t begin = 0;  // Indexes into `runs_`.
    uint32_t end = 0;
    // The runs are those of the first node. The first run of each further node starts this much later.
    uint64_t number_step = 0;
    std::optional<RangeSet> stopped_indexes;  // On each node.
  };

  struct AffectedNames {
    std::vector<NameRun> names;
    RangeSet nodes;
  };
  using Causes = std::map<Error, AffectedNames>;

  static void add_cause(Causes& causes, const OpenSpan& span, Absence absence);
  void add_members(const OpenSpan& span, std::span<const NameRun> members,
                   const std::optional<RangeSet>& stopped_indexes);
  void add_record(const OpenSpan& span, const OpenRecord& record);
  Result<Membership> build_table(const Roster& roster);
  JobSurvey build_survey(const MemberTable& table) const;
  // Nodes can resolve one name to different jobs. Returns ENOTUNIQ if it is an alias of each.
  Status remove_other_jobs(const Path& path, Membership& membership);
  // Moves each rank that several processes claim from `membership` to `undecided_`.
  void remove_ambiguous_ranks(Membership& membership, const Roster& roster);
  // As `remove_ambiguous_ranks`, for members below a rank that its other claimant may lack.
  void remove_members_of_ambiguous_ranks(const Path& path, Membership& membership);
  // Returns the job name and the rank of the match `name`, if it is below a rank.
  std::optional<std::pair<std::string, uint32_t>> identify_rank(const Path& path,
                                                                std::string_view name) const;
  void record_ambiguous_ranks(const Path& path, const Membership& membership, const RangeSet& missing_nodes);
  // Moves each rank whose other claimant was on one of `missing_nodes` from `membership` to `undecided_`.
  void remove_ranks_claimed_by(const RangeSet& missing_nodes, const Path& path, Membership& membership);
  // As `remove_ambiguous_ranks`, for the members in `implied_ranks_`.
  void remove_ambiguous_implied_ranks(const Roster& roster, const RangeSet& missing_nodes,
                                      Membership& membership);
  void apply_earlier_job_sizes(bool has_missing_nodes);
  Result<std::vector<NameRun>> find_missing_members(const Path& path, const NameTable& members) const;
  void explain_missing_members(const Path& path, const std::vector<NameRun>& missing, const Roster& roster,
                               Undecided& undecided) const;
  std::vector<Share> compute_shares(const Path& path, const Membership& membership, uint64_t target_count,
                                    const Roster& roster) const;
  std::vector<NameRun> list_undecided_names() const;
  bool has_scope(bool (*predicate)(const SelectorScope&)) const;

  JobHistory& history_;
  std::vector<NodeRuns> nodes_;
  std::vector<NameRun> runs_;
  std::vector<NameRun> excluded_;
  std::vector<NodeId> excluded_nodes_;  // One for each element of `excluded_`.
  std::vector<NameRun> claimed_ranks_;  // See OpenRecord.
  std::vector<NodeId> claiming_nodes_;  // One for each element of `claimed_ranks_`.
  std::map<NodeId, std::map<std::string, QualifiedRank>> implied_ranks_;  // See OpenRecord.
  std::set<std::pair<NodeId, QualifiedRank>> visited_ranks_;
  Causes node_failures_;
  Causes undecided_;
  Causes absent_ranks_;
  Causes unidentified_ranks_;
  std::map<uint32_t, std::map<std::string, SelectorScope>> scopes_;  // By selector index, then by prefix.
  std::vector<SelectorScope> previous_scopes_;
  std::set<std::string> job_names_;
  std::map<std::string, RangeSet> nodes_by_resolved_job_;
  std::map<std::string, std::set<uint64_t>> run_ids_by_job_;
  uint32_t rank_depth_ = 0;
  WriteAccess write_access_ = WriteAccess::kNone;
  bool is_exclusive_ = true;
};

}  // namespace tgfs
