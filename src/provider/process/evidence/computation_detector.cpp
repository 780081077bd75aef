#include "provider/process/evidence/computation_detector.h"

#include <algorithm>

namespace tgfs::process {

void ComputationDetector::add_round(uint32_t round, size_t sample_count, std::span<const uint64_t> positions,
                                    bool has_new_states) {
  constexpr size_t kMaxPositionCount = 1024;
  if (first_round_ || positions_.size() > kMaxPositionCount) return;
  const size_t new_count =
      std::ranges::count_if(positions, [&](uint64_t position) { return !positions_.contains(position); });
  if (has_new_states && 4 * new_count > 3 * sample_count && 2 * steady_round_count_ > round_count_)
    first_round_ = round;
  ++round_count_;
  if (4 * new_count <= sample_count) ++steady_round_count_;
  positions_.insert(positions.begin(), positions.end());
}

size_t ComputationDetector::count_bytes() const {
  constexpr size_t kNodeBytes = 48;
  return positions_.size() * kNodeBytes;
}

}  // namespace tgfs::process
