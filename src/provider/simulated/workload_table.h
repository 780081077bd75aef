// The read-only form of a workload, and its construction from descriptions of jobs.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/evidence/communication.h"
#include "base/sets/range_set.h"
#include "provider/simulated/shared_array.h"
#include "provider/simulated/workload.h"

namespace tgfs {

inline constexpr std::string_view kRankPlaceholder = "{rank}";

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
  Placement placement = Placement::kBlock;
  std::vector<RangeSet> ranks_by_node;  // For Placement::kExplicit.
  std::vector<StackRule> stacks;
  std::vector<FieldRule> fields;
  std::vector<DelayRule> delays;
};

// The offsets are indexes into WorkloadTable::columns.
struct JobRow {
  std::string name;
  uint32_t rank_count = 0;
  Placement placement = Placement::kBlock;
  size_t stack_column_offset = 0;             // For each rank, an index into WorkloadTable::stacks.
  std::optional<size_t> delay_column_offset;  // For each rank, its delay in milliseconds.
  size_t placement_column_offset = 0;         // For kExplicit: node_count + 1 boundaries, then the ranks.
  std::vector<FieldRule> fields;
};

struct StackRow {
  size_t text_begin = 0;
  size_t text_end = 0;
  bool has_placeholder = false;
  uint32_t communication_size = 0;  // That text follows the stack's. 0 if the workload has none.
  uint32_t source_size = 0;         // Of the stack with source lines. 0 with a placeholder.
  size_t source_begin = 0;
};

struct WorkloadTable {
  uint32_t node_count = 0;
  std::vector<JobRow> jobs;
  SharedArray<uint32_t> columns;
  SharedArray<StackRow> stacks;
  SharedArray<char> text;
  SharedArray<char> source_text;  // Apart from `text`, so that a read of `stack` touches adjacent pages.

  // Returns the ranks of `job` on one node, in ascending order.
  std::vector<uint32_t> get_ranks(const JobRow& job, uint32_t node_index) const;
  uint32_t get_delay_ms(const JobRow& job, uint32_t rank) const;
  // Returns the initial stack of `rank`: a view into this table, unless it has a placeholder.
  Bytes get_stack(const JobRow& job, uint32_t rank) const;
  Bytes get_stack_source(const JobRow& job, uint32_t rank) const;
  // Returns the content of `communication` that belongs to that stack.
  Bytes get_communication(const JobRow& job, uint32_t rank) const;
};

// Checks that stacks and placements partition the ranks and that fields fit. The counts are within the
// limits.
Result<Workload> build_workload(uint32_t node_count, std::span<const JobDescription> jobs);

}  // namespace tgfs
