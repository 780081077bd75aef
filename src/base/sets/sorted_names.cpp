#include "base/sets/sorted_names.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace tgfs {
namespace {

// Returns `prefix` with the length of each number before it, so that `n9/` sorts before `n10/`.
std::string make_sort_key(std::string_view prefix) {
  std::string key;
  for (const auto* position = prefix.begin(); position != prefix.end();) {
    const auto* number = std::find_if(position, prefix.end(), is_digit);
    key.append(position, number);
    position = std::find_if_not(number, prefix.end(), is_digit);
    if (position == number) break;
    key += static_cast<char>('0' + std::min<ptrdiff_t>(position - number - 1, 9));
    key.append(number, position);
  }
  return key;
}

bool has_same_pattern(const NameRun& left, const NameRun& right) {
  return left.width == right.width && left.prefix == right.prefix && left.suffix == right.suffix;
}

// Adjacent runs as a matrix. A row holds consecutive numbers, and a column consecutive indexes.
struct RunMatrix {
  uint32_t row_count = 1;
  uint32_t column_count = 0;
  size_t run_count = 0;
};

uint32_t get_row_count(const NameRun& run) { return run.stride == 1 ? 1 : run.count; }

// Returns the largest matrix at the start of `runs`.
RunMatrix find_matrix(std::span<const NameRun> runs) {
  const NameRun& head = runs.front();
  if (head.width == 0) return {1, 1, 1};
  RunMatrix matrix{.row_count = get_row_count(head)};
  for (const NameRun& run : runs) {
    if (run.first != head.first + matrix.column_count || get_row_count(run) != matrix.row_count) break;
    if ((matrix.row_count > 1 && run.stride != head.stride) || !has_same_pattern(run, head)) break;
    matrix.column_count += matrix.row_count == 1 ? run.count : 1;
    ++matrix.run_count;
  }
  return matrix;
}

// Appends `row`, split where its numbers gain a digit.
void append_row(NameSpan row, uint8_t width, std::vector<NameSpan>& spans) {
  while (row.count > 0) {
    NameSpan span = row;
    span.digit_count = count_digits(row.first, width);
    span.count =
        static_cast<uint32_t>(std::min<uint64_t>(row.count, kPowersOfTen[span.digit_count] - row.first));
    spans.push_back(span);
    row.first += span.count;
    row.index += span.count * row.index_stride;
    row.count -= span.count;
  }
}

void sort_patterns(SortedNames& names) {
  if (std::ranges::adjacent_find(names.patterns, std::greater_equal()) == names.patterns.end()) return;
  std::vector<NamePattern*> order;
  order.reserve(names.patterns.size());
  for (NamePattern& pattern : names.patterns) order.push_back(&pattern);
  std::ranges::stable_sort(order, [](const auto* left, const auto* right) { return *left < *right; });
  std::vector<NamePattern> distinct;
  distinct.reserve(order.size());
  std::vector<uint32_t> new_indexes(order.size());
  for (NamePattern* pattern : order) {
    if (distinct.empty() || distinct.back() != *pattern) distinct.push_back(std::move(*pattern));
    new_indexes[pattern - names.patterns.data()] = static_cast<uint32_t>(distinct.size() - 1);
  }
  names.patterns = std::move(distinct);
  for (NameSpan& span : names.spans) span.pattern = new_indexes[span.pattern];
}

// A stable counting sort. `get_bucket` returns values below `bucket_count`.
template <typename BucketFunction>
void sort_by_bucket(std::vector<NameSpan>& spans, size_t bucket_count, BucketFunction get_bucket) {
  std::vector<uint32_t> offsets(bucket_count + 1);
  for (const NameSpan& span : spans) ++offsets[get_bucket(span) + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<NameSpan> sorted(spans.size());
  for (const NameSpan& span : spans) sorted[offsets[get_bucket(span)]++] = span;
  spans = std::move(sorted);
}

// One counting sort suffices for a job's ranks in any order, and for names that share no pattern.
void sort_spans(std::vector<NameSpan>& spans, size_t pattern_count) {
  const auto get_order = [](const NameSpan& span) { return std::pair(span.pattern, span.get_first_key()); };
  if (std::ranges::is_sorted(spans, {}, get_order)) return;
  if (pattern_count > 1) {
    sort_by_bucket(spans, pattern_count, [](const NameSpan& span) { return span.pattern; });
  } else {
    constexpr size_t kMaxBucketsPerSpan = 4;
    const uint64_t maximum = std::ranges::max(spans, {}, &NameSpan::first).first;
    const auto shift = std::bit_width(maximum / (spans.size() * kMaxBucketsPerSpan));
    sort_by_bucket(spans, (maximum >> shift) + 1,
                   [shift](const NameSpan& span) { return span.first >> shift; });
  }
  if (!std::ranges::is_sorted(spans, {}, get_order)) std::ranges::sort(spans, {}, get_order);
}

}  // namespace

bool is_normalized(const NameRun& run) {
  if (run.width == 0) return run.count == 1 && run.suffix.empty() && split_name(run.prefix).digit_count == 0;
  constexpr uint64_t kLimit = kPowersOfTen[kMaxDigitCount];
  return run.count > 0 && run.width <= kMaxDigitCount && run.first < kLimit &&
         uint64_t{run.count - 1} * run.stride < kLimit - run.first && is_last_number(run.prefix, run.suffix);
}

std::vector<NameRun> normalize_runs(std::vector<NameRun> runs) {
  if (std::ranges::all_of(runs, is_normalized)) return runs;
  std::vector<NameRun> normalized;
  for (NameRun& run : runs) {
    if (is_normalized(run)) {
      normalized.push_back(std::move(run));
      continue;
    }
    for (uint32_t index = 0; index < run.count; ++index) append_name(normalized, get_name(run, index));
  }
  return normalized;
}

SortedNames sort_names(std::span<const NameRun> runs) {
  SortedNames names;
  uint32_t index = 0;
  for (size_t run_index = 0; run_index < runs.size();) {
    const NameRun& head = runs[run_index];
    if (run_index == 0 || !has_same_pattern(head, runs[run_index - 1])) {
      names.patterns.push_back({make_sort_key(head.prefix), head.prefix, head.suffix, head.width > 0});
    }
    const auto pattern = static_cast<uint32_t>(names.patterns.size() - 1);
    const RunMatrix matrix = find_matrix(runs.subspan(run_index));
    for (uint32_t row = 0; row < matrix.row_count; ++row) {
      const uint64_t first = head.width == 0 ? 0 : head.first + uint64_t{row} * head.stride;
      append_row({first, matrix.column_count, pattern, index + row, matrix.row_count}, head.width,
                 names.spans);
    }
    index += matrix.row_count * matrix.column_count;
    run_index += matrix.run_count;
  }
  sort_patterns(names);
  sort_spans(names.spans, names.patterns.size());
  return names;
}

}  // namespace tgfs
