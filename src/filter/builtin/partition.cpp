#include "filter/builtin/partition.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>
#include "base/sets/range_lists.h"

namespace tgfs {
namespace {

using Run = Partition::Run;

// With shorter runs on average, an array is cheaper.
constexpr uint32_t kMinMeanRunLength = 32;

RangeSet collect_nodes(const EncodedLabels& labels) {
  RangeSet nodes;
  uint64_t node_count = 0;
  for (const NodeRange& range : labels.ranges) {
    nodes.insert_range(range.first_node, range.get_nodes().end);
    node_count += range.node_count;
  }
  if (nodes.size() != node_count) throw DecodeError("node ranges overlap");
  return nodes;
}

Range get_checked_indexes(const NodeRange& range, const MemberTable& members) {
  const Range indexes = members.get_indexes(range.get_nodes());
  if (indexes.end - indexes.begin != range.member_count)
    throw DecodeError("member count differs from the group's");
  return indexes;
}

// Consecutive labels of a state whose members have consecutive table indexes.
struct LabelSlice {
  uint32_t position = 0;
  uint32_t first_index = 0;
  uint32_t count = 0;
};

// The slices of one task, which takes long enough to be worth a thread's wakeup.
using SliceGroup = std::vector<LabelSlice>;

std::vector<SliceGroup> divide_labels(const EncodedLabels& labels, const MemberTable& members) {
  constexpr uint32_t kLabelsPerTask = 1 << 16;
  std::vector<SliceGroup> groups;
  uint32_t position = 0;
  for (const NodeRange& range : labels.ranges) {
    for (Range indexes = get_checked_indexes(range, members); indexes.begin < indexes.end;) {
      const auto count =
          static_cast<uint32_t>(std::min<uint64_t>(indexes.end - indexes.begin, kMaxUnpackedCount));
      groups.resize(position / kLabelsPerTask + 1);
      groups.back().push_back({position, static_cast<uint32_t>(indexes.begin), count});
      position += count;
      indexes.begin += count;
    }
  }
  return groups;
}

std::vector<LabelSummary> summarize_slices(const EncodedLabels& labels, SliceGroup slices) {
  // Separate counters for neighbors, so that equal labels do not wait for each other's store.
  constexpr size_t kLaneCount = 4;
  std::array<std::array<uint32_t, kLaneCount>, UINT8_MAX + 1> counts{};
  std::vector<LabelSummary> summaries(size_t{labels.max_label} + 1);
  std::ranges::sort(slices, {}, &LabelSlice::first_index);
  UnpackBuffer buffer;
  for (const LabelSlice& slice : slices) {
    const std::span<const uint8_t> bytes = unpack_bytes(labels, slice.position, slice.count, buffer);
    size_t index = 0;
    for (; index + kLaneCount <= bytes.size(); index += kLaneCount) {
      for (size_t lane = 0; lane < kLaneCount; ++lane) ++counts[bytes[index + lane]][lane];
    }
    for (; index < bytes.size(); ++index) ++counts[bytes[index]][0];
    for (size_t label = 0; label < summaries.size(); ++label) {
      const uint32_t count = std::reduce(counts[label].begin(), counts[label].end());
      if (std::exchange(summaries[label].member_count, count) != 0 || count == 0) continue;
      const auto* first =
          static_cast<const uint8_t*>(std::memchr(bytes.data(), static_cast<int>(label), bytes.size()));
      summaries[label].first_index = slice.first_index + static_cast<uint32_t>(first - bytes.data());
    }
  }
  return summaries;
}

std::vector<LabelSummary> summarize_bytes(const EncodedLabels& labels, const MemberTable& members,
                                          ParallelRunner run_tasks) {
  std::vector<SliceGroup> groups = divide_labels(labels, members);
  std::vector<std::vector<LabelSummary>> parts(groups.size());
  run_tasks(groups.size(),
            [&](size_t index) { parts[index] = summarize_slices(labels, std::move(groups[index])); });
  std::vector<LabelSummary> summaries(size_t{labels.max_label} + 1);
  uint64_t valid_count = 0;
  for (const std::vector<LabelSummary>& part : parts) {
    for (size_t label = 0; label < summaries.size(); ++label) {
      valid_count += part[label].member_count;
      summaries[label].member_count += part[label].member_count;
      summaries[label].first_index = std::min(summaries[label].first_index, part[label].first_index);
    }
  }
  if (valid_count != labels.count_members()) throw DecodeError("label out of range");
  return summaries;
}

void store_bytes(const EncodedLabels& labels, const MemberTable& members,
                 std::span<const uint32_t> translation, uint8_t* array, ParallelRunner run_tasks) {
  const std::vector<SliceGroup> groups = divide_labels(labels, members);
  run_tasks(groups.size(), [&](size_t index) {
    std::array<uint8_t, UINT8_MAX + 1> elements{};
    std::ranges::transform(translation, elements.begin(),
                           [](uint32_t label) { return static_cast<uint8_t>(label - 1); });
    UnpackBuffer buffer;
    for (const LabelSlice& slice : groups[index]) {
      std::ranges::transform(unpack_bytes(labels, slice.position, slice.count, buffer),
                             array + slice.first_index,
                             [&elements](uint8_t label) { return elements[label]; });
    }
  });
}

template <typename Visitor>
void decode_runs(const EncodedLabels& labels, const MemberTable& members, Visitor visit) {
  LabelReader reader(labels);
  for (const NodeRange& range : labels.ranges) {
    const Range indexes = get_checked_indexes(range, members);
    auto index = static_cast<uint32_t>(indexes.begin);
    reader.read_labels(range.member_count, [&](uint32_t label, uint32_t count) {
      visit(Run{index, count, label});
      index += count;
    });
  }
}

auto make_run_writer(std::vector<Run>& runs) {
  return [&runs](const Run& run) {
    if (run.label != kNoLabel) runs.push_back(run);
  };
}

template <typename Element>
auto make_run_writer(std::vector<Element>& array) {
  return [data = array.data()](const Run& run) {
    std::fill_n(data + run.begin, run.count, static_cast<Element>(run.label - 1));
  };
}

template <typename Visitor>
void visit_runs(std::vector<Run>& runs, const Visitor& visit) {
  std::ranges::sort(runs, {}, &Run::begin);
  for (const Run& run : runs) visit(run);
}

template <typename Element, typename Visitor>
void visit_runs(std::vector<Element>& array, const Visitor& visit) {
  for (uint32_t begin = 0, end = 0; begin < array.size(); begin = end) {
    while (end < array.size() && array[end] == array[begin]) ++end;
    const auto label = static_cast<Element>(array[begin] + 1);
    if (label != kNoLabel) visit(Run{begin, end - begin, label});
  }
}

std::vector<std::string> fold_labels(std::vector<Run>& runs, const NameTable& names, uint32_t max_label) {
  std::vector<LabelRun> sequence;
  uint32_t end = 0;
  visit_runs(runs, [&](const Run& run) {
    if (run.begin > end) sequence.push_back({max_label, run.begin - end});
    sequence.push_back({run.label - 1, run.count});
    end = run.begin + run.count;
  });
  if (end < names.size()) sequence.push_back({max_label, names.size() - end});
  return names.format_partition(sequence, max_label);
}

template <typename Element>
std::vector<std::string> fold_labels(std::vector<Element>& array, const NameTable& names,
                                     uint32_t max_label) {
  return names.format_partition(array, max_label);
}

}  // namespace

[[gnu::flatten]] std::vector<LabelSummary> Partition::summarize_labels(const EncodedLabels& labels) const {
  if (!(collect_nodes(labels) & nodes_).empty()) throw DecodeError("states cover the same node");
  if (can_unpack_bytes(labels)) return summarize_bytes(labels, members_, run_tasks_);
  std::vector<LabelSummary> summaries(size_t{labels.max_label} + 1);
  decode_runs(labels, members_, [data = summaries.data()](const Run& run) {
    LabelSummary& summary = data[run.label];
    summary.member_count += run.count;
    if (run.begin < summary.first_index) summary.first_index = run.begin;
  });
  return summaries;
}

template <typename Array>
void Partition::convert_to_array() {
  if (std::holds_alternative<Array>(storage_)) return;
  Array array(members_.offsets.back(), static_cast<typename Array::value_type>(kNoLabel - 1));
  for_each_run(make_run_writer(array));
  storage_ = std::move(array);
}

[[gnu::flatten]] void Partition::add_labels(const EncodedLabels& labels,
                                            std::span<const uint32_t> translation) {
  nodes_ |= collect_nodes(labels);
  max_label_ = std::max(max_label_, std::ranges::max(translation));
  const Runs* runs = std::get_if<Runs>(&storage_);
  if (runs == nullptr ||
      runs->size() + labels.get_max_run_count() > members_.offsets.back() / kMinMeanRunLength) {
    if (max_label_ <= UINT8_MAX) {
      convert_to_array<NarrowArray>();
    } else {
      convert_to_array<WideArray>();
    }
  }
  if (auto* array = std::get_if<NarrowArray>(&storage_); array != nullptr && can_unpack_bytes(labels))
    return store_bytes(labels, members_, translation, array->data(), run_tasks_);
  std::visit(
      [&](auto& storage) {
        decode_runs(labels, members_, [translation, write_run = make_run_writer(storage)](const Run& run) {
          write_run(Run{run.begin, run.count, translation[run.label]});
        });
      },
      storage_);
}

void Partition::for_each_run(const std::function<void(const Run&)>& visit) {
  std::visit([&](auto& storage) { visit_runs(storage, visit); }, storage_);
}

std::vector<FoldedMembers> Partition::format_members() {
  std::vector<FoldedMembers> sets;
  sets.reserve(max_label_);
  const SortedNames& names = members_.names.get_sorted_names();
  std::visit(
      [&]<typename Element>(std::vector<Element>& storage) {
        if constexpr (std::is_integral_v<Element>) {
          if (can_build_range_lists(names, max_label_)) {
            for (auto& list : build_range_lists<Element>(names, storage, max_label_, run_tasks_))
              sets.push_back({.lazy_text = std::move(list)});
            return;
          }
        }
        for (std::string& text : fold_labels(storage, members_.names, max_label_))
          sets.push_back({std::move(text)});
      },
      storage_);
  return sets;
}

uint64_t Partition::estimate_folding_bytes() const {
  constexpr uint64_t kBytesPerNumber = 8;
  if (const Runs* runs = std::get_if<Runs>(&storage_)) return runs->size() * 2 * kBytesPerNumber;
  const bool is_lazy = can_build_range_lists(members_.names.get_sorted_names(), max_label_);
  return members_.names.size() * (is_lazy ? sizeof(uint16_t) : kBytesPerNumber);
}

}  // namespace tgfs
