// The compilation unit that contains an address.
#pragma once

#include <optional>

#include "provider/symbols/dwarf_file.h"

namespace tgfs::symbols {

// libdw's own index, dwarf_addrdie, reads the header of every unit, and so all of a compressed `.debug_info`.
// It also misses the units that `.debug_aranges` omits, as clang's are by default.
class UnitIndex {
 public:
  explicit UnitIndex(const DwarfFile& file);

  // Uses only `.debug_aranges`, if the file has it.
  std::optional<Dwarf_Die> find_indexed_unit(uint64_t address);
  // Visits every unit, once, if `.debug_aranges` does not cover `address`.
  std::optional<Dwarf_Die> find_unit(uint64_t address);

 private:
  struct UnitRange {
    uint64_t start;
    uint64_t end;
    Dwarf_Off unit_offset;
  };

  void read_address_ranges(std::span<const char> section);
  void scan_units();
  std::optional<Dwarf_Die> read_unit_entry(Dwarf_Off unit_offset, Dwarf_Off& next_offset) const;

  Dwarf* dwarf_;
  std::vector<UnitRange> ranges_;
  bool has_scanned_units_ = false;
};

}  // namespace tgfs::symbols
