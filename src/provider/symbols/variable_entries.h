// The locations of variables, from their DWARF entries.
#pragma once

#include <span>

#include "provider/symbols/line_rows.h"
#include "provider/symbols/variable.h"

namespace tgfs::symbols {

// Where a frame is. The default is the scope of a global.
struct FrameScope {
  std::optional<Dwarf_Die> function;  // Gives the frame base.
  FunctionParts parts;
  uint64_t address = 0;  // Link-time.
};

VariableLocation read_location(Dwarf_Die variable, const FrameScope& scope = {});

// Returns nothing if `entry` lacks the attribute, which is a constant, an expression or a variable.
std::optional<Quantity> read_quantity(Dwarf_Die entry, unsigned attribute_name, const FrameScope& scope);

// Describes the call that returns to the link-time `address` + 1. `scopes` contain `address`.
CallSite describe_call_site(std::span<Dwarf_Die> scopes, uint64_t address);

// Falls back to the plain name.
std::string_view get_linkage_name(Dwarf_Die entry);

}  // namespace tgfs::symbols
