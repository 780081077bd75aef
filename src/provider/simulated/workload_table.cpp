#include "provider/simulated/workload_table.h"

#include <algorithm>
#include <utility>

#include "base/common/lines.h"
#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

constexpr std::string_view kNodeNamePrefix = "sim";
constexpr std::string_view kRankPlaceholder = "{rank}";
constexpr std::string_view kNodePlaceholder = "{node}";

// A frame's line number depends only on its function and its callee, as that of a call site does.
std::string add_source_lines(std::string_view frames, std::string_view job_name) {
  std::string text;
  while (!frames.empty()) {
    const std::string_view frame = take_line(frames);
    const size_t line_number = 3 * frame.size() + frames.substr(0, frames.find('\n')).size() + 1;
    text.append(frame)
        .append(" at ")
        .append(job_name)
        .append(".cpp:")
        .append(std::to_string(line_number))
        .push_back('\n');
  }
  return text;
}

// SplitMix64's finalizer of a sum of the state's fields.
uint32_t choose_ending(const StackRow& row, const ThreadState& thread) {
  if (row.ending_count == 1) return 0;
  const uint64_t period_index = row.period_ms == 0 ? 0 : thread.time_ms / row.period_ms;
  uint64_t value = (uint64_t{thread.rank} << 32) + (uint64_t{thread.process_index} << 16) +
                   thread.thread_index + period_index * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return static_cast<uint32_t>((value ^ (value >> 31)) % row.ending_count);
}

[[gnu::noinline]] Bytes derive_stack(std::string_view frames, StackForm form, const JobLocation& location,
                                     uint32_t rank) {
  const std::string expanded_frames =
      expand_placeholder(expand_placeholder(frames, kRankPlaceholder, std::to_string(rank)), kNodePlaceholder,
                         get_simulated_node_name(location.node_index));
  return make_bytes(format_stack(expanded_frames, form, location.job->name));
}

}  // namespace

int64_t FieldRule::compute_remainder(uint32_t rank) const {
  const auto remainder = static_cast<int64_t>(static_cast<__int128>(multiplier) * rank % modulus);
  return remainder < 0 ? remainder + modulus : remainder;
}

std::string format_job_name(const std::string& name, uint32_t copy_count, uint32_t copy_index) {
  return copy_count == 0 ? name : expand_placeholder(name, kCopyPlaceholder, std::to_string(copy_index));
}

std::vector<uint32_t> place_ranks(Placement placement, uint32_t rank_count, uint32_t node_count,
                                  uint32_t position) {
  const uint32_t block_size = (rank_count + node_count - 1) / node_count;
  std::vector<uint32_t> ranks;
  ranks.reserve(block_size);
  for (uint32_t index = 0; index < block_size; ++index) {
    const uint32_t rank =
        placement == Placement::kCyclic ? index * node_count + position : position * block_size + index;
    if (rank < rank_count) ranks.push_back(rank);
  }
  return ranks;
}

bool has_placeholder(std::string_view frames) {
  return frames.find(kRankPlaceholder) != std::string_view::npos ||
         frames.find(kNodePlaceholder) != std::string_view::npos;
}

std::string format_stack(std::string_view frames, StackForm form, std::string_view job_name) {
  if (form == StackForm::kPlain) return std::string(frames);
  if (form == StackForm::kSource) return add_source_lines(frames, job_name);
  if (form == StackForm::kSourceWithHeader)
    return format_stack(add_source_lines(frames, job_name), StackForm::kWithHeader, job_name);
  std::string text(kMainThreadHeader);
  text.reserve(text.size() + frames.size() + frames.size() / 4);
  while (!frames.empty()) text.append("  ").append(take_line(frames)).push_back('\n');
  return text;
}

// Each copy has the nodes of the previous one, shifted by their extent.
std::vector<JobLocation> WorkloadTable::find_jobs(uint32_t node_index) const {
  std::vector<JobLocation> locations;
  for (const JobRow& job : jobs) {
    const uint64_t stride = job.nodes.get_ranges().back().end - job.nodes.front();
    for (uint32_t copy = 0; copy < std::max(job.copy_count, 1U); ++copy) {
      const uint64_t node = (node_index + node_count - copy * stride % node_count) % node_count;
      if (!job.nodes.contains(node)) continue;
      locations.push_back({&job, format_job_name(job.name, job.copy_count, copy), node_index,
                           static_cast<uint32_t>((job.nodes & RangeSet::from_range(0, node)).size())});
    }
  }
  return locations;
}

std::vector<uint32_t> WorkloadTable::get_ranks(const JobLocation& location) const {
  const JobRow& job = *location.job;
  const auto job_node_count = static_cast<uint32_t>(job.nodes.size());
  if (job.placement != Placement::kExplicit)
    return place_ranks(job.placement, job.rank_count, job_node_count, location.position);
  const size_t boundary_offset = job.placement_column_offset + location.position;
  const size_t ranks_offset = job.placement_column_offset + job_node_count + 1;
  const uint32_t* const ranks = stacks.columns + ranks_offset;
  return {ranks + stacks.columns[boundary_offset], ranks + stacks.columns[boundary_offset + 1]};
}

uint32_t WorkloadTable::get_delay_ms(const JobRow& job, uint32_t rank) const {
  return job.delay_column_offset ? stacks.columns[*job.delay_column_offset + rank] : 0;
}

Bytes StackTable::get_stack(const StackRow& row, StackForm form, const JobLocation& location,
                            const ThreadState& thread) const {
  const StackRow& stack = (&row)[choose_ending(row, thread)];
  const TextRange range = stack.texts[static_cast<size_t>(form)];
  if (!stack.has_placeholder && (range.size != 0 || form == StackForm::kPlain))
    return {get_text(form, range), nullptr};
  return derive_stack(get_text(StackForm::kPlain, stack.texts.front()), form, location, thread.rank);
}

Bytes StackTable::get_communication(const StackRow& row) const {
  if (row.communication.size != 0) return {get_text(StackForm::kPlain, row.communication), nullptr};
  return make_bytes(
      evidence::format_communication({.unknown_reason = "the workload has no operations for this stack"}));
}

void append_thread(std::string& text, std::string_view stack, uint32_t thread_index) {
  const fmt::format_int number(thread_index);
  text.append(kMainThreadHeader.substr(0, kMainThreadHeader.size() - 2))
      .append(number.data(), number.size())
      .append(stack.substr(kMainThreadHeader.size() - 1));
}

std::string get_simulated_node_name(uint32_t node_index) {
  return fmt::format("{}{}", kNodeNamePrefix, node_index);
}

std::optional<uint32_t> parse_simulated_node_name(std::string_view name) {
  if (!name.starts_with(kNodeNamePrefix)) return std::nullopt;
  return parse_numeric_name(name.substr(kNodeNamePrefix.size()));
}

}  // namespace tgfs
