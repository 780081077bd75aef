#include "provider/symbols/type_definitions.h"

#include <dwarf.h>

#include <map>
#include <unordered_map>

#include "base/common/digest.h"

namespace tgfs::symbols {
namespace {

using Definitions = std::unordered_multimap<uint64_t, Dwarf_Die>;  // By the digest of the plain name.

// No other unit can use a type of an anonymous namespace.
void add_definitions(Dwarf_Die scope, Definitions& definitions, int depth = 0) {
  for (Dwarf_Die& child : depth < kMaxEntryDepth ? list_children(scope) : std::vector<Dwarf_Die>()) {
    const std::string_view name = is_named_scope(dwarf_tag(&child)) ? find_string(child, DW_AT_name) : "";
    if (name.empty()) continue;
    if (is_structure(dwarf_tag(&child)) && dwarf_hasattr(&child, DW_AT_byte_size) != 0)
      definitions.emplace(compute_digest(name).low, child);
    add_definitions(child, definitions, depth + 1);
  }
}

// A ReaderProcess has one thread, and keeps its files until it exits.
const Definitions& get_definitions(Dwarf* file) {
  static std::map<const Dwarf*, Definitions> definitions_by_file;
  const auto [entry, is_new] = definitions_by_file.try_emplace(file);
  Dwarf_Die unit;
  for (Dwarf_CU* current = nullptr;
       is_new && dwarf_get_units(file, current, &current, nullptr, nullptr, &unit, nullptr) == 0;)
    add_definitions(get_full_unit(unit), entry->second);
  return entry->second;
}

std::string format_qualified_name(Dwarf_Die type) {
  std::string name;
  for (const Dwarf_Die& scope : list_named_scopes(type)) name.append(find_string(scope, DW_AT_name)) += "::";
  return name.append(find_string(type, DW_AT_name));
}

std::string format_layout(Dwarf_Die type) {
  std::string text = std::to_string(find_number(type, DW_AT_byte_size).value_or(0));
  for (Dwarf_Die& member : list_children(type)) {
    const auto offset = find_number(member, DW_AT_data_member_location);
    const auto member_type = offset ? find_plain_type(member) : std::nullopt;
    if (offset && member_type)
      text += fmt::format(" {} {} {}", *offset, find_string(member, DW_AT_name),
                          find_string(*member_type, DW_AT_name));
  }
  return text;
}

}  // namespace

Dwarf_Die find_type_definition(Dwarf_Die type) {
  if (!is_structure(dwarf_tag(&type)) || dwarf_hasattr(&type, DW_AT_declaration) == 0) return type;
  const std::string name = format_qualified_name(type);
  const auto [begin, end] = get_definitions(dwarf_cu_getdwarf(type.cu))
                                .equal_range(compute_digest(find_string(type, DW_AT_name)).low);
  // Units of C may give one tag to different structures.
  std::map<std::string, Dwarf_Die> layouts;
  for (auto entry = begin; entry != end; ++entry) {
    if (format_qualified_name(entry->second) == name)
      layouts.emplace(format_layout(entry->second), entry->second);
  }
  return layouts.size() == 1 ? layouts.begin()->second : type;
}

}  // namespace tgfs::symbols
