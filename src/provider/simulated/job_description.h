// A job of a workload as its file describes it (docs/workloads.md).
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/evidence/communication.h"
#include "base/sets/range_set.h"
#include "provider/simulated/workload.h"

namespace tgfs {

inline constexpr std::string_view kCopyPlaceholder = "{copy}";

enum class Placement : uint8_t { kBlock, kCyclic, kExplicit };

struct FieldRule {
  std::string name;
  int64_t base = 0;
  int64_t multiplier = 0;
  int64_t modulus = 1;  // Positive.

  // Returns `(rank * multiplier) % modulus`, which is never negative.
  int64_t compute_remainder(uint32_t rank) const;
};

struct StackRule {
  RangeSet ranks;
  std::string text;  // The frames, each followed by a newline.
  std::optional<std::vector<evidence::Operation>> operations;
  std::vector<std::string> endings;  // As `text`. Each thread continues with one of them.
  uint32_t period_ms = 0;            // The time after which it chooses again. 0 for never.
  std::vector<evidence::GroupCounter> group_counters;
};

// `count` threads of each rank or child. The `stacks` partition the ranks.
struct ThreadRule {
  uint32_t count = 1;
  std::vector<StackRule> stacks;
};

// `count` child processes of each rank.
struct ChildRule {
  uint32_t count = 1;
  std::vector<StackRule> stacks;  // Of the main thread.
  std::vector<ThreadRule> threads;
};

inline evidence::Communicator make_world_communicator(uint32_t rank_count) {
  return {"world", rank_count, rank_count == 1 ? "0" : fmt::format("0-{}", rank_count - 1)};
}

struct DelayRule {
  RangeSet ranks;
  uint32_t delay_ms = 0;
};

struct JobDescription {
  std::string name;
  uint32_t rank_count = 0;
  RangeSet nodes;           // Empty for all nodes.
  uint32_t copy_count = 0;  // 0 for a single job, whose name has no placeholder.
  Placement placement = Placement::kBlock;
  std::vector<RangeSet> ranks_by_node;  // For Placement::kExplicit.
  std::vector<StackRule> stacks;        // Of the main thread.
  std::vector<ThreadRule> threads;
  std::vector<ChildRule> children;
  std::vector<FieldRule> fields;
  std::vector<DelayRule> delays;
  bool is_name_reusable = false;  // Negates JobRanks::has_unique_name.
};

// `name` and `copy_count` are those of a JobDescription.
std::string format_job_name(const std::string& name, uint32_t copy_count, uint32_t copy_index);

// Returns the ranks that Placement::kBlock or kCyclic puts on the node at `position` of the job's nodes.
std::vector<uint32_t> place_ranks(Placement placement, uint32_t rank_count, uint32_t node_count,
                                  uint32_t position);

// Checks that stacks and placements partition the ranks and that fields fit. The counts are within the
// limits. `rack_size` is 0 without racks.
Result<Workload> build_workload(uint32_t node_count, std::span<const JobDescription> jobs,
                                uint32_t rack_size = 0);

}  // namespace tgfs
