// Checks the descriptions of jobs, and builds the workload's table from them.
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <new>

#include "base/sets/abbreviation.h"
#include "base/sets/name_set.h"
#include "provider/simulated/workload_table.h"

namespace tgfs {
namespace {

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

Status check_threads(const std::string& prefix, const std::vector<StackRule>& main_stacks,
                     const std::vector<ThreadRule>& threads, uint32_t rank_count) {
  Status status = check_partition(prefix + "stacks", main_stacks, &StackRule::ranks, rank_count);
  for (size_t index = 0; status && index < threads.size(); ++index) {
    status = check_partition(fmt::format("{}threads[{}].stacks", prefix, index), threads[index].stacks,
                             &StackRule::ranks, rank_count);
  }
  return status;
}

Status check_job(const JobDescription& job) {
  Status status = check_threads("", job.stacks, job.threads, job.rank_count);
  for (size_t index = 0; status && index < job.children.size(); ++index) {
    const ChildRule& child = job.children[index];
    status = check_threads(fmt::format("children[{}].", index), child.stacks, child.threads, job.rank_count);
  }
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

// Copies `values` to a read-only shared mapping of `table`. fork(2) does not copy the page tables of such a
// mapping, so neither the time of a fork nor the child's memory depends on the array's size.
template <typename Array>
const typename Array::value_type* share_array(const Array& values, WorkloadTable& table) {
  const auto bytes = std::as_bytes(std::span(values));
  if (bytes.empty()) return nullptr;
  void* address = mmap(nullptr, bytes.size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  table.mappings.emplace_back(address, [size = bytes.size()](void* mapping) { munmap(mapping, size); });
  std::memcpy(address, bytes.data(), bytes.size());
  mprotect(address, bytes.size(), PROT_READ);
  return static_cast<const typename Array::value_type*>(address);
}

class TableBuilder {
 public:
  void add_job(const JobDescription& job, uint32_t node_count) {
    JobRow row{.name = job.name,
               .rank_count = job.rank_count,
               .nodes = job.nodes.empty() ? RangeSet::from_range(0, node_count) : job.nodes,
               .copy_count = job.copy_count,
               .placement = job.placement,
               .threads = add_process(job, job.stacks, job.threads),
               .fields = job.fields,
               .is_name_reusable = job.is_name_reusable};
    for (const ChildRule& child : job.children)
      row.children.insert(row.children.end(), child.count, add_process(job, child.stacks, child.threads));
    if (!job.delays.empty()) row.delay_column_offset = add_delays(job);
    if (job.placement == Placement::kExplicit) row.placement_column_offset = add_placement(job);
    jobs_.push_back(std::move(row));
  }

  WorkloadTable build_table(uint32_t node_count, uint32_t rack_size) const {
    WorkloadTable table{node_count, rack_size, jobs_};
    table.stacks = {share_array(columns_, table), share_array(stacks_, table)};
    for (size_t form = 0; form < kStackFormCount; ++form)
      table.stacks.texts[form] = share_array(texts_[form], table);
    return table;
  }

 private:
  ProcessRow add_process(const JobDescription& job, const std::vector<StackRule>& main_stacks,
                         const std::vector<ThreadRule>& threads) {
    ProcessRow row{add_threads(job, 1, main_stacks)};
    uint32_t thread_index = 1;
    for (const ThreadRule& rule : threads) {
      add_constant_text(row.emplace_back(add_threads(job, rule.count, rule.stacks)), thread_index);
      thread_index += rule.count;
    }
    return row;
  }

  void add_constant_text(ThreadRow& threads, uint32_t first_index) {
    constexpr uint64_t kMaxTextBytes = 64 << 10;
    const StackRow& row = stacks_[threads.first_stack];
    const auto form = static_cast<size_t>(StackForm::kWithHeader);
    const TextRange stack = row.texts[form];
    if (threads.stack_column_offset || row.ending_count != 1 || row.has_placeholder ||
        uint64_t{threads.count} * stack.size > kMaxTextBytes)
      return;
    std::string text;
    for (uint32_t index = 0; index < threads.count; ++index)
      append_thread(text, std::string_view(texts_[form]).substr(stack.begin, stack.size),
                    first_index + index);
    threads.constant_text = add_text(StackForm::kWithHeader, text);
  }

  ThreadRow add_threads(const JobDescription& job, uint32_t count, const std::vector<StackRule>& stacks) {
    ThreadRow row{count, static_cast<uint32_t>(stacks_.size())};
    if (stacks.size() > 1) row.stack_column_offset = add_column(job.rank_count);
    for (const StackRule& stack : stacks) {
      if (const auto offset = row.stack_column_offset)
        stack.ranks.for_each([&](uint64_t rank) { columns_[*offset + rank] = stacks_.size(); });
      add_stack(job, stack);
    }
    return row;
  }

  void add_stack(const JobDescription& job, const StackRule& stack) {
    const size_t first_row = stacks_.size();
    if (stack.endings.empty()) add_stack_row(job, stack.text);
    for (const std::string& ending : stack.endings) add_stack_row(job, stack.text + ending);
    StackRow& row = stacks_[first_row];
    row.ending_count = stacks_.size() - first_row;
    row.period_ms = stack.period_ms;
    if (!stack.operations && stack.group_counters.empty()) return;
    evidence::Communication communication{.library = "simulated",
                                          .world_size = job.rank_count,
                                          .gpu_library = stack.group_counters.empty() ? "" : "NCCL",
                                          .group_counters = stack.group_counters};
    if (stack.operations) communication.operations = *stack.operations;
    std::ranges::sort(communication.operations);
    row.communication = add_text(StackForm::kPlain, format_communication(communication));
  }

  void add_stack_row(const JobDescription& job, std::string_view frames) {
    StackRow& row = stacks_.emplace_back(StackRow{.has_placeholder = has_placeholder(frames)});
    // The forms with a header would double the table of a job that has one thread and many stacks.
    const bool has_one_thread = job.threads.empty() && job.children.empty();
    const size_t form_count = row.has_placeholder ? 1 : has_one_thread ? 2 : kStackFormCount;
    for (size_t index = 0; index < form_count; ++index) {
      const auto form = static_cast<StackForm>(index);
      row.texts[index] = add_text(form, format_stack(frames, form, job.name));
    }
  }

  TextRange add_text(StackForm form, std::string_view text) {
    constexpr size_t kCacheLineBytes = 64;
    std::string& texts = texts_[static_cast<size_t>(form)];
    // A digest reads whole cache lines.
    if (text.size() >= 8 * kCacheLineBytes)
      texts.resize((texts.size() + kCacheLineBytes - 1) & -kCacheLineBytes);
    texts += text;
    return {texts.size() - text.size(), static_cast<uint32_t>(text.size())};
  }

  // Each of these appends a column and returns its offset.
  size_t add_column(size_t size) {
    columns_.resize(columns_.size() + size);
    return columns_.size() - size;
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
  std::array<std::string, kStackFormCount> texts_;
};

}  // namespace

Result<Workload> build_workload(uint32_t node_count, std::span<const JobDescription> jobs,
                                uint32_t rack_size) {
  TableBuilder builder;
  uint32_t rank_count = 0;
  for (const JobDescription& job : jobs) {
    if (const Status status = check_job(job); !status) {
      return make_error(EINVAL, "job {:?}: {}", job.name, status.error().message);
    }
    builder.add_job(job, node_count);
    rank_count += job.rank_count * std::max(job.copy_count, 1U);
  }
  return Workload{node_count, node_count, rank_count,
                  std::make_shared<const WorkloadTable>(builder.build_table(node_count, rack_size))};
}

}  // namespace tgfs
