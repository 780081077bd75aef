#include "provider/symbols/unit_index.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "provider/symbols/entries.h"

namespace tgfs::symbols {
namespace {

// Removes a little-endian number of `size` bytes from the start of `bytes`. Returns 0 at the end.
uint64_t take_number(std::span<const char>& bytes, size_t size) {
  uint64_t value = 0;
  if (bytes.size() >= size) std::memcpy(&value, bytes.data(), size);
  bytes = bytes.subspan(std::min(size, bytes.size()));
  return value;
}

}  // namespace

UnitIndex::UnitIndex(const DwarfFile& file) : dwarf_(file.get_handle()) {
  read_address_ranges(file.find_section(".debug_aranges"));
}

void UnitIndex::read_address_ranges(std::span<const char> section) {
  constexpr size_t kTupleBytes = 2 * sizeof(uint64_t);
  while (!section.empty()) {
    const char* set_start = section.data();
    uint64_t length = take_number(section, sizeof(uint32_t));
    const size_t offset_size = length == UINT32_MAX ? sizeof(uint64_t) : sizeof(uint32_t);
    if (length == UINT32_MAX) length = take_number(section, sizeof(uint64_t));
    if (length > section.size()) return;
    std::span<const char> set = section.first(length);
    section = section.subspan(length);
    take_number(set, sizeof(uint16_t));  // The version.
    const uint64_t unit_offset = take_number(set, offset_size);
    // The sizes of an address and of a segment selector.
    if (take_number(set, sizeof(uint16_t)) != sizeof(uint64_t)) continue;
    set = set.subspan(std::min(set.size(), static_cast<size_t>(set_start - set.data()) % kTupleBytes));
    while (set.size() >= kTupleBytes) {
      const uint64_t start = take_number(set, sizeof(uint64_t));
      const uint64_t size = take_number(set, sizeof(uint64_t));
      if (!is_discarded_address(start)) ranges_.push_back({start, start + size, unit_offset});
    }
  }
}

std::optional<Dwarf_Die> UnitIndex::read_unit_entry(Dwarf_Off unit_offset, Dwarf_Off& next_offset) const {
  size_t header_size = 0;
  Dwarf_Die unit;
  if (dwarf_nextcu(dwarf_, unit_offset, &next_offset, &header_size, nullptr, nullptr, nullptr) != 0 ||
      dwarf_offdie(dwarf_, unit_offset + header_size, &unit) == nullptr) {
    return std::nullopt;
  }
  return unit;
}

void UnitIndex::scan_units() {
  has_scanned_units_ = true;
  std::set<Dwarf_Off> indexed_units;
  for (const UnitRange& range : ranges_) indexed_units.insert(range.unit_offset);
  Dwarf_Off next_offset = 0;
  for (UnitRange range{}; auto unit = read_unit_entry(range.unit_offset, next_offset);
       range.unit_offset = next_offset) {
    if (indexed_units.contains(range.unit_offset)) continue;
    Dwarf_Addr base = 0;
    for (ptrdiff_t offset = 0;
         (offset = dwarf_ranges(&*unit, offset, &base, &range.start, &range.end)) > 0;) {
      if (!is_discarded_address(range.start)) ranges_.push_back(range);
    }
  }
}

std::optional<Dwarf_Die> UnitIndex::find_indexed_unit(uint64_t address) {
  if (ranges_.empty() && !has_scanned_units_) scan_units();
  const auto range = std::ranges::find_if(
      ranges_, [address](const UnitRange& other) { return other.start <= address && address < other.end; });
  Dwarf_Off next_offset = 0;
  return range == ranges_.end() ? std::nullopt : read_unit_entry(range->unit_offset, next_offset);
}

std::optional<Dwarf_Die> UnitIndex::find_unit(uint64_t address) {
  if (const auto unit = find_indexed_unit(address); unit || has_scanned_units_) return unit;
  scan_units();
  return find_indexed_unit(address);
}

}  // namespace tgfs::symbols
