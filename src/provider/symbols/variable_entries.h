// Descriptions of variables from their DWARF entries.
#pragma once

#include <span>

#include "provider/symbols/line_rows.h"
#include "provider/symbols/variable.h"

namespace tgfs::symbols {

// Returns the location of `variable` at the link-time `address`. `function` gives the frame base; it is null
// for a global.
VariableLocation read_location(Dwarf_Die variable, Dwarf_Die* function, uint64_t address);

// The same for a variable of a frame, whose location may not hold in all `parts` of `function`.
VariableLocation read_frame_location(Dwarf_Die variable, Dwarf_Die* function, const FunctionParts& parts,
                                     uint64_t address);

// A variable, or a member of one.
struct LocatedEntry {
  Dwarf_Die entry;
  VariableLocation location;  // Meaningless for a static member.
  uint64_t bit_offset = 0;
};

// Returns the member `name` of `object`, also through pointers, or several if the name is ambiguous.
std::vector<LocatedEntry> select_member(const LocatedEntry& object, std::string_view name);

// Leaves the name empty.
Variable describe_variable(LocatedEntry located);

// Describes the call that returns to the link-time `address` + 1. `scopes` contain `address`.
CallSite describe_call_site(std::span<Dwarf_Die> scopes, uint64_t address);

// Falls back to the plain name.
std::string_view get_linkage_name(Dwarf_Die entry);

}  // namespace tgfs::symbols
