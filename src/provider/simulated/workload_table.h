// The read-only form of a workload.
#pragma once

#include <array>
#include <memory>

#include "base/common/bytes.h"
#include "provider/simulated/job_description.h"

namespace tgfs {

// A text of a stack. In the forms with a header, the frames follow kMainThreadHeader and are indented.
enum class StackForm : uint8_t { kPlain, kSource, kWithHeader, kSourceWithHeader };
inline constexpr size_t kStackFormCount = 4;
inline constexpr std::string_view kMainThreadHeader = "thread 0\n";

struct TextRange {
  uint64_t begin = 0;
  uint32_t size = 0;
};

// The threads of one ThreadRule, or a main thread.
struct ThreadRow {
  uint32_t count = 1;
  uint32_t first_stack = 0;  // An index into StackTable::rows.
  // For each rank, another such index, which replaces `first_stack`.
  std::optional<size_t> stack_column_offset;
  // If the stacks never differ, the part of `thread_stacks` for all of these threads. Otherwise the size is
  // 0.
  TextRange constant_text;
};

// The main thread comes first.
using ProcessRow = std::vector<ThreadRow>;

// The offsets are indexes into StackTable::columns.
struct JobRow {
  std::string name;
  uint32_t rank_count = 0;
  RangeSet nodes;
  uint32_t copy_count = 0;
  Placement placement = Placement::kBlock;
  ProcessRow threads;
  std::vector<ProcessRow> children;           // One for each child of a rank.
  std::optional<size_t> delay_column_offset;  // For each rank, its delay in milliseconds.
  size_t placement_column_offset =
      0;  // For kExplicit: a boundary for each node and one more, then the ranks.
  std::vector<FieldRule> fields;
  bool is_name_reusable = false;
};

// A StackRule has one row for each of its endings.
struct StackRow {
  // A form that is not stored has the size 0, and is derived from kPlain at each read.
  std::array<TextRange, kStackFormCount> texts;
  TextRange communication;  // Empty if the workload has none.
  uint32_t ending_count = 1;
  uint32_t period_ms = 0;
  bool has_placeholder = false;
};

// One of a job's copies on one node.
struct JobLocation {
  const JobRow* job = nullptr;
  std::string name;
  uint32_t node_index = 0;
  uint32_t position = 0;  // Of the node, among those of the copy.
};

// What decides the stack of one thread.
struct ThreadState {
  uint32_t rank = 0;           // After `k` steps, the process's rank plus `k`.
  uint32_t process_index = 0;  // 0 for the rank, and from 1 for its children.
  uint32_t thread_index = 0;
  uint64_t time_ms = 0;
};

// Views of the arrays of a WorkloadTable. Each job of a node has a copy, so that a read follows no pointers
// through the pages of the table.
struct StackTable {
  const uint32_t* columns = nullptr;
  const StackRow* rows = nullptr;
  // By form, so that a read of one file touches adjacent pages. That of kPlain also has `communication`.
  std::array<const char*, kStackFormCount> texts{};

  // Returns the row of the first ending.
  const StackRow& get_row(const ThreadRow& threads, uint32_t rank) const {
    return rows[threads.stack_column_offset ? columns[*threads.stack_column_offset + rank]
                                            : threads.first_stack];
  }
  std::string_view get_text(StackForm form, TextRange range) const {
    return {texts[static_cast<size_t>(form)] + range.begin, range.size};
  }
  // `row` is from get_row. Returns a view into the table if that stores the text.
  Bytes get_stack(const StackRow& row, StackForm form, const JobLocation& location,
                  const ThreadState& thread) const;
  Bytes get_communication(const StackRow& row) const;
};

struct WorkloadTable {
  uint32_t node_count = 0;
  uint32_t rack_size = 0;  // 0 without racks.
  std::vector<JobRow> jobs;
  StackTable stacks;
  std::vector<std::shared_ptr<const void>> mappings;  // They own the arrays of `stacks`.

  std::vector<JobLocation> find_jobs(uint32_t node_index) const;
  // Returns the ranks at `location`, in ascending order.
  std::vector<uint32_t> get_ranks(const JobLocation& location) const;
  uint32_t get_delay_ms(const JobRow& job, uint32_t rank) const;
};

// Appends `stack`, which has a form with a header, as that of the thread `thread_index`.
void append_thread(std::string& text, std::string_view stack, uint32_t thread_index);
// Converts the frames of kPlain to `form`.
std::string format_stack(std::string_view frames, StackForm form, std::string_view job_name);
bool has_placeholder(std::string_view frames);

}  // namespace tgfs
