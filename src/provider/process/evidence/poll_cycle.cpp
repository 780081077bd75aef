#include "provider/process/evidence/poll_cycle.h"

#include <algorithm>

namespace tgfs::process {

bool PollCycle::add_sample(uint32_t round, const StateSample& frames) {
  constexpr size_t kMaxStateCount = 1024;
  if (first_rounds_.empty()) end_round_ = round + 1;
  const uint64_t digest = digest_values(std::span(frames.words)) + frames.position;
  if (first_rounds_.size() == kMaxStateCount && !first_rounds_.contains(digest)) return false;
  if (first_rounds_.emplace(digest, round).first->second >= end_round_) return false;
  end_round_ = std::max(end_round_, round);
  return true;
}

size_t PollCycle::count_bytes() const {
  constexpr size_t kNodeBytes = 64;
  return first_rounds_.size() * kNodeBytes;
}

}  // namespace tgfs::process
