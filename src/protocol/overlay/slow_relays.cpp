#include "protocol/overlay/slow_relays.h"

#include <algorithm>

namespace tgfs {
namespace {

constexpr int kSlowCount = 4;
// One pause delays the replies to all pending operations, and counts once.
constexpr Duration kMinCountInterval = std::chrono::milliseconds(500);
// If a larger fraction of the relays is repeatedly late, the cause is load, which a move only adds to.
constexpr size_t kMaxSlowFractionDivisor = 3;

}  // namespace

void SlowRelays::record_late_replies(const RangeSet& relays, size_t relay_count, TimePoint now) {
  remove_recovered_relays(now);
  relays.for_each([&](uint64_t relay) {
    Lateness& lateness = lateness_[relay];
    if (lateness.count > 0 && now - lateness.time < kMinCountInterval) return;
    lateness = {now, std::min(lateness.count + 1, kSlowCount)};
    const size_t late_count = std::ranges::count_if(
        lateness_, [](const auto& entry) { return entry.second.count >= kSlowCount - 1; });
    if (lateness.count == kSlowCount && late_count <= relay_count / kMaxSlowFractionDivisor)
      slow_relays_.insert(relay);
  });
}

void SlowRelays::remove_recovered_relays(TimePoint now) {
  std::erase_if(lateness_, [&](const auto& entry) {
    const bool has_recovered = now - entry.second.time >= kRecoveryTime;
    if (has_recovered) slow_relays_.erase(entry.first);
    return has_recovered;
  });
}

}  // namespace tgfs
