#include "protocol/overlay/rank_record.h"

#include <algorithm>

namespace tgfs {
namespace {

// `next` has one rank. The second rank of a run sets its stride.
bool extend_run(ClaimRun& run, const ClaimRun& next) {
  const uint64_t distance = next.rank_offset - run.rank_offset;
  if (run.member_count != next.member_count || run.is_repeated != next.is_repeated || distance == 0 ||
      distance > UINT32_MAX || run.get_member_indexes(run.rank_count).begin != next.first_index)
    return false;
  if (run.rank_count == 1) run.stride = static_cast<uint32_t>(distance);
  if (distance != uint64_t{run.rank_count} * run.stride) return false;
  ++run.rank_count;
  return true;
}

}  // namespace

void ClaimBuilder::add_claim(const QualifiedRank& rank) {
  if (ranks_.empty() || ranks_.back() < rank) return ranks_.push_back(rank);
  if (ranks_.back() == rank) return;
  if (const auto position = std::ranges::lower_bound(ranks_, rank); *position != rank)
    ranks_.insert(position, rank);
}

void ClaimBuilder::add_member(const QualifiedRank& rank, uint32_t index) {
  add_claim(rank);
  if (segments_.empty() || segments_.back().rank != rank ||
      segments_.back().first_index + segments_.back().member_count != index)
    segments_.push_back({rank, index});
  ++segments_.back().member_count;
}

std::vector<JobClaims> ClaimBuilder::build_claims(uint64_t base) const {
  std::vector<JobClaims> claims;
  const auto append_segment = [&](const Segment& segment, bool is_repeated) {
    if (claims.empty() || claims.back().job_name != segment.rank.job_name)
      claims.push_back({segment.rank.job_name});
    std::vector<ClaimRun>& runs = claims.back().runs;
    const ClaimRun run{.rank_offset = segment.rank.rank - base,
                       .first_index = segment.first_index,
                       .member_count = segment.member_count,
                       .is_repeated = is_repeated};
    if (runs.empty() || !extend_run(runs.back(), run)) runs.push_back(run);
  };
  std::vector<bool> has_member(ranks_.size());
  size_t index = 0;
  for (const Segment& segment : segments_) {
    if (index == ranks_.size() || ranks_[index] != segment.rank)
      index = std::ranges::lower_bound(ranks_, segment.rank) - ranks_.begin();
    append_segment(segment, /*is_repeated=*/has_member[index]);
    has_member[index++] = true;
  }
  for (index = 0; index < ranks_.size(); ++index) {
    if (!has_member[index]) append_segment({ranks_[index]}, /*is_repeated=*/false);
  }
  return claims;
}

ClaimBuilder renumber_members(std::span<const JobClaims> claims, uint64_t base,
                              std::span<const std::optional<uint32_t>> new_indexes) {
  ClaimBuilder builder;
  for (const auto& [job_name, runs] : claims) {
    for (const ClaimRun& run : runs) {
      for (uint32_t position = 0; position < run.rank_count; ++position) {
        const QualifiedRank rank{job_name, run.get_rank(base, position)};
        builder.add_claim(rank);
        for (const auto& index :
             new_indexes.subspan(run.get_member_indexes(position).begin, run.member_count)) {
          if (index) builder.add_member(rank, *index);
        }
      }
    }
  }
  return builder;
}

}  // namespace tgfs
