// Navigation among DWARF's entries.
#pragma once

#include <elfutils/libdw.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "provider/symbols/line_rows.h"

namespace tgfs::symbols {

// Ends a recursion in corrupt data.
inline constexpr int kMaxEntryDepth = 256;

// Linkers replace the start of code that they discard with 0 or 1, or with one of the two highest addresses.
inline bool is_discarded_address(uint64_t address) { return address <= 1 || address >= UINT64_MAX - 1; }

// Each also looks at the entry's abstract origin and specification.
std::string_view find_string(Dwarf_Die entry, unsigned attribute_name);
// Returns nothing if the attribute is not a constant.
std::optional<uint64_t> find_number(Dwarf_Die entry, unsigned attribute_name);
std::optional<Dwarf_Die> find_reference(Dwarf_Die entry, unsigned attribute_name);

// Returns the type of `entry` without typedefs and qualifiers, also from a type unit.
std::optional<Dwarf_Die> find_plain_type(Dwarf_Die entry);
bool is_reference(Dwarf_Die type);
// Whether `entry` has `name`. Fortran ignores case.
bool has_name(Dwarf_Die entry, std::string_view name);

std::vector<Dwarf_Die> list_children(Dwarf_Die entry);
// Also true of a class and a union.
bool is_structure(int tag);
bool is_named_scope(int tag);
// Follows the abstract origins and specifications of `entry`.
Dwarf_Die find_declaration(Dwarf_Die entry);
// Returns the scopes around `entry` whose tag satisfies `is_selected`, outermost first.
std::vector<Dwarf_Die> list_named_scopes(Dwarf_Die entry, bool (*is_selected)(int tag) = is_named_scope);
// `extern int x;` in a block is no definition.
bool is_variable(Dwarf_Die entry);
bool is_fortran(Dwarf_Die entry);
// A skeleton unit has only the line table. Returns its split unit, from a `.dwo` file, or else `unit`.
// Throws if that file is truncated or unreadable, which ends the ReaderProcess without an answer.
Dwarf_Die get_full_unit(Dwarf_Die unit);
// Returns the encoded DebugLink of the last `.dwo` file that `get_full_unit` has not found in this process,
// or an empty string.
const std::string& get_missing_split_link();
// Returns the functions, inlined calls and blocks of `unit` that contain `address`, outermost first.
std::vector<Dwarf_Die> find_scopes(Dwarf_Die unit, const LineRows& rows, uint64_t address);

}  // namespace tgfs::symbols
