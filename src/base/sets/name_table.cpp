#include "base/sets/name_table.h"

#include <algorithm>
#include <mutex>
#include <optional>
#include <set>

#include "base/sets/partition.h"
#include "base/sets/sorted_names.h"

namespace tgfs {
namespace {

// A set of names: the keys (see NameSpan) for each pattern of one SortedNames.
using KeySets = std::vector<RangeSet>;

KeySets collect_keys(const SortedNames& names) {
  KeySets keys(names.patterns.size());
  for (const NameSpan& span : names.spans)
    keys[span.pattern].insert_range(span.get_first_key(), span.get_end_key());
  return keys;
}

// Returns `own_keys`, which are those of `names`, for each of the sorted `patterns`.
KeySets align_keys(const SortedNames& names, KeySets own_keys, std::span<const NamePattern> patterns) {
  KeySets keys(patterns.size());
  for (size_t own_index = 0, index = 0; own_index < own_keys.size() && index < keys.size();) {
    const auto order = names.patterns[own_index] <=> patterns[index];
    if (std::is_eq(order)) keys[index] = std::move(own_keys[own_index]);
    if (std::is_lteq(order)) ++own_index;
    if (std::is_gteq(order)) ++index;
  }
  return keys;
}

RangeSet find_key_indexes(const SortedNames& names, uint32_t name_count, const KeySets& keys) {
  const auto for_each_index = [&](const auto& visit) {
    for (const NameSpan& span : names.spans) {
      const RangeSet matches =
          RangeSet::from_range(span.get_first_key(), span.get_end_key()) & keys[span.pattern];
      matches.for_each([&](uint64_t key) { visit(span.get_index(key - span.get_first_key())); });
    }
  };
  RangeSet indexes;
  // Sorting a few indexes costs less than a flag for each name.
  constexpr uint64_t kFlagsPerSortedIndex = 256;
  if (keys.size() == 1 && keys.front().size() < name_count / kFlagsPerSortedIndex) {
    std::set<size_t> sorted;
    for_each_index([&](size_t index) { sorted.insert(index); });
    for (const size_t index : sorted) indexes.insert(index);
    return indexes;
  }
  std::string is_selected(name_count, 0);
  for_each_index([&](size_t index) { is_selected[index] = 1; });
  for (size_t begin = is_selected.find(1); begin != std::string::npos;) {
    const size_t end = std::min(is_selected.find('\0', begin), is_selected.size());
    indexes.insert_range(begin, end);
    begin = is_selected.find(1, end);
  }
  return indexes;
}

// `keys` have one digit count: the keys of different digit counts are never adjacent.
NameRun make_run(const NamePattern& pattern, Range keys) {
  const uint8_t digit_count = count_digits(keys.begin / 10, 0);
  const uint64_t first = keys.begin - kPowersOfTen[digit_count];
  return {.prefix = std::string(pattern.prefix),
          .suffix = std::string(pattern.suffix),
          .width = get_width(first, digit_count),
          .first = first,
          .count = static_cast<uint32_t>(keys.end - keys.begin)};
}

// A value that the first of several threads computes.
template <typename Value>
class LazyValue {
 public:
  const Value& get_value(const auto& compute) const {
    const std::lock_guard lock(mutex_);
    if (!value_) value_ = compute();
    return *value_;
  }

 private:
  mutable std::mutex mutex_;
  mutable std::optional<Value> value_;
};

}  // namespace

struct NameTable::Data {
  std::vector<NameRun> runs;
  std::vector<uint32_t> offsets{0};  // The index of each run's first name, then the name count.
  SortedNames sorted;                // Points into `runs`.
  // Each open of an unchanged job shares the table, and needs these.
  LazyValue<KeySets> keys;
  LazyValue<std::string> encoded_runs;
  LazyValue<std::string> folded_names;

  size_t find_run(uint64_t index) const {
    return std::ranges::upper_bound(offsets, index) - offsets.begin() - 1;
  }
};

NameTable::NameTable(std::vector<NameRun> runs) {
  auto data = std::make_shared<Data>();
  data->runs = normalize_runs(std::move(runs));
  data->offsets.reserve(data->runs.size() + 1);
  for (const NameRun& run : data->runs) data->offsets.push_back(data->offsets.back() + run.count);
  data->sorted = sort_names(data->runs);
  data_ = std::move(data);
}

uint32_t NameTable::size() const { return data_->offsets.back(); }

const SortedNames& NameTable::get_sorted_names() const { return data_->sorted; }

uint64_t NameTable::count_storage_bytes() const {
  constexpr uint64_t kLazyBytesPerRun = 16;
  uint64_t byte_count = data_->runs.capacity() * (sizeof(NameRun) + sizeof(uint32_t) + kLazyBytesPerRun) +
                        data_->sorted.spans.capacity() * sizeof(NameSpan);
  for (const NameRun& run : data_->runs) byte_count += run.prefix.size() + run.suffix.size();
  for (const NamePattern& pattern : data_->sorted.patterns)
    byte_count += sizeof pattern + pattern.prefix.size();
  return byte_count;
}

std::string NameTable::get_name(uint32_t index) const {
  const size_t run_index = data_->find_run(index);
  return tgfs::get_name(data_->runs[run_index], index - data_->offsets[run_index]);
}

RangeSet NameTable::find_duplicates() const {
  KeySets duplicates;
  uint32_t pattern = 0;
  uint64_t end_key = 0;  // The highest so far in `pattern`.
  for (const NameSpan& span : data_->sorted.spans) {
    if (std::exchange(pattern, span.pattern) != span.pattern) end_key = 0;
    if (span.get_first_key() < end_key) {
      duplicates.resize(data_->sorted.patterns.size());
      duplicates[pattern].insert_range(span.get_first_key(), std::min(end_key, span.get_end_key()));
    }
    end_key = std::max(end_key, span.get_end_key());
  }
  return duplicates.empty() ? RangeSet() : find_key_indexes(data_->sorted, size(), duplicates);
}

RangeSet NameTable::find_indexes(const NameSet& names) const {
  const NameTable selected(names.get_runs());
  const SortedNames& sorted = selected.data_->sorted;
  return find_key_indexes(data_->sorted, size(),
                          align_keys(sorted, collect_keys(sorted), data_->sorted.patterns));
}

std::vector<NameRun> NameTable::find_missing(std::span<const NameRun> expected) const {
  std::vector<NameRun> normalized;
  if (!std::ranges::all_of(expected, is_normalized))
    expected = normalized = normalize_runs({expected.begin(), expected.end()});
  SortedNames expected_names = sort_names(expected);
  KeySets expected_keys = collect_keys(expected_names);
  expected_names.spans = std::vector<NameSpan>();
  const KeySets present_keys =
      align_keys(data_->sorted, data_->keys.get_value([this] { return collect_keys(data_->sorted); }),
                 expected_names.patterns);
  std::vector<NameRun> missing;
  missing.reserve(expected.size());
  for (size_t pattern = 0; pattern < expected_keys.size(); ++pattern) {
    const RangeSet missing_keys = std::exchange(expected_keys[pattern], {}) - present_keys[pattern];
    for (const Range& keys : missing_keys.get_ranges()) {
      NameRun run = make_run(expected_names.patterns[pattern], keys);
      // Single names join into runs with a stride, so the missing part of a stepped range takes one run.
      if (run.count == 1) {
        append_name(missing, tgfs::get_name(run, 0));
      } else {
        missing.push_back(std::move(run));
      }
    }
  }
  return missing;
}

std::vector<NameRun> NameTable::select_runs(const RangeSet& indexes) const {
  std::vector<NameRun> selected;
  if (indexes.size() == size()) selected.reserve(data_->runs.size());
  for (const Range& range : indexes.get_ranges()) {
    size_t run_index = range.begin < size() ? data_->find_run(range.begin) : 0;
    for (uint64_t index = range.begin; index < std::min<uint64_t>(range.end, size());) {
      while (data_->offsets[run_index + 1] <= index) ++run_index;
      NameRun& run = selected.emplace_back(data_->runs[run_index]);
      run.first += (index - data_->offsets[run_index]) * run.stride;
      run.count = static_cast<uint32_t>(std::min<uint64_t>(range.end, data_->offsets[run_index + 1]) - index);
      index += run.count;
    }
  }
  return selected;
}

const std::string& NameTable::get_encoded_runs() const {
  return data_->encoded_runs.get_value([this] { return encode_value(data_->runs); });
}

std::string NameTable::format_names(const RangeSet& indexes) const {
  if (indexes.empty()) return {};
  if (indexes != RangeSet::from_range(0, size())) return format_selected_names(indexes);
  return data_->folded_names.get_value([&] { return format_selected_names(indexes); });
}

std::string NameTable::format_selected_names(const RangeSet& indexes) const {
  // Sorting a small subset costs less than visiting every span.
  constexpr uint64_t kSpanVisitsPerSortedName = 16;
  if (indexes.size() < data_->sorted.spans.size() / kSpanVisitsPerSortedName) {
    const NameTable subset(select_runs(indexes));
    return subset.format_names(RangeSet::from_range(0, subset.size()));
  }
  constexpr uint32_t kSelected = 0;
  constexpr uint32_t kSkipped = 1;
  std::vector<LabelRun> labels;
  uint32_t end = 0;
  for (const Range& range : indexes.get_ranges()) {
    if (range.begin >= size()) break;
    const auto begin = static_cast<uint32_t>(range.begin);
    labels.push_back({kSkipped, begin - end});
    end = static_cast<uint32_t>(std::min<uint64_t>(range.end, size()));
    labels.push_back({kSelected, end - begin});
  }
  labels.push_back({kSkipped, size() - end});
  return std::move(format_partition(labels, 1)[kSelected]);
}

std::vector<std::string> NameTable::format_partition(std::span<const uint8_t> labels,
                                                     uint32_t label_count) const {
  return fold_labels(data_->sorted, labels, label_count);
}

std::vector<std::string> NameTable::format_partition(std::span<const uint32_t> labels,
                                                     uint32_t label_count) const {
  return fold_labels(data_->sorted, labels, label_count);
}

std::vector<std::string> NameTable::format_partition(std::span<const LabelRun> labels,
                                                     uint32_t label_count) const {
  return fold_label_runs(data_->sorted, labels, label_count);
}

}  // namespace tgfs
