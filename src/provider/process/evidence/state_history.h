// Compares the samples of a thread's state with its earlier ones.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/common/digest.h"
#include "base/common/time.h"

namespace tgfs::process {

// A register, a word of memory or a Python variable.
struct StateWord {
  // These are in the two highest bits of `key`.
  enum class Role : uint8_t {
    kOther,
    kVariable,  // An integer of an interpreter, but no length and no position of an iterator.
    kText       // A number within a string.
  };
  static constexpr int kRoleShift = 62;

  static uint64_t make_key(uint64_t hash, Role role) {
    return (hash & ((uint64_t{1} << kRoleShift) - 1)) | static_cast<uint64_t>(role) << kRoleShift;
  }
  Role get_role() const { return static_cast<Role>(key >> kRoleShift); }

  uint64_t key;  // Identifies it in every sample with the same position.
  uint64_t value;
};

struct StateSample {
  uint64_t position = 0;  // A digest of the instruction and of its callers.
  std::vector<StateWord> words;
  TimePoint time;
  Duration max_age{};        // Of the words: the timeout of the thread's wait.
  double delay_seconds = 0;  // The duration that the thread has passed to its current sleep, if it is known.
};

enum class Change : uint8_t {
  kUnknown,  // Too few samples are comparable.
  kNone,
  kCyclic,   // Only clocks, delays, and words that return to earlier values.
  kCounter,  // Also integers that move in one direction at one rate, as a count of retries does.
  kValues    // Results of a computation.
};

// The first sample at each position, up to fixed limits.
class ReferenceSamples {
 public:
  struct Reference {
    uint32_t round;
    StateSample sample;
  };

  // Sorts the words of `sample`. Returns null if its position is new.
  const Reference* find_or_add(uint32_t round, StateSample& sample);
  size_t count_bytes() const;

 private:
  std::map<uint64_t, Reference> references_;
  size_t word_count_ = 0;
};

// For samples at random instructions of a computation. An endless loop returns to its earlier states.
class RecurrenceHistory {
 public:
  // `round` never decreases.
  void add_sample(uint32_t round, StateSample sample);
  // Returns the least change from the first half of the rounds to any recent sample, or the larger one of a
  // position with many samples.
  Change get_change() const;
  size_t count_bytes() const;

 private:
  struct Position {
    size_t sample_count = 0;
    Change change = Change::kValues;  // The least since an earlier round.
  };

  ReferenceSamples references_;
  std::map<uint64_t, Position> positions_;
  std::map<uint64_t, uint32_t> first_rounds_;  // By the digest of a sample.
  std::optional<uint32_t> first_round_;
  size_t later_sample_count_ = 0;           // After the first round.
  std::map<Change, size_t> match_numbers_;  // `later_sample_count_` at the last match with this change.
};

// For samples at a few fixed positions, such as the waits of a loop. Follows the values of each word.
class ValueHistory {
 public:
  struct Counter {
    uint64_t position;
    double distance;
    double rate;        // In a second.
    bool may_be_clock;  // It grows by one in a millisecond or a microsecond, as a counter can by chance.
  };

  // `round` never decreases.
  void add_sample(uint32_t round, StateSample sample);
  // A word with fewer than `min_change_count` changes counts as cyclic. `other_counters` are compared with
  // those of this history.
  Change get_change(uint32_t min_change_count, std::span<const Counter> other_counters = {}) const;
  std::vector<Counter> list_counters(uint32_t min_change_count) const;
  // Returns the number of words that have changed, and are neither clocks nor counters.
  size_t count_irregular_words() const;
  size_t count_bytes() const;

 private:
  struct Series {
    std::vector<uint64_t> values;  // The first distinct ones.
    uint64_t last_value = 0;
    uint32_t change_count = 0;
    uint32_t clock_count = 0;  // The changes that fit a clock.
    Duration duration{};
    bool has_recurred = false;
    bool is_integer = true;
    bool has_increased = false;
    bool has_decreased = false;
    bool is_timestamp = false;  // Its value is the current time.

    bool is_delay = true;  // Each change was that of StateSample::delay_seconds.
    StateWord::Role role = StateWord::Role::kOther;

    bool is_clock() const { return 2 * clock_count >= change_count; }
    bool is_monotonic_integer() const { return is_integer && has_increased != has_decreased; }
  };

  // Whether an integer variable at `position` has had the first and the last value of `text`, give or take 1.
  bool is_formatted_variable(uint64_t position, const Series& text) const;

  ReferenceSamples references_;
  std::map<std::pair<uint64_t, size_t>, Series> series_;  // By position, and index in its reference.
  bool has_comparison_ = false;
};

template <typename Value>
uint64_t digest_values(std::span<Value> values) {
  return compute_digest({reinterpret_cast<const char*>(values.data()), values.size_bytes()}).low;
}

}  // namespace tgfs::process
