// What a node reports about the ranks through which a path leads.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/common/qualified_rank.h"
#include "base/selectors/pruned_names.h"
#include "base/sets/name_run.h"
#include "base/sets/range_set.h"

namespace tgfs {

// Equidistant ranks that a node has, each with `member_count` consecutive members.
struct ClaimRun {
  // The first rank minus a base, modulo 2^64. The base of an open is the number of the node's first member,
  // so the nodes of a regular placement have equal runs.
  uint64_t rank_offset = 0;
  uint32_t stride = 1;
  uint32_t rank_count = 1;
  uint32_t first_index = 0;  // Among the node's members.
  uint32_t member_count = 0;
  bool is_repeated = false;  // An earlier run of the node has these ranks too.

  uint32_t get_rank(uint64_t base, uint32_t index) const {
    return static_cast<uint32_t>(base + rank_offset + uint64_t{index} * stride);
  }
  Range get_member_indexes(uint32_t index) const {
    const uint64_t begin = first_index + uint64_t{index} * member_count;
    return {begin, begin + member_count};
  }

  TGFS_FIELDS(rank_offset, stride, rank_count, first_index, member_count, is_repeated)
};

// A node claims each rank of a merged path for which it has a process or several, with or without a member.
struct JobClaims {
  std::string job_name;
  std::vector<ClaimRun> runs;

  TGFS_FIELDS(job_name, runs)
};

// Returns the base of the ClaimRun values of an open whose node has `members`.
inline uint64_t get_claim_base(std::span<const NameRun> members) {
  return members.empty() ? 0 : members.front().first;
}

class ClaimBuilder {
 public:
  void add_claim(const QualifiedRank& rank);
  // Also claims `rank`. The calls for one job have ascending values of `index`.
  void add_member(const QualifiedRank& rank, uint32_t index);
  bool empty() const { return ranks_.empty(); }
  std::vector<JobClaims> build_claims(uint64_t base) const;

 private:
  struct Segment {
    QualifiedRank rank;
    uint32_t first_index = 0;
    uint32_t member_count = 0;
  };

  std::vector<QualifiedRank> ranks_;  // Sorted and distinct. A walk finds them in nearly that order.
  std::vector<Segment> segments_;
};

// Keeps all of `claims`. `new_indexes` has the new index of each member that remains.
ClaimBuilder renumber_members(std::span<const JobClaims> claims, uint64_t base,
                              std::span<const std::optional<uint32_t>> new_indexes);

// See AbsentRank.
struct RankAbsence {
  std::optional<QualifiedRank> rank;
  std::string name;  // Of the member that the rank would give.
  Error cause;

  TGFS_FIELDS(rank, name, cause)
};

// The ranks that a selector in a job's directory implies.
struct JobExtent {
  uint32_t scope_index = 0;  // In OpenRecord::scopes.
  uint32_t job_size = 0;     // Without `is_size_known`, one more than the node's highest rank.
  bool is_size_known = false;
  PrunedNames pruned_ranks;
  // These two are from JobRanks, and are set only without `is_size_known`.
  std::string job_name;
  uint64_t run_id = 0;

  bool operator==(const JobExtent&) const = default;
  TGFS_FIELDS(scope_index, job_size, is_size_known, pruned_ranks, job_name, run_id)
};

struct RankRecord {
  std::vector<JobClaims> claims;
  std::vector<RankAbsence> absences;
  std::string resolved_job_name;  // JobRanks::name of the one job that the path leads to, or empty.
  bool is_contestable = false;    // A member belongs to a rank that another node may claim too.
  std::vector<JobExtent> extents;
  // These two are the node's part of a JobSurvey. Indexes, unlike names, let the records of many nodes be
  // equal.
  std::vector<std::string> job_names;
  std::optional<RangeSet> stopped_indexes;

  TGFS_FIELDS(claims, absences, resolved_job_name, is_contestable, extents, job_names, stopped_indexes)
};

}  // namespace tgfs
