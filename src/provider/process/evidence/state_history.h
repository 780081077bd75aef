// Compares the samples of a thread's state with its earlier ones.
#pragma once

#include <array>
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
  uint64_t key : 63;       // Identifies it in every sample with the same position.
  uint64_t is_global : 1;  // It is outside the frames, and so may be a library's own flag.
  uint64_t value;
};

struct StateSample {
  uint64_t position = 0;  // A digest of the instruction and of its callers.
  std::vector<StateWord> words;
  size_t cyclic_word_count = 0;  // This many leading words are known to recur, so they are not compared.
  TimePoint time;
  std::optional<Duration> max_age;  // Of the words, if the thread is in a wait with a timeout.
};

// The difference between two samples with one position. kClocks includes global flags.
enum class Change : uint8_t { kNone, kClocks, kCounter, kGlobalIntegers, kOther, kUnknown };

// Keeps a digest of each sample, and the words of the first sample at each position, up to fixed limits.
class StateHistory {
 public:
  // `round` never decreases.
  void add_sample(uint32_t round, StateSample sample);

  // For a thread that mostly waits, returns the least change from the first round to the last. The samples of
  // a busy thread are at random points of its loop, so any recent one is compared with the first half.
  Change get_change(bool is_busy) const;
  size_t get_distinct_state_count() const { return first_rounds_.size(); }
  size_t get_later_sample_count() const { return later_sample_count_; }
  // Returns the number of samples since the last one with a change below Change::kOther.
  size_t get_unmatched_sample_count() const { return later_sample_count_ - last_match_number_; }
  // Whether any two samples at one position had Change::kOther.
  bool has_other_change() const { return has_other_change_; }
  size_t count_bytes() const;

 private:
  struct Reference {
    uint32_t round;
    StateSample sample;
    Change initial_change = Change::kUnknown;  // From the first round to `round`.
  };

  void start_round(uint32_t round);
  void record_match(uint32_t earlier_round, Change change);

  std::map<uint64_t, Reference> references_;   // By position.
  std::map<uint64_t, uint32_t> first_rounds_;  // By the digest of a sample.
  size_t word_count_ = 0;
  std::optional<uint32_t> first_round_;
  uint32_t last_round_ = 0;
  uint32_t last_compared_round_ = 0;  // The last one that had a position of the first.
  Change last_change_ = Change::kUnknown;
  size_t later_sample_count_ = 0;          // After the first round.
  std::array<size_t, 4> match_numbers_{};  // By Change, `later_sample_count_` at the last such match.
  size_t last_match_number_ = 0;
  bool has_other_change_ = false;
};

template <typename Value>
uint64_t digest_values(std::span<Value> values) {
  return compute_digest({reinterpret_cast<const char*>(values.data()), values.size_bytes()}).low;
}

}  // namespace tgfs::process
