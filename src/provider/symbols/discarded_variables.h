// gold gives a variable of a discarded section its offset in that section as its address, and other
// linkers give a thread-local one the offset 0.
#pragma once

#include "provider/symbols/dwarf_file.h"

namespace tgfs::symbols {

// Whether `is_discarded_variable` needs `section` in its DwarfFile.
bool is_symbol_section(const Section& section);
// Whether the symbol table of `file` contradicts the address of the global variable `entry`. `storage` is its
// COMMON block, or else `entry`.
bool is_discarded_variable(const DwarfFile& file, Dwarf_Die entry, Dwarf_Die storage);

}  // namespace tgfs::symbols
