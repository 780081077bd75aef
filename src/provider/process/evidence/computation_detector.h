// Detects a computation that interrupts a thread's loop of waits or polls, or its short busy loop.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <span>

namespace tgfs::process {

class ComputationDetector {
 public:
  // `positions` are those of the round's samples outside a wait or poll. `has_new_states` tells whether the
  // thread has passed more states than lie between two waits.
  void add_round(uint32_t round, size_t sample_count, std::span<const uint64_t> positions,
                 bool has_new_states);
  // Returns the first round that was mostly at new positions, although most earlier ones were not.
  std::optional<uint32_t> get_first_round() const { return first_round_; }
  size_t count_bytes() const;

 private:
  std::set<uint64_t> positions_;
  uint32_t round_count_ = 0;
  uint32_t steady_round_count_ = 0;
  std::optional<uint32_t> first_round_;
};

}  // namespace tgfs::process
