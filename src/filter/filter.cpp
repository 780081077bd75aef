#include "filter/filter.h"

#include <algorithm>
#include <numeric>

namespace tgfs {

std::vector<uint32_t> sort_by_priority(std::span<const ContentSlot> slots) {
  std::vector<uint32_t> indexes(slots.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  // Contents share their first member only if a member has several.
  std::ranges::sort(indexes, {}, [slots](uint32_t index) {
    const ContentSlot& slot = slots[index];
    return std::pair(uint64_t{UINT32_MAX - slot.member_count} << 32 | slot.first_index, slot.digest.low);
  });
  return indexes;
}

}  // namespace tgfs
