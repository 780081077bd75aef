// Tells a loop that advances from one that does not, by samples of the values that it works with.
#pragma once

#include <cstddef>
#include <cstdint>
#include <unordered_map>
#include <utility>
#include <vector>

namespace tgfs::process {

struct StateSample {
  uint64_t position = 0;  // A digest of the instruction and of its callers.
  // Registers, stack words or variables. A key identifies one of them in every sample.
  std::vector<std::pair<uint64_t, uint64_t>> values;
};

// The samples come in rounds, one for each read. Its memory is bounded.
class StateHistory {
 public:
  // `round` never decreases.
  void add_sample(uint32_t round, const StateSample& sample);

  // Returns the share of the samples of `last_round` that equal a sample of the first half of the rounds. A
  // deterministic loop that returns to a state never leaves the cycle.
  double compute_recurrence(uint32_t last_round) const;
  // Returns the number of independent values that have only grown or only shrunk.
  size_t count_monotonic_series() const;
  // Whether a value has kept changing over a wide range, as a computed result does and an index does not.
  bool has_varying_result() const;
  // Whether a value has been the NaN of an invalid operation in every sample.
  bool has_constant_nan() const;
  // Whether any value differed between two samples.
  bool has_changed_value() const;
  size_t get_position_count() const { return position_count_; }

 private:
  struct Series {
    int64_t first = 0;
    int64_t last = 0;
    uint32_t first_round = 0;
    uint32_t last_round = 0;
    uint32_t sample_count = 0;
    uint32_t increase_count = 0;
    uint32_t decrease_count = 0;
    uint32_t large_step_count = 0;
    uint32_t repeat_count = 0;          // Changes to a value in `early_values`.
    std::vector<int64_t> early_values;  // Empty while the value is constant.

    void add_value(uint32_t round, int64_t value);
  };

  std::unordered_map<uint64_t, Series> series_;
  std::unordered_map<uint64_t, uint32_t> first_rounds_;  // By the digest of a sample.
  std::vector<uint32_t> last_round_origins_;  // For each sample of the last round, its first round.
  uint32_t last_round_ = 0;
  uint64_t first_position_ = 0;
  size_t position_count_ = 0;  // Counts up to 2.
};

// Combines two values into a digest that depends on their order.
uint64_t combine_digests(uint64_t first, uint64_t second);

}  // namespace tgfs::process
