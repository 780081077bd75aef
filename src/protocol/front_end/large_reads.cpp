#include "protocol/front_end/large_reads.h"

#include <algorithm>

namespace tgfs {

constexpr Duration kEntryLifetime = std::chrono::seconds(10);

bool LargeReads::contains(const Digest& key, TimePoint now) {
  std::erase_if(entries_, [now](const auto& entry) { return entry.second.expiry <= now; });
  return entries_.contains(key);
}

Status LargeReads::admit_read(const Digest& key, TimePoint now, const SharedReservation& memory) {
  if (!contains(key, now)) return {};
  const Status status = memory->reserve(entries_.at(key).byte_count);
  const auto holds_memory = [](const auto& entry) { return !entry.second.memory.expired(); };
  return std::ranges::any_of(entries_, holds_memory) ? status : Status();
}

void LargeReads::raise_size(const Digest& key, TimePoint now, const SharedReservation& memory,
                            uint64_t byte_count) {
  Entry& entry = entries_[key];
  if (byte_count >= entry.byte_count) entry = {byte_count, now + kEntryLifetime, memory};
}

}  // namespace tgfs
