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

// Whether the word has followed the time, in any usual unit.
bool is_clock(uint64_t later, uint64_t earlier, double elapsed_seconds) {
  const double real_step = std::bit_cast<double>(later) - std::bit_cast<double>(earlier);
  const auto integer_step = static_cast<double>(static_cast<int64_t>(later - earlier));
  return std::ranges::any_of(
      std::array{real_step, integer_step / 1e3, integer_step / 1e6, integer_step / 1e9},
      [&](double seconds) { return std::abs(std::abs(seconds) - elapsed_seconds) < elapsed_seconds / 3; });
}

// Whether the word is the first of a timespec or timeval with the time of day, the uptime, or their
// difference.
bool is_current_second(uint64_t value) {
  const auto now = static_cast<uint64_t>(std::time(nullptr));
  const auto uptime = static_cast<uint64_t>(Clock::now().time_since_epoch() / std::chrono::seconds(1));
  return std::ranges::any_of(std::array{now, uptime, now - uptime}, [&](uint64_t time) {
    return value + kMaxClockLagSeconds - time <= 2 * kMaxClockLagSeconds;
  });
}

// A register that only one of the samples knows is skipped.
Change compare_samples(const StateSample& earlier, const StateSample& later) {
  const double elapsed_seconds = std::chrono::duration<double>(later.time - earlier.time).count();
  Change change = Change::kNone;
  bool has_falling_counter = false;
  int64_t counter_step = 0;  // The copies of one counter have equal steps.
  auto next = earlier.words.begin();
  for (const StateWord& word : later.words) {
    // Words with one key, such as the items of a dictionary with objects as its keys, are paired in order.
    while (next != earlier.words.end() && next->key < word.key) ++next;
    if (next == earlier.words.end() || next->key != word.key) continue;
    const auto match = next++;
    if (match->value == word.value) continue;
    const bool is_fraction = &word != later.words.data() && word.value < 1'000'000'000;
    if (is_clock(word.value, match->value, elapsed_seconds) || is_current_second(word.value) ||
        (is_fraction && is_current_second((&word - 1)->value))) {
      change = std::max(change, Change::kClocks);
      continue;
    }
    const int64_t step = subtract_counters(word.value, match->value);
    if (!word.is_on_heap && counter_step == 0) counter_step = std::abs(step);
    // On the heap, any counter may grow and one may fall, as a library's flag or microseconds do.
    const bool is_counter = word.is_on_heap ? step > 0 || !std::exchange(has_falling_counter, true)
                                            : std::abs(step) == counter_step;
    if (step == 0 || !is_counter) return Change::kOther;
    change = Change::kCounter;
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
  std::ranges::stable_sort(sample.words, {}, [](const StateWord& word) -> uint64_t { return word.key; });

  const uint64_t digest = digest_values(std::span(sample.words)) + sample.position;
  if (const auto origin = first_rounds_.find(digest); origin != first_rounds_.end())
    record_match(origin->second, Change::kNone);
  if (first_rounds_.size() < kMaxDigestCount) first_rounds_.emplace(digest, round);

  if (const auto entry = references_.find(sample.position); entry != references_.end()) {
    const Reference& reference = entry->second;
    const Change change = compare_samples(reference.sample, sample);
    record_match(reference.round, change);
    if (reference.initial_change == Change::kUnknown) return;
    last_change_ = std::min(last_change_, std::max(change, reference.initial_change));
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
  for (const Change change : {Change::kNone, Change::kClocks, Change::kCounter}) {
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
