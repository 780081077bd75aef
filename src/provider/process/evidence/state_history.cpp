#include "provider/process/evidence/state_history.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <ctime>

namespace tgfs::process {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr size_t kMaxWordCount = 8192;
constexpr size_t kMinReferenceCount = 4;  // A loop can poll with several calls.
constexpr size_t kMaxDigestCount = 1024;
constexpr size_t kMaxSeriesCount = 512;
constexpr size_t kMaxValueCount = 32;  // Of one series.
// A cycle of a few hundred states recurs within this many samples.
constexpr size_t kRecentSampleCount = 32;
constexpr size_t kNodeBytes = 96;
constexpr double kMaxStepsPerSecond = 1e8;  // No loop counts nanoseconds between its waits or calls.

// Returns the difference of two integers, in either half of the word or as doubles, or 0 for other values.
int64_t subtract_integers(uint64_t later, uint64_t earlier) {
  const auto is_whole = [](double value) {
    return std::abs(value) >= 1 && std::abs(value) < 0x1p52 && value == std::trunc(value);
  };
  if (is_whole(std::bit_cast<double>(later)) && is_whole(std::bit_cast<double>(earlier)))
    return static_cast<int64_t>(std::bit_cast<double>(later) - std::bit_cast<double>(earlier));
  const auto step = static_cast<int64_t>(later - earlier);
  if (static_cast<uint32_t>(step) == 0) return step >> 32;
  return step > -(int64_t{1} << 40) && step < int64_t{1} << 40 ? step : 0;
}

// Whether `value` is the current second of the real or the monotonic clock.
bool is_current_second(uint64_t value) {
  constexpr uint64_t kMaxLagSeconds = 10;
  const uint64_t uptime = Clock::now().time_since_epoch() / std::chrono::seconds(1);
  return std::ranges::any_of(
      std::array<uint64_t, 2>{uptime, static_cast<uint64_t>(std::time(nullptr))},
      [&](uint64_t now) { return value + kMaxLagSeconds - now <= 2 * kMaxLagSeconds; });
}

// Whether `word` of `sample` is a part of a current `timespec`.
bool is_current_time(const StateWord& word, const StateSample& sample) {
  return is_current_second(word.value) || (word.value < std::nano::den && &word != sample.words.data() &&
                                           is_current_second((&word - 1)->value));
}

// Whether `word` of `later` has changed by the time since `earlier`, in seconds or a smaller unit.
bool is_elapsed_time(const StateWord& word, uint64_t earlier_value, const StateSample& later,
                     const StateSample& earlier) {
  const double seconds = Seconds(later.time - earlier.time).count();
  const double tolerance = Seconds(std::max(later.max_age, earlier.max_age)).count() + seconds / 10;
  const int64_t step = subtract_integers(word.value, earlier_value);
  const double difference =
      std::abs(step != 0 ? static_cast<double>(step)
                         : std::bit_cast<double>(word.value) - std::bit_cast<double>(earlier_value));
  return std::ranges::any_of(std::array{1.0, 1e3, 1e6, 1e9}, [&](double units_per_second) {
    // A count of steps can grow by one in a second.
    if (units_per_second == 1.0 && step != 0) return false;
    return difference / units_per_second > seconds / 2 &&
           std::abs(difference / units_per_second - seconds) <= tolerance;
  });
}

// Whether a word has changed from `earlier_value` to `value` as the duration of the thread's sleep has: it is
// that duration, a summand or a factor.
bool is_delay(uint64_t value, uint64_t earlier_value, double seconds, double earlier_seconds) {
  constexpr double kEpsilon = 1e-9;
  constexpr double kResolutionSeconds = 1e-3;  // Of a system call's timeout.
  if (seconds <= 0 || earlier_seconds <= 0) return false;
  const auto to_number = [](uint64_t word) {
    return word < uint64_t{1} << 40 ? static_cast<double>(word) : std::bit_cast<double>(word);
  };
  const double number = to_number(value);
  const double earlier_number = to_number(earlier_value);
  if (seconds != earlier_seconds &&
      (std::abs(number - earlier_number - (seconds - earlier_seconds)) <= kEpsilon ||
       std::abs(number / earlier_number - seconds / earlier_seconds) <= kEpsilon))
    return true;
  return seconds >= 10 * kResolutionSeconds &&
         std::ranges::any_of(std::array{1.0, 1e3, 1e6}, [&](double unit) {
           return std::abs(number / unit - seconds) <= kResolutionSeconds &&
                  std::abs(earlier_number / unit - earlier_seconds) <= kResolutionSeconds;
         });
}

// Calls `visit` with the index in `earlier` of each word of `later`. Skips a register that only one knows.
void pair_words(const StateSample& earlier, const StateSample& later,
                absl::FunctionRef<void(size_t, const StateWord&)> visit) {
  size_t index = 0;
  for (const StateWord& word : later.words) {
    // Words with one key, such as the items of a dictionary with objects as its keys, are paired in order.
    while (index < earlier.words.size() && earlier.words[index].key < word.key) ++index;
    if (index < earlier.words.size() && earlier.words[index].key == word.key) visit(index++, word);
  }
}

Change compare_samples(const StateSample& earlier, const StateSample& later) {
  Change change = Change::kNone;
  int64_t counter_step = 0;  // The copies of one counter have equal steps.
  pair_words(earlier, later, [&](size_t index, const StateWord& word) {
    const uint64_t earlier_value = earlier.words[index].value;
    if (earlier_value == word.value || is_current_time(word, later)) return;
    const int64_t step = word.get_role() == StateWord::Role::kText
                             ? 0
                             : std::abs(subtract_integers(word.value, earlier_value));
    if (counter_step == 0) counter_step = step;
    change = std::max(change, step != 0 && step == counter_step ? Change::kCounter : Change::kValues);
  });
  return change;
}

bool have_different_rates(const ValueHistory::Counter& fast, const ValueHistory::Counter& slow) {
  if (fast.may_be_clock || slow.may_be_clock) return false;
  // Samples at different positions cover different times.
  constexpr double kMinDistance = 32;
  return fast.position == slow.position ? fast.distance > 1.1 * slow.distance
                                        : slow.distance >= kMinDistance && fast.rate > 2 * slow.rate;
}

}  // namespace

const ReferenceSamples::Reference* ReferenceSamples::find_or_add(uint32_t round, StateSample& sample) {
  std::ranges::stable_sort(sample.words, {}, &StateWord::key);
  if (const auto entry = references_.find(sample.position); entry != references_.end()) return &entry->second;
  if (word_count_ < kMaxWordCount || references_.size() < kMinReferenceCount) {
    word_count_ += sample.words.size() + 1;
    references_[sample.position] = {round, sample};
  }
  return nullptr;
}

size_t ReferenceSamples::count_bytes() const {
  return word_count_ * sizeof(StateWord) + references_.size() * kNodeBytes;
}

void RecurrenceHistory::add_sample(uint32_t round, StateSample sample) {
  if (!first_round_) first_round_ = round;
  if (round != first_round_) ++later_sample_count_;
  Position unlisted;
  Position& position = positions_.size() < kMaxDigestCount || positions_.contains(sample.position)
                           ? positions_[sample.position]
                           : unlisted;
  if (round != first_round_) ++position.sample_count;
  const auto record_match = [&](uint32_t earlier_round, Change change) {
    if (change == Change::kValues) return;
    // Within one round, the thread may have executed nothing between two samples.
    if (earlier_round == round) return;
    position.change = std::min(position.change, change);
    if (2 * earlier_round <= *first_round_ + round) match_numbers_[change] = later_sample_count_;
  };
  if (const auto* reference = references_.find_or_add(round, sample))
    record_match(reference->round, compare_samples(reference->sample, sample));
  const uint64_t digest = digest_values(std::span(sample.words)) + sample.position;
  if (const auto origin = first_rounds_.find(digest); origin != first_rounds_.end())
    record_match(origin->second, Change::kNone);
  if (first_rounds_.size() < kMaxDigestCount) first_rounds_.emplace(digest, round);
}

Change RecurrenceHistory::get_change() const {
  // At some positions, as between the items of a generator, a sample lacks the changing variables.
  Change frequent_change = Change::kNone;
  for (const auto& [key, position] : positions_) {
    if (position.sample_count >= kRecentSampleCount)
      frequent_change = std::max(frequent_change, position.change);
  }
  for (const auto& [change, number] : match_numbers_) {
    if (change == Change::kCounter && later_sample_count_ < kRecentSampleCount) break;
    if (number + 2 * kRecentSampleCount > later_sample_count_) return std::max(change, frequent_change);
  }
  return later_sample_count_ < kRecentSampleCount ? Change::kUnknown : Change::kValues;
}

size_t RecurrenceHistory::count_bytes() const {
  return references_.count_bytes() + (positions_.size() + first_rounds_.size()) * kNodeBytes;
}

void ValueHistory::add_sample(uint32_t round, StateSample sample) {
  const auto* reference = references_.find_or_add(round, sample);
  if (reference == nullptr) return;
  has_comparison_ |= reference->round != round;
  pair_words(reference->sample, sample, [&](size_t index, const StateWord& word) {
    const uint64_t first_value = reference->sample.words[index].value;
    auto entry = series_.find({sample.position, index});
    if (entry == series_.end()) {
      if (word.value == first_value || series_.size() == kMaxSeriesCount) return;
      entry = series_.emplace(std::pair(sample.position, index), Series{{first_value}, first_value}).first;
    }
    Series& series = entry->second;
    series.duration = sample.time - reference->sample.time;
    if (word.value == series.last_value) return;
    const int64_t step = subtract_integers(word.value, series.last_value);
    series.last_value = word.value;
    ++series.change_count;
    series.role = word.get_role();
    series.is_delay &= word.value == first_value || is_delay(word.value, first_value, sample.delay_seconds,
                                                             reference->sample.delay_seconds);
    series.has_recurred |= std::ranges::count(series.values, word.value) > 0;
    if (series.values.size() < kMaxValueCount) series.values.push_back(word.value);
    const bool is_time = is_current_time(word, sample);
    if (is_time || is_elapsed_time(word, first_value, sample, reference->sample)) ++series.clock_count;
    series.is_timestamp |= is_time || is_current_second(word.value / std::milli::den) ||
                           is_current_second(word.value / std::micro::den);
    // A double that counts from 0 is whole only from its second value on.
    series.is_integer = step != 0 && (series.is_integer || (series.change_count == 2 && first_value == 0));
    if (step != 0) (step > 0 ? series.has_increased : series.has_decreased) = true;
  });
}

std::vector<ValueHistory::Counter> ValueHistory::list_counters(uint32_t min_change_count) const {
  std::vector<Counter> counters;
  for (const auto& [key, series] : series_) {
    if (!series.is_monotonic_integer() || series.is_delay || series.change_count < min_change_count) continue;
    const auto distance =
        static_cast<double>(std::abs(subtract_integers(series.last_value, series.values[0])));
    const double rate = distance / Seconds(series.duration).count();
    if (series.is_clock() && (series.is_timestamp || rate > kMaxStepsPerSecond)) continue;
    if (distance > 0) counters.push_back({key.first, distance, rate, series.is_clock()});
  }
  return counters;
}

bool ValueHistory::is_formatted_variable(uint64_t position, const Series& text) const {
  const auto is_adjacent = [](uint64_t left, uint64_t right) { return left - right + 1 <= 2; };
  return std::ranges::any_of(series_, [&](const auto& entry) {
    const Series& variable = entry.second;
    return entry.first.first == position && variable.role == StateWord::Role::kVariable &&
           is_adjacent(variable.values[0], text.values[0]) &&
           is_adjacent(variable.last_value, text.last_value);
  });
}

Change ValueHistory::get_change(uint32_t min_change_count, std::span<const Counter> other_counters) const {
  for (const auto& [key, series] : series_) {
    if (series.is_clock() || series.is_delay || series.has_recurred || series.change_count < min_change_count)
      continue;
    // A value is new only if it does not follow from a counter, the time or the delay.
    if (series.role == StateWord::Role::kText ? !is_formatted_variable(key.first, series)
                                              : !series.is_integer)
      return Change::kValues;
  }
  std::vector<Counter> counters = list_counters(min_change_count);
  counters.insert(counters.end(), other_counters.begin(), other_counters.end());
  for (const Counter& fast : counters) {
    if (std::ranges::any_of(counters, [&](const Counter& slow) { return have_different_rates(fast, slow); }))
      return Change::kValues;
  }
  if (!has_comparison_) return Change::kUnknown;
  if (!counters.empty()) return Change::kCounter;
  return series_.empty() ? Change::kNone : Change::kCyclic;
}

size_t ValueHistory::count_irregular_words() const {
  return std::ranges::count_if(series_, [](const auto& entry) {
    return !entry.second.is_clock() && !entry.second.is_monotonic_integer();
  });
}

size_t ValueHistory::count_bytes() const {
  return references_.count_bytes() + series_.size() * (kNodeBytes + kMaxValueCount * sizeof(uint64_t));
}

}  // namespace tgfs::process
