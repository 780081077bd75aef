#include "provider/process/evidence/state_history.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ctime>
#include <utility>

namespace tgfs::process {
namespace {

constexpr size_t kMaxWordCount = 8192;
constexpr size_t kMinReferenceCount = 4;  // A loop can poll with several calls.
constexpr size_t kMaxDigestCount = 1024;
// A cycle of a few hundred states recurs within this many samples.
constexpr size_t kRecentSampleCount = 32;
constexpr uint64_t kMaxClockLagSeconds = 10;
constexpr uint32_t kMaxUncomparedRoundCount = 3;

// Returns the difference of two integers, in either half of the word or as doubles, or 0 for other values.
int64_t subtract_counters(uint64_t later, uint64_t earlier) {
  const auto is_whole = [](double value) {
    return std::abs(value) >= 1 && std::abs(value) < 0x1p52 && value == std::trunc(value);
  };
  if (is_whole(std::bit_cast<double>(later)) && is_whole(std::bit_cast<double>(earlier)))
    return static_cast<int64_t>(std::bit_cast<double>(later) - std::bit_cast<double>(earlier));
  const auto step = static_cast<int64_t>(later - earlier);
  if (static_cast<uint32_t>(step) == 0) return step >> 32;
  return step > -(int64_t{1} << 40) && step < int64_t{1} << 40 ? step : 0;
}

bool is_near_second(uint64_t value, uint64_t second) {
  return value + kMaxClockLagSeconds - second <= 2 * kMaxClockLagSeconds;
}

// Whether `words[index]` is `time` in seconds or nanoseconds, or the fraction of such a second. `other_value`
// is that of the same word at `other_time`.
bool is_current_time(std::span<const StateWord> words, size_t index, TimePoint time, uint64_t other_value,
                     TimePoint other_time) {
  const auto get_uptime = [](TimePoint point) {
    return static_cast<uint64_t>(point.time_since_epoch() / std::chrono::seconds(1));
  };
  const uint64_t uptime = get_uptime(time);
  const uint64_t now = static_cast<uint64_t>(std::time(nullptr)) - (get_uptime(Clock::now()) - uptime);
  const auto is_clock_offset = [&](const StateWord& word) {
    return is_near_second(word.value, now - uptime);
  };
  const auto is_second = [&](uint64_t value) {
    return is_near_second(value, now) || is_near_second(value, uptime);
  };
  const uint64_t value = words[index].value;
  // A counter can pass the uptime, but not at the rate of a clock.
  if (is_near_second(value, uptime))
    return other_value == 0 || is_near_second(other_value, get_uptime(other_time));
  if (is_second(value) || is_clock_offset(words[index])) return true;
  if (value >= std::nano::den) return is_second(value / std::nano::den);
  // libevent keeps microseconds without their second, shortly before the offset between the two clocks.
  const std::span neighbors = words.subspan(std::max<size_t>(index, 1) - 1);
  return is_second(neighbors.front().value) ||
         std::ranges::any_of(neighbors.first(std::min<size_t>(neighbors.size(), 8)), is_clock_offset);
}

// Whether two doubles differ by the time between their samples, in seconds or a smaller unit.
bool is_elapsed_time(uint64_t value, uint64_t earlier_value, const StateSample& later,
                     const StateSample& earlier) {
  if (!later.max_age || !earlier.max_age) return false;
  using Seconds = std::chrono::duration<double>;
  const double seconds = Seconds(later.time - earlier.time).count();
  const double tolerance = Seconds(std::max(*later.max_age, *earlier.max_age)).count() + seconds / 10;
  const double difference = std::abs(std::bit_cast<double>(value) - std::bit_cast<double>(earlier_value));
  return std::ranges::any_of(std::array{1.0, 1e3, 1e6, 1e9}, [&](double units_per_second) {
    return difference / units_per_second > seconds / 2 &&
           std::abs(difference / units_per_second - seconds) <= tolerance;
  });
}

// A register that only one of the samples knows is skipped.
Change compare_samples(const StateSample& earlier, const StateSample& later,
                       std::span<const StateWord> later_words) {
  Change change = Change::kNone;
  int64_t counter_step = 0;  // The copies of one counter have equal steps.
  int64_t frame_step = 0;
  auto next = earlier.words.begin();
  for (const StateWord& word : later_words) {
    // Words with one key, such as the items of a dictionary with objects as its keys, are paired in order.
    while (next != earlier.words.end() && next->key < word.key) ++next;
    if (next == earlier.words.end() || next->key != word.key) continue;
    const auto match = next++;
    if (match->value == word.value) continue;
    const bool is_flag =
        word.is_global && (word.value ^ match->value) == 1 && static_cast<uint32_t>(word.value) <= 1;
    // libevent caches the time only during a poll, and then clears it.
    const bool is_time = word.value == 0 ? is_current_time(earlier.words, match - earlier.words.begin(),
                                                           earlier.time, 0, later.time)
                                         : is_current_time(later_words, &word - later_words.data(),
                                                           Clock::now(), match->value, earlier.time);
    if (is_flag || is_time) {
      change = std::max(change, Change::kClocks);
      continue;
    }
    const int64_t step = std::abs(subtract_counters(word.value, match->value));
    if (step == 0 && is_elapsed_time(word.value, match->value, later, earlier)) {
      change = std::max(change, Change::kCounter);
      continue;
    }
    if (counter_step == 0) counter_step = step;
    if (frame_step == 0 && !word.is_global) frame_step = step;
    if (step == 0 || (!word.is_global && step != frame_step)) return Change::kOther;
    change = std::max(change, step == counter_step ? Change::kCounter : Change::kGlobalIntegers);
  }
  return change;
}

}  // namespace

void StateHistory::start_round(uint32_t round) {
  for (auto& [position, reference] : references_) {
    if (reference.initial_change == Change::kUnknown)
      reference.initial_change = reference.round == first_round_ ? Change::kNone : last_change_;
  }
  if (!first_round_) first_round_ = last_compared_round_ = round;
  last_round_ = round;
  last_change_ = Change::kUnknown;
}

void StateHistory::add_sample(uint32_t round, StateSample sample) {
  if (!first_round_ || round != last_round_) start_round(round);
  if (round != first_round_) ++later_sample_count_;
  std::vector<StateWord> compared_words(sample.words.begin() + std::ptrdiff_t(sample.cyclic_word_count),
                                        sample.words.end());
  for (auto* words : {&sample.words, &compared_words})
    std::ranges::stable_sort(*words, {}, [](const StateWord& word) -> uint64_t { return word.key; });

  const uint64_t digest = digest_values(std::span(sample.words)) + sample.position;
  if (const auto origin = first_rounds_.find(digest); origin != first_rounds_.end()) {
    record_match(origin->second, Change::kNone);
    if (origin->second == first_round_ && round != first_round_) last_change_ = Change::kNone;
  }
  if (first_rounds_.size() < kMaxDigestCount) first_rounds_.emplace(digest, round);

  if (const auto entry = references_.find(sample.position); entry != references_.end()) {
    const Reference& reference = entry->second;
    const Change change = compare_samples(reference.sample, sample, compared_words);
    record_match(reference.round, change);
    has_other_change_ |= change == Change::kOther;
    if (reference.initial_change == Change::kUnknown) return;
    last_change_ = std::min(last_change_, std::max(change, reference.initial_change));
    if (std::max(change, reference.initial_change) < Change::kOther) last_match_number_ = later_sample_count_;
    last_compared_round_ = round;
  } else if (word_count_ < kMaxWordCount || references_.size() < kMinReferenceCount) {
    word_count_ += sample.words.size() + 1;
    references_[sample.position] = {round, sample};
  }
}

void StateHistory::record_match(uint32_t earlier_round, Change change) {
  // Within one round, the thread may have executed nothing between two samples.
  if (earlier_round == last_round_) return;
  if (change < Change::kOther && 2 * earlier_round <= *first_round_ + last_round_)
    match_numbers_[static_cast<size_t>(change)] = later_sample_count_;
}

Change StateHistory::get_change(bool is_busy) const {
  if (!is_busy) {
    const uint32_t uncompared_count = last_round_ - last_compared_round_;
    const bool has_left = uncompared_count >= kMaxUncomparedRoundCount && 4 * uncompared_count > last_round_;
    return has_left ? Change::kOther : last_change_;
  }
  for (const Change change : {Change::kNone, Change::kClocks, Change::kCounter, Change::kGlobalIntegers}) {
    const size_t number = match_numbers_[static_cast<size_t>(change)];
    if (number > 0 && number + 2 * kRecentSampleCount > later_sample_count_) return change;
    if (later_sample_count_ < kRecentSampleCount) return Change::kUnknown;
  }
  return Change::kOther;
}

size_t StateHistory::count_bytes() const {
  constexpr size_t kNodeBytes = 96;
  return word_count_ * sizeof(StateWord) + (first_rounds_.size() + references_.size()) * kNodeBytes;
}

}  // namespace tgfs::process
