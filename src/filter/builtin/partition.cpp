#include "filter/builtin/partition.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "base/sets/range_lists.h"
#include "filter/builtin/byte_translation.h"

namespace tgfs {
namespace {

using Run = Partition::Run;

// With shorter runs on average, an array is cheaper.
constexpr uint32_t kMinMeanRunLength = 32;

constexpr uint32_t kLabelsPerTask = 1 << 16;

// Consecutive labels of a state whose members have consecutive table indexes.
struct LabelSlice {
  uint32_t position = 0;
  uint32_t first_index = 0;
  uint32_t count = 0;
};

// Slices of one state, which take long enough to be worth a thread's wakeup.
struct LabelTask {
  size_t state_index = 0;
  std::vector<LabelSlice> slices;
};

// Leaves out the states that `unpack_bytes` does not take.
std::vector<LabelTask> divide_labels(std::span<const EncodedLabels> states, const MemberTable& members) {
  std::vector<LabelTask> tasks;
  for (size_t state_index = 0; state_index < states.size(); ++state_index) {
    if (!can_unpack_bytes(states[state_index])) continue;
    uint32_t position = 0;
    for (const NodeRange& range : states[state_index].ranges) {
      for (Range indexes = get_checked_indexes(range, members); indexes.begin < indexes.end;) {
        const auto count =
            static_cast<uint32_t>(std::min<uint64_t>(indexes.end - indexes.begin, kMaxUnpackedCount));
        if (position == 0 || position - tasks.back().slices.front().position >= kLabelsPerTask)
          tasks.push_back({state_index});
        tasks.back().slices.push_back({position, static_cast<uint32_t>(indexes.begin), count});
        position += count;
        indexes.begin += count;
      }
    }
  }
  return tasks;
}

std::vector<LabelSummary> summarize_slices(const EncodedLabels& labels, std::vector<LabelSlice> slices) {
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

void store_slices(const EncodedLabels& labels, std::span<const LabelSlice> slices,
                  std::span<const uint32_t> translation, uint8_t* array) {
  ByteTable elements{};
  std::ranges::transform(translation, elements.begin(),
                         [](uint32_t label) { return static_cast<uint8_t>(label - 1); });
  UnpackBuffer buffer;
  for (const LabelSlice& slice : slices) {
    translate_bytes(unpack_bytes(labels, slice.position, slice.count, buffer), elements, translation.size(),
                    array + slice.first_index);
  }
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

std::vector<FoldedMembers> wrap_texts(std::vector<std::string> texts) {
  std::vector<FoldedMembers> sets;
  sets.reserve(texts.size());
  for (std::string& text : texts) sets.push_back({std::move(text)});
  return sets;
}

}  // namespace

template <typename Label>
std::vector<FoldedMembers> fold_label_array(const NameTable& names, std::span<const Label> labels,
                                            uint32_t label_count, ParallelRunner run_tasks) {
  if (!can_build_range_lists(names.get_sorted_names(), label_count))
    return wrap_texts(names.format_partition(labels, label_count));
  std::vector<FoldedMembers> sets;
  for (auto& list : build_range_lists(names.get_sorted_names(), labels, label_count, run_tasks))
    sets.push_back({.lazy_text = std::move(list)});
  return sets;
}

template std::vector<FoldedMembers> fold_label_array(const NameTable&, std::span<const uint8_t>, uint32_t,
                                                     ParallelRunner);

[[gnu::flatten]] std::vector<std::vector<LabelSummary>> Partition::summarize_labels(
    std::span<const EncodedLabels> states) const {
  std::vector<std::vector<LabelSummary>> summaries;
  RangeSet all_nodes = nodes_;
  for (const EncodedLabels& labels : states) {
    const RangeSet nodes = collect_nodes(labels.ranges);
    if (!(nodes & all_nodes).empty()) throw DecodeError("states cover the same node");
    all_nodes |= nodes;
    summaries.emplace_back(size_t{labels.max_label} + 1);
    if (can_unpack_bytes(labels)) continue;
    decode_runs(labels, members_, [data = summaries.back().data()](const Run& run) {
      data[run.label].add_members({run.count, run.begin});
    });
  }

  const std::vector<LabelTask> tasks = divide_labels(states, members_);
  std::vector<std::vector<LabelSummary>> parts(tasks.size());
  run_tasks_(tasks.size(), [&](size_t index) {
    parts[index] = summarize_slices(states[tasks[index].state_index], tasks[index].slices);
  });
  for (size_t index = 0; index < tasks.size(); ++index) {
    uint32_t valid_count = 0;
    for (size_t label = 0; label < parts[index].size(); ++label) {
      valid_count += parts[index][label].member_count;
      summaries[tasks[index].state_index][label].add_members(parts[index][label]);
    }
    for (const LabelSlice& slice : tasks[index].slices) valid_count -= slice.count;
    if (valid_count != 0) throw DecodeError("label out of range");
  }
  return summaries;
}

void Partition::set_parallel_runner(ParallelRunner run_tasks) {
  if (members_.offsets.back() >= 2 * kLabelsPerTask) run_tasks_ = run_tasks;
}

template <typename Array>
void Partition::convert_to_array() {
  if (std::holds_alternative<Array>(storage_)) return;
  Array array(members_.offsets.back(), static_cast<typename Array::value_type>(kNoLabel - 1));
  for_each_run(make_run_writer(array));
  storage_ = std::move(array);
}

[[gnu::flatten]] void Partition::add_labels(std::span<const EncodedLabels> states,
                                            std::span<const std::vector<uint32_t>> translations) {
  uint64_t run_count = 0;
  for (size_t index = 0; index < states.size(); ++index) {
    nodes_ |= collect_nodes(states[index].ranges);
    max_label_ = std::max(max_label_, std::ranges::max(translations[index]));
    run_count += states[index].get_max_run_count();
  }
  const Runs* runs = std::get_if<Runs>(&storage_);
  if (runs == nullptr || runs->size() + run_count > members_.offsets.back() / kMinMeanRunLength) {
    if (max_label_ <= UINT8_MAX) {
      convert_to_array<NarrowArray>();
    } else {
      convert_to_array<WideArray>();
    }
  }
  auto* const array = std::get_if<NarrowArray>(&storage_);
  for (size_t index = 0; index < states.size(); ++index) {
    if (array != nullptr && can_unpack_bytes(states[index])) continue;
    const uint32_t* const translation = translations[index].data();
    std::visit(
        [&](auto& storage) {
          decode_runs(states[index], members_,
                      [translation, write_run = make_run_writer(storage)](const Run& run) {
                        write_run(Run{run.begin, run.count, translation[run.label]});
                      });
        },
        storage_);
  }
  if (array == nullptr) return;
  const std::vector<LabelTask> tasks = divide_labels(states, members_);
  run_tasks_(tasks.size(), [&](size_t index) {
    const auto& [state_index, slices] = tasks[index];
    store_slices(states[state_index], slices, translations[state_index], array->data());
  });
}

void Partition::for_each_run(const std::function<void(const Run&)>& visit) {
  std::visit([&](auto& storage) { visit_runs(storage, visit); }, storage_);
}

std::vector<FoldedMembers> Partition::format_members() {
  return std::visit(
      [&]<typename Element>(std::vector<Element>& storage) {
        if constexpr (std::is_integral_v<Element>) {
          return fold_label_array<Element>(members_.names, storage, max_label_, run_tasks_);
        } else {
          return wrap_texts(fold_labels(storage, members_.names, max_label_));
        }
      },
      storage_);
}

uint64_t Partition::estimate_folding_bytes() const {
  constexpr uint64_t kBytesPerNumber = 8;
  if (const Runs* runs = std::get_if<Runs>(&storage_)) return runs->size() * 2 * kBytesPerNumber;
  const bool is_lazy = can_build_range_lists(members_.names.get_sorted_names(), max_label_);
  return members_.names.size() * (is_lazy ? sizeof(uint16_t) : kBytesPerNumber);
}

}  // namespace tgfs
