// Source lines and inlined calls from DWARF.
#pragma once

#include <elfutils/libdw.h>

#include "provider/symbols/elf_file.h"

namespace tgfs::unwind {

// Not thread-safe. `file` outlives it, and need not have DWARF sections.
class DebugInfo {
 public:
  explicit DebugInfo(const ElfFile& file);

  // Returns `.debug_frame`, or null.
  Dwarf_CFI* get_frame_information() { return dwarf_getcfi(dwarf_.get()); }

  // Returns `FUNCTION at FILE:LINE` for `function_name`, which contains `address`, and then for each call
  // that is inlined there, outermost first. A frame without line information is only its name.
  std::vector<std::string> format_source_frames(uint64_t address, std::string function_name);

 private:
  struct UnitRange {
    uint64_t start;
    uint64_t end;
    Dwarf_Die unit;
  };

  std::unique_ptr<Dwarf, decltype(&dwarf_end)> dwarf_;
  std::vector<UnitRange> unit_ranges_;  // dwarf_addrdie needs `.debug_aranges`, which clang does not emit.
};

}  // namespace tgfs::unwind
