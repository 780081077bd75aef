#include "provider/process/evidence/state_history.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/common/digest.h"

namespace tgfs::process {
namespace {

constexpr size_t kMaxSeriesCount = 4096;
constexpr size_t kMaxDigestCount = 4096;
constexpr size_t kMaxEarlyValueCount = 16;
// Random values are monotonic by chance in one of 2,520 series of 7 values.
constexpr uint32_t kMinSampleCount = 7;
// Indexes and addresses within an array differ by less, and the bits of unrelated results by more.
constexpr double kLargeStep = 1U << 30;

double subtract_values(int64_t left, int64_t right) {
  return static_cast<double>(
      static_cast<int64_t>(static_cast<uint64_t>(left) - static_cast<uint64_t>(right)));
}

}  // namespace

uint64_t combine_digests(uint64_t first, uint64_t second) {
  const std::array words{first, second};
  return compute_digest({reinterpret_cast<const char*>(words.data()), sizeof(words)}).low;
}

void StateHistory::Series::add_value(uint32_t round, int64_t value) {
  if (sample_count++ == 0) {
    first = last = value;
    first_round = round;
  }
  last_round = round;
  if (value == last) return;
  ++(value > last ? increase_count : decrease_count);
  if (std::abs(subtract_values(value, last)) >= kLargeStep) ++large_step_count;
  if (early_values.size() < kMaxEarlyValueCount) early_values.push_back(last);
  if (std::ranges::count(early_values, value) > 0) ++repeat_count;
  last = value;
}

void StateHistory::add_sample(uint32_t round, const StateSample& sample) {
  if (position_count_ == 0) first_position_ = sample.position;
  position_count_ = std::max<size_t>(position_count_, sample.position == first_position_ ? 1 : 2);
  uint64_t digest = sample.position;
  for (const auto& [key, value] : sample.values) {
    digest = combine_digests(digest, value);
    if (series_.size() < kMaxSeriesCount || series_.contains(key))
      series_[key].add_value(round, static_cast<int64_t>(value));
  }
  if (std::exchange(last_round_, round) != round) last_round_origins_.clear();
  if (first_rounds_.size() < kMaxDigestCount) first_rounds_.emplace(digest, round);
  const auto origin = first_rounds_.find(digest);
  last_round_origins_.push_back(origin == first_rounds_.end() ? round : origin->second);
}

double StateHistory::compute_recurrence(uint32_t last_round) const {
  if (last_round != last_round_ || last_round == 0 || last_round_origins_.empty()) return 0;
  const auto count =
      std::ranges::count_if(last_round_origins_, [&](uint32_t origin) { return 2 * origin < last_round; });
  return static_cast<double>(count) / static_cast<double>(last_round_origins_.size());
}

size_t StateHistory::count_monotonic_series() const {
  std::vector<const Series*> distinct_series;
  for (const auto& entry : series_) {
    const Series& series = entry.second;
    const bool is_monotonic = (series.increase_count == 0) != (series.decrease_count == 0);
    // A sleeping thread has one sample a round, so all of them must count.
    const bool is_significant = series.sample_count >= kMinSampleCount ||
                                (series.first_round == 0 && series.sample_count == last_round_ + 1);
    if (!is_monotonic || !is_significant || series.first_round == series.last_round) continue;
    // Copies of a counter are sampled at other times, and two counters of one loop grow equally.
    const double change = subtract_values(series.last, series.first);
    const bool is_copy = std::ranges::any_of(distinct_series, [&](const Series* other) {
      const double other_change = subtract_values(other->last, other->first);
      return std::abs(std::abs(change) - std::abs(other_change)) <= std::abs(change) / 16 ||
             std::abs(subtract_values(series.last, other->last)) <= std::abs(other_change) / 2;
    });
    if (!is_copy) distinct_series.push_back(&series);
    if (distinct_series.size() > kMaxEarlyValueCount) break;
  }
  return distinct_series.size();
}

bool StateHistory::has_varying_result() const {
  return std::ranges::any_of(series_, [](const auto& entry) {
    const Series& series = entry.second;
    return series.increase_count > 0 && series.decrease_count > 0 && series.repeat_count == 0 &&
           series.large_step_count >= 3;
  });
}

bool StateHistory::has_constant_nan() const {
  constexpr int64_t kQuietNan = 0x7ff8'0000'0000'0000;
  return std::ranges::any_of(series_, [](const auto& entry) {
    const Series& series = entry.second;
    return (series.last & INT64_MAX) == kQuietNan && series.sample_count >= kMinSampleCount &&
           series.large_step_count == 0;
  });
}

bool StateHistory::has_changed_value() const {
  return std::ranges::any_of(series_, [](const auto& entry) { return !entry.second.early_values.empty(); });
}

}  // namespace tgfs::process
