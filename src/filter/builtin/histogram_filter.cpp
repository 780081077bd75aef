// The filter `histogram`: member counts in buckets of equal width, which follows from the values.
//
// A state counts values in cells whose width is a power of ten. That width is a function of the minimum, the
// maximum and the finest precision of the values, so it does not depend on the order of merges. Adding values
// can only widen a cell that has rounded, and each narrow cell lies in one wide cell, so counts stay exact.
#include <algorithm>

#include "filter/builtin/builtin_filters.h"
#include "filter/builtin/number.h"
#include "filter/builtin/reduction.h"

namespace tgfs {
namespace {

constexpr uint32_t kDefaultBucketCount = 20;
constexpr uint32_t kMaxBucketCount = 1000;
// A bucket is 1, 2 or 5 cells wide.
constexpr int kMaxCellsPerBucket = 5;
// Cell indexes are kept within this magnitude, so that arithmetic on them cannot overflow.
constexpr Int128 kMaxCellIndex = Int128{1} << 125;

struct Cell {
  Number sample;  // Any one of the values in the cell.
  uint32_t count = 0;

  TGFS_FIELDS(sample, count)
};

struct Bucket {
  std::string lower_bound;
  std::string upper_bound;
  uint64_t count = 0;
};

struct HistogramState {
  Number min;
  Number max;
  int32_t min_exponent = 0;
  std::vector<Cell> cells;  // If empty, the other fields have no meaning.

  TGFS_FIELDS(min, max, min_exponent, cells)
};

// The bucket width cell_count * 10^exponent.
struct Width {
  int32_t exponent = 0;
  int cell_count = 1;

  std::optional<Int128> find_bucket(const Number& value) const {
    const auto cell = value.count_units(exponent);
    if (!cell || *cell > kMaxCellIndex || *cell < -kMaxCellIndex) return std::nullopt;
    return divide_floor(*cell, cell_count);
  }
};

// Returns the smallest width with which `bucket_count` buckets, 2 or more, cover all values.
Width choose_width(const HistogramState& state, uint32_t bucket_count) {
  for (int32_t exponent = std::clamp(state.min_exponent, -Number::kMaxExponent, Number::kMaxExponent);;
       ++exponent) {
    for (const int cell_count : {1, 2, kMaxCellsPerBucket}) {
      const Width width{exponent, cell_count};
      const auto first = width.find_bucket(state.min);
      const auto last = width.find_bucket(state.max);
      if (first && last && *last - *first < bucket_count) return width;
    }
  }
}

std::vector<Bucket> compute_buckets(const HistogramState& state, Width width) {
  std::vector<Bucket> buckets;
  if (state.cells.empty()) return buckets;
  const Int128 first = *width.find_bucket(state.min);
  for (Int128 index = first; index <= *width.find_bucket(state.max); ++index) {
    buckets.push_back({format_number({index * width.cell_count, width.exponent}),
                       format_number({(index + 1) * width.cell_count, width.exponent})});
  }
  for (const Cell& cell : state.cells) {
    const Int128 index = width.find_bucket(cell.sample).value_or(first - 1) - first;
    if (index < 0 || index >= std::ssize(buckets)) throw DecodeError("histogram cell out of range");
    buckets[static_cast<size_t>(index)].count += cell.count;
  }
  return buckets;
}

void append_bars(Output& output, std::span<const Bucket> buckets) {
  constexpr uint64_t kMaxBarLength = 40;
  size_t bound_width = 0;
  uint64_t max_count = 1;
  for (const Bucket& bucket : buckets) {
    bound_width = std::max({bound_width, bucket.lower_bound.size(), bucket.upper_bound.size()});
    max_count = std::max(max_count, bucket.count);
  }
  for (const Bucket& bucket : buckets) {
    const std::string bar((bucket.count * kMaxBarLength + max_count - 1) / max_count, '#');
    output.append_formatted("[{1:>{0}}, {2:>{0}}) {3:>8}{4}{5}\n", bound_width, bucket.lower_bound,
                            bucket.upper_bound, bucket.count, bar.empty() ? "" : "  ", bar);
  }
}

struct HistogramReduction {
  using State = HistogramState;

  uint32_t bucket_count = 0;

  static void extend_bounds(State& state, const Number& min, const Number& max, int32_t min_exponent) {
    if (state.cells.empty() || min < state.min) state.min = min;
    if (state.cells.empty() || max > state.max) state.max = max;
    if (state.cells.empty() || min_exponent < state.min_exponent) state.min_exponent = min_exponent;
  }

  static Status add_member(State& state, MemberId /*member*/, std::string_view content) {
    return parse_number(content).map([&](const Number& value) {
      extend_bounds(state, value, value, value.exponent);
      state.cells.push_back({value, 1});
    });
  }

  static void merge_state(State& state, State&& other) {
    if (other.cells.empty()) return;
    extend_bounds(state, other.min, other.max, other.min_exponent);
    state.cells.insert(state.cells.end(), other.cells.begin(), other.cells.end());
  }

  void compact_state(State& state) const {
    const Width cell_width{choose_width(state, bucket_count).exponent};
    const Int128 first = *cell_width.find_bucket(state.min);
    std::vector<Cell> cells(size_t{bucket_count} * kMaxCellsPerBucket);
    for (const Cell& cell : state.cells) {
      // Only a malformed state has a cell to clamp, and rendering refuses it.
      const Int128 index = cell_width.find_bucket(cell.sample).value_or(first) - first;
      Cell& merged = cells[static_cast<size_t>(std::clamp<Int128>(index, 0, std::ssize(cells) - 1))];
      merged = {cell.sample, merged.count + cell.count};
    }
    std::erase_if(cells, [](const Cell& cell) { return cell.count == 0; });
    state.cells = std::move(cells);
  }

  void render(const State& state, const MemberTable& /*members*/, Format format, Output& output) const {
    const std::vector<Bucket> buckets = compute_buckets(state, choose_width(state, bucket_count));
    if (format != Format::kJson) {
      append_bars(output, buckets);
      return;
    }
    output.append_json_array(buckets, [&](const Bucket& bucket) {
      output.append_record(format, {{"lower", bucket.lower_bound},
                                    {"upper", bucket.upper_bound},
                                    {"count", fmt::to_string(bucket.count)}});
    });
  }
};

}  // namespace

std::shared_ptr<Filter> create_histogram_filter(FilterOptions& options) {
  const uint32_t bucket_count = options.get_count("buckets", kDefaultBucketCount, {2, kMaxBucketCount});
  return std::make_shared<ReductionFilter<HistogramReduction>>(HistogramReduction{bucket_count});
}

}  // namespace tgfs
