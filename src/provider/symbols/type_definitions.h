// The definition of a structure or class that a unit only declares.
#pragma once

#include "provider/symbols/entries.h"

namespace tgfs::symbols {

// Returns `type` unless it is a declaration, and other units of its file agree on a definition. The first
// such call visits the outer entries of every unit.
Dwarf_Die find_type_definition(Dwarf_Die type);

}  // namespace tgfs::symbols
