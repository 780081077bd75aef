// Descriptions of variables from their DWARF entries.
#pragma once

#include <span>

#include "provider/symbols/variable.h"

namespace tgfs::symbols {

// Returns the location of `variable` at the link-time `address`. `function` gives the frame base; it is null
// for a global.
VariableLocation read_location(Dwarf_Die variable, Dwarf_Die* function, uint64_t address);

// Describes `variable`, or the member of it that `member_names` select, also through pointers. Returns
// nothing if there is no such member. Leaves the name empty.
std::optional<Variable> describe_variable(Dwarf_Die variable, VariableLocation location,
                                          std::span<const std::string_view> member_names = {});

// Describes the call that returns to the link-time `address` + 1. `scopes` contain `address`.
CallSite describe_call_site(std::span<Dwarf_Die> scopes, uint64_t address);

// Falls back to the plain name.
std::string_view get_linkage_name(Dwarf_Die entry);

// Whether `entry` has `name`. Fortran ignores case.
bool has_name(Dwarf_Die entry, std::string_view name);

}  // namespace tgfs::symbols
