// Builds a group's membership from the nodes' answers to an open.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/selectors/path.h"
#include "protocol/front_end/rank_claims.h"

namespace tgfs {

// The nodes that an open has asked.
struct OpenTargets {
  uint64_t count = 0;
  RangeSet answering_nodes;
  Undecided undecided;     // Names the others.
  bool is_pruned = false;  // `count` includes nodes that were not asked, because they have no selected rank.
};

// After `finish_records`, a copy shares all that grows with the nodes of a healthy job.
class MembershipBuilder {
 public:
  // Adds the state of an OpenOperation. An error adds no members.
  Status add_records(std::string_view state);
  // Builds the table. Follows the last state, and precedes the calls from `build_membership` on.
  Status finish_records(const Roster& roster);

  // Returns those of `ranks` for which the records so far have no sole claim in the job whose listed name is
  // `job_name`.
  RangeSet find_absent_ranks(const std::string& job_name, RangeSet ranks, const JobHistory& history) const;
  uint64_t count_storage_bytes() const;

  // Call it once. Applies and updates `history`. Two members can have one name; see `qualify_duplicates`.
  Result<Membership> build_membership(const Path& path, const Roster& roster, JobHistory& history,
                                      OpenTargets targets);
  WriteAccess get_write_access() const { return write_access_; }
  // See OpenRecord::is_exclusive.
  bool is_exclusive() const { return is_exclusive_; }
  // Returns the nodes that have members.
  const RangeSet& get_nodes() const { return matches_->nodes; }
  bool has_excluded_match() const { return matches_->excluded_names.has_value(); }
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
  // Returns the indexes of the members whose nodes resolve the path's job name to another job than the one
  // with that name, or ENOTUNIQ if it is an alias of each.
  Result<RangeSet> find_other_jobs(const Path& path, const Membership& membership);
  void classify_absences();
  void apply_earlier_job_sizes(JobHistory& history, bool has_missing_nodes);
  Result<std::vector<NameRun>> find_missing_members(const Path& path, const NameTable& members) const;
  void explain_missing_members(const Path& path, const std::vector<NameRun>& missing, const Roster& roster,
                               Undecided& undecided) const;
  std::vector<Share> compute_shares(const Path& path, const Membership& membership, uint64_t target_count,
                                    const Roster& roster) const;
  std::vector<NameRun> list_undecided_names() const;
  bool has_scope(bool (*predicate)(const JobExtent&)) const;

  std::vector<NodeRuns> nodes_;  // These three become `matches_`.
  std::vector<NameRun> runs_;
  std::shared_ptr<const Membership> matches_;  // Its table, nodes and survey, before any rank is removed.
  std::vector<NameRun> excluded_;
  std::shared_ptr<RankClaims> claims_ = std::make_shared<RankClaims>();
  std::vector<std::pair<OpenSpan, RankAbsence>> absences_;
  Causes node_failures_;
  Causes undecided_;
  Causes absent_ranks_;
  Causes unidentified_ranks_;
  // By selector index, then by prefix. The size is 0 if the directory is not a job.
  std::map<uint32_t, std::map<std::string, JobExtent>> scopes_;
  std::vector<SelectorScope> previous_scopes_;
  std::vector<JobExtent> previous_extents_;
  std::set<std::string> job_names_;
  std::map<std::string, RangeSet> nodes_by_resolved_job_;
  std::map<std::string, std::set<uint64_t>> run_ids_by_job_;
  WriteAccess write_access_ = WriteAccess::kNone;
  bool is_exclusive_ = true;
  bool is_contestable_ = false;
};

// Renames each member whose name occurs more than once to `NODE/NAME`.
void qualify_duplicates(MemberTable& table, const Roster& roster);

}  // namespace tgfs
