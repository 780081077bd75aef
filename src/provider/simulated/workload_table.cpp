#include "provider/simulated/workload_table.h"

#include <algorithm>
#include <utility>

#include "base/common/lines.h"
#include "base/sets/abbreviation.h"
#include "base/sets/name_set.h"
#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

constexpr std::string_view kNodeNamePrefix = "sim";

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

// Formats `ranks` for an error message.
std::string abbreviate_ranks(const RangeSet& ranks) {
  return fmt::format("{} {}", ranks.size() == 1 ? "rank" : "ranks",
                     abbreviate_counted_ranks(format_range_list(ranks), ranks.size()));
}

// Checks that the ranks of the items of the list `key` are disjoint and below `rank_count`. Returns the ranks
// that no item has.
template <typename Item, typename Projection>
Result<RangeSet> find_uncovered_ranks(std::string_view key, const std::vector<Item>& items,
                                      Projection get_ranks, uint32_t rank_count) {
  const RangeSet all_ranks = RangeSet::from_range(0, rank_count);
  std::vector<uint8_t> counts(rank_count);
  RangeSet repeated;
  for (size_t index = 0; index < items.size(); ++index) {
    const RangeSet& ranks = std::invoke(get_ranks, items[index]);
    if (!all_ranks.includes(ranks)) {
      return make_error(EINVAL, "{}[{}] has {}, but rank_count is {}", key, index,
                        abbreviate_ranks(ranks - all_ranks), rank_count);
    }
    ranks.for_each([&](uint64_t rank) {
      if (counts[rank]++ > 0) repeated.insert(rank);
    });
    if (!repeated.empty()) {
      return make_error(EINVAL, "{}[{}] overlaps an earlier item in {}", key, index,
                        abbreviate_ranks(repeated));
    }
  }
  RangeSet uncovered;
  for (uint32_t rank = 0; rank < rank_count; ++rank) {
    if (counts[rank] == 0) uncovered.insert(rank);
  }
  return uncovered;
}

template <typename Item, typename Projection>
Status check_partition(std::string_view key, const std::vector<Item>& items, Projection get_ranks,
                       uint32_t rank_count) {
  const Result<RangeSet> uncovered = find_uncovered_ranks(key, items, get_ranks, rank_count);
  if (!uncovered) return forward_error(uncovered);
  if (uncovered->empty()) return {};
  return make_error(EINVAL, "{} has a gap: no item has {}", key, abbreviate_ranks(*uncovered));
}

Status check_field(const FieldRule& field, uint32_t rank_count) {
  if (field.base <= INT64_MAX - (field.modulus - 1)) return {};
  for (uint32_t rank = 0; rank < rank_count; ++rank) {
    if (field.base > INT64_MAX - field.compute_remainder(rank)) {
      return make_error(EINVAL, "fields.{} does not fit a signed 64-bit integer at rank {}", field.name,
                        rank);
    }
  }
  return {};
}

Status check_job(const JobDescription& job) {
  Status status = check_partition("stacks", job.stacks, &StackRule::ranks, job.rank_count);
  if (status && job.placement == Placement::kExplicit) {
    status = check_partition("placement", job.ranks_by_node, std::identity(), job.rank_count);
  }
  for (const FieldRule& field : job.fields) {
    if (status) status = check_field(field, job.rank_count);
  }
  if (!status || job.delays.empty()) return status;
  return find_uncovered_ranks("delays", job.delays, &DelayRule::ranks, job.rank_count)
      .map([](const RangeSet&) {});
}

class TableBuilder {
 public:
  void add_job(const JobDescription& job) {
    JobRow row{
        .name = job.name, .rank_count = job.rank_count, .placement = job.placement, .fields = job.fields};
    row.stack_column_offset = add_stacks(job);
    if (!job.delays.empty()) row.delay_column_offset = add_delays(job);
    if (job.placement == Placement::kExplicit) row.placement_column_offset = add_placement(job);
    jobs_.push_back(std::move(row));
  }

  WorkloadTable build_table(uint32_t node_count) const {
    return {node_count,
            jobs_,
            SharedArray<uint32_t>(columns_),
            SharedArray<StackRow>(stacks_),
            SharedArray<char>(text_),
            SharedArray<char>(source_text_)};
  }

 private:
  // Each of these appends a column and returns its offset.
  size_t add_column(size_t size) {
    columns_.resize(columns_.size() + size);
    return columns_.size() - size;
  }

  size_t add_stacks(const JobDescription& job) {
    const size_t offset = add_column(job.rank_count);
    for (const StackRule& stack : job.stacks) {
      stack.ranks.for_each([&](uint64_t rank) { columns_[offset + rank] = stacks_.size(); });
      const bool has_placeholder = stack.text.find(kRankPlaceholder) != std::string::npos;
      const std::string source = has_placeholder ? "" : add_source_lines(stack.text, job.name);
      stacks_.push_back({.text_begin = text_.size(),
                         .text_end = text_.size() + stack.text.size(),
                         .has_placeholder = has_placeholder,
                         .source_size = static_cast<uint32_t>(source.size()),
                         .source_begin = source_text_.size()});
      source_text_ += source;
      text_ += stack.text;
      if (!stack.operations) continue;
      evidence::Communication communication{
          .library = "simulated", .world_size = job.rank_count, .operations = *stack.operations};
      std::ranges::sort(communication.operations);
      text_ += format_communication(communication);
      stacks_.back().communication_size = text_.size() - stacks_.back().text_end;
    }
    return offset;
  }

  size_t add_delays(const JobDescription& job) {
    const size_t offset = add_column(job.rank_count);
    for (const DelayRule& delay : job.delays) {
      delay.ranks.for_each([&](uint64_t rank) { columns_[offset + rank] = delay.delay_ms; });
    }
    return offset;
  }

  size_t add_placement(const JobDescription& job) {
    const size_t offset = add_column(1);
    for (const RangeSet& ranks : job.ranks_by_node) columns_.push_back(columns_.back() + ranks.size());
    for (const RangeSet& ranks : job.ranks_by_node)
      ranks.for_each([&](uint64_t rank) { columns_.push_back(rank); });
    return offset;
  }

  std::vector<JobRow> jobs_;
  std::vector<uint32_t> columns_;
  std::vector<StackRow> stacks_;
  std::string text_;
  std::string source_text_;
};

}  // namespace

int64_t FieldRule::compute_remainder(uint32_t rank) const {
  const auto remainder = static_cast<int64_t>(static_cast<__int128>(multiplier) * rank % modulus);
  return remainder < 0 ? remainder + modulus : remainder;
}

std::vector<uint32_t> WorkloadTable::get_ranks(const JobRow& job, uint32_t node_index) const {
  if (job.placement == Placement::kExplicit) {
    const size_t boundary_offset = job.placement_column_offset + node_index;
    const size_t ranks_offset = job.placement_column_offset + node_count + 1;
    const auto ranks = columns.get_span(ranks_offset + columns[boundary_offset],
                                        ranks_offset + columns[boundary_offset + 1]);
    return {ranks.begin(), ranks.end()};
  }
  const bool is_cyclic = job.placement == Placement::kCyclic;
  const uint32_t block_size = (job.rank_count + node_count - 1) / node_count;
  std::vector<uint32_t> ranks;
  ranks.reserve(block_size);
  for (uint32_t index = 0; index < block_size; ++index) {
    const uint32_t rank = is_cyclic ? index * node_count + node_index : node_index * block_size + index;
    if (rank < job.rank_count) ranks.push_back(rank);
  }
  return ranks;
}

uint32_t WorkloadTable::get_delay_ms(const JobRow& job, uint32_t rank) const {
  return job.delay_column_offset ? columns[*job.delay_column_offset + rank] : 0;
}

Bytes WorkloadTable::get_stack(const JobRow& job, uint32_t rank) const {
  const StackRow& stack = stacks[columns[job.stack_column_offset + rank]];
  const std::span<const char> bytes = text.get_span(stack.text_begin, stack.text_end);
  const std::string_view frames(bytes.data(), bytes.size());
  if (!stack.has_placeholder) return {frames, nullptr};
  return make_bytes(expand_placeholder(frames, kRankPlaceholder, std::to_string(rank)));
}

Bytes WorkloadTable::get_stack_source(const JobRow& job, uint32_t rank) const {
  const StackRow& stack = stacks[columns[job.stack_column_offset + rank]];
  if (stack.has_placeholder) return make_bytes(add_source_lines(get_stack(job, rank).view, job.name));
  const std::span<const char> bytes =
      source_text.get_span(stack.source_begin, stack.source_begin + stack.source_size);
  return {{bytes.data(), bytes.size()}, nullptr};
}

Bytes WorkloadTable::get_communication(const JobRow& job, uint32_t rank) const {
  const StackRow& stack = stacks[columns[job.stack_column_offset + rank]];
  if (stack.communication_size == 0)
    return make_bytes(
        evidence::format_communication({.unknown_reason = "the workload has no operations for this stack"}));
  const std::span<const char> bytes =
      text.get_span(stack.text_end, stack.text_end + stack.communication_size);
  return {{bytes.data(), bytes.size()}, nullptr};
}

Result<Workload> build_workload(uint32_t node_count, std::span<const JobDescription> jobs) {
  TableBuilder builder;
  uint32_t rank_count = 0;
  for (const JobDescription& job : jobs) {
    if (const Status status = check_job(job); !status) {
      return make_error(EINVAL, "job {:?}: {}", job.name, status.error().message);
    }
    builder.add_job(job);
    rank_count += job.rank_count;
  }
  return Workload{node_count, node_count, rank_count,
                  std::make_shared<const WorkloadTable>(builder.build_table(node_count))};
}

std::string get_simulated_node_name(uint32_t node_index) {
  return fmt::format("{}{}", kNodeNamePrefix, node_index);
}

std::optional<uint32_t> parse_simulated_node_name(std::string_view name) {
  if (!name.starts_with(kNodeNamePrefix)) return std::nullopt;
  return parse_numeric_name(name.substr(kNodeNamePrefix.size()));
}

}  // namespace tgfs
