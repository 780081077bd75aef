#include "provider/symbols/global_search.h"

#include <absl/strings/ascii.h>
#include <dwarf.h>

#include <algorithm>
#include <map>
#include <set>

#include "provider/symbols/discarded_variables.h"
#include "provider/symbols/member_lookup.h"
#include "provider/symbols/variable_selection.h"

namespace tgfs::symbols {
namespace {

using Names = std::span<const std::string_view>;

constexpr size_t kMaxDefinitionCount = 2;

uint64_t compute_key(std::string_view name) {
  return compute_digest(absl::AsciiStrToLower(std::string(name))).low;
}

// Returns the linker's name for a variable or COMMON block, or an empty string for a static variable.
std::string_view find_symbol_name(Dwarf_Die storage) {
  if (dwarf_tag(&storage) != DW_TAG_common_block && dwarf_hasattr_integrate(&storage, DW_AT_external) == 0)
    return {};
  return get_linkage_name(storage);
}

// Returns the symbol of an external variable of C or C++ with the qualified name of `entry`.
std::string make_external_symbol(Dwarf_Die entry) {
  std::vector<Dwarf_Die> path = list_named_scopes(entry);
  if (path.empty()) return std::string(find_string(entry, DW_AT_name));
  path.push_back(entry);
  std::string symbol = "_ZN";
  for (const Dwarf_Die& scope : path) {
    const std::string_view name = find_string(scope, DW_AT_name);
    symbol += fmt::format("{}{}", name.size(), name);
  }
  return symbol + 'E';
}

// Whether a path may omit `scope`, as it may an anonymous or inline namespace.
bool is_transparent_scope(Dwarf_Die scope) {
  return dwarf_tag(&scope) == DW_TAG_namespace &&
         (dwarf_hasattr(&scope, DW_AT_export_symbols) != 0 || find_string(scope, DW_AT_name).empty());
}

bool has_constant_value(Dwarf_Die entry) { return dwarf_hasattr(&entry, DW_AT_const_value) != 0; }

// Returns the names that follow those of `entry` and its scopes, or nothing if `names` start otherwise.
// With `are_namespaces_optional`, they may omit namespaces and modules.
std::optional<Names> skip_qualified_name(Dwarf_Die entry, Names names, bool are_namespaces_optional = false) {
  std::vector<Dwarf_Die> path = list_named_scopes(entry);
  path.push_back(entry);
  for (Dwarf_Die& scope : path) {
    const bool is_namespace = dwarf_tag(&scope) == DW_TAG_namespace || dwarf_tag(&scope) == DW_TAG_module;
    if (!names.empty() && has_name(scope, names.front())) {
      names = names.subspan(1);
    } else if (!is_transparent_scope(scope) && !(are_namespaces_optional && is_namespace)) {
      return std::nullopt;
    }
  }
  return names;
}

void append_type_units(Dwarf* file, std::vector<Dwarf_Die>& units) {
  Dwarf_Die unit;
  for (Dwarf_CU* current = nullptr;
       dwarf_get_units(file, current, &current, nullptr, nullptr, &unit, nullptr) == 0;) {
    if (dwarf_tag(&unit) == DW_TAG_type_unit) units.push_back(unit);
  }
}

class GlobalSearch {
 public:
  GlobalSearch(const GlobalIndex& index, bool needs_parts) : index_(index), needs_parts_(needs_parts) {}

  // Returns whether `names` start with those of an indexed variable.
  bool add_definitions(Names names, bool are_namespaces_optional = false) {
    bool has_variable = false;
    for (const std::string_view name : names) {
      std::vector<Dwarf_Die> entries = index_.find_candidates(name);
      // With -flto, one unit describes a variable, and one of several later units locates it.
      const auto has_location = [](Dwarf_Die entry) { return dwarf_hasattr(&entry, DW_AT_location) != 0; };
      std::stable_partition(entries.begin(), entries.end(), has_location);
      std::set<const void*> declarations;
      for (const Dwarf_Die& entry : entries) {
        if (!declarations.insert(find_declaration(entry).addr).second && !has_location(entry)) continue;
        const auto member_names = skip_qualified_name(entry, names, are_namespaces_optional);
        if (member_names) add_variable(entry, *member_names);
        has_variable |= member_names.has_value();
      }
    }
    return has_variable;
  }

  // Adds the static member that `names` select below the unit, namespace or class `scope`.
  void add_static_members(Dwarf_Die scope, Names names, int depth = 0) {
    if (names.size() < 2 || depth > kMaxEntryDepth) return;
    for (Dwarf_Die& child : list_children(scope)) {
      const int tag = dwarf_tag(&child);
      if (!is_named_scope(tag)) continue;
      if (is_transparent_scope(child)) add_static_members(child, names, depth + 1);
      child = find_reference(child, DW_AT_signature).value_or(child);
      std::optional<Names> inner_names;
      if (dwarf_hasattr(&child, DW_AT_specification) != 0) {
        if (depth == 0) inner_names = skip_qualified_name(child, names);
      } else if (has_name(child, names.front())) {
        inner_names = names.subspan(1);
      }
      if (!inner_names || inner_names->empty()) continue;
      add_static_members(child, *inner_names, depth + 1);
      if (tag == DW_TAG_namespace) continue;
      const std::vector<Member> members = find_members(child, inner_names->front());
      if (members.empty()) add_omitted_members(child, *inner_names);
      for (const Member& member : members) {
        if (is_static_member(member.entry)) add_static_member(member.entry, inner_names->subspan(1));
      }
    }
  }

  // An external variable hides the static ones, as it does for the code that has none.
  std::vector<GlobalVariable> take_definitions() {
    const auto is_static = [](const GlobalVariable& global) { return global.symbol.empty(); };
    if (!std::ranges::all_of(definitions_, is_static)) std::erase_if(definitions_, is_static);
    // The linker keeps one of the definitions of a symbol.
    const auto is_discarded = [](const GlobalVariable& global) {
      return global.variable.location.kind == VariableLocation::Kind::kOptimizedOut;
    };
    std::set<std::string> kept_symbols;
    for (const GlobalVariable& global : definitions_) {
      if (!is_static(global) && !is_discarded(global)) kept_symbols.insert(global.symbol);
    }
    std::erase_if(definitions_, [&](const GlobalVariable& global) {
      return is_discarded(global) && kept_symbols.contains(global.symbol);
    });
    definitions_.resize(std::min(definitions_.size(), kMaxDefinitionCount));
    return std::exchange(definitions_, {});
  }

 private:
  void add_variable(Dwarf_Die entry, Names member_names) {
    add_members({{entry, is_fortran(entry)}, index_.locate_variable(entry)}, member_names,
                {.symbol = std::string(find_symbol_name(index_.find_storage(entry))),
                 .hiding_symbol = make_external_symbol(entry)});
  }

  void add_static_member(Dwarf_Die member, Names member_names) {
    if (has_constant_value(member)) return add_variable(member, member_names);
    // A class of an anonymous namespace may have the name of another unit's.
    for (Dwarf_Die& entry : index_.find_candidates(find_string(member, DW_AT_name))) {
      if (find_declaration(entry).addr == member.addr && dwarf_hasattr(&entry, DW_AT_location) != 0)
        return add_variable(entry, member_names);
    }
    // Each unit that uses the class repeats the declaration.
    add_definitions_below(member, member_names);
  }

  // Searches for the qualified name of `entry`, followed by `member_names`. Returns whether a variable has
  // it.
  bool add_definitions_below(Dwarf_Die entry, Names member_names) {
    std::vector<std::string_view> names;
    for (const Dwarf_Die& scope : list_named_scopes(entry)) names.push_back(find_string(scope, DW_AT_name));
    names.push_back(find_string(entry, DW_AT_name));
    names.insert(names.end(), member_names.begin(), member_names.end());
    if (searched_names_.size() >= kMaxEntryDepth) return true;
    const auto [position, is_new] = searched_names_.try_emplace(names, false);
    if (is_new) position->second = add_definitions(names);
    return position->second;
  }

  // GCC omits the static members from a type unit of DWARF 5, so only their definitions show them.
  void add_omitted_members(Dwarf_Die type, Names names) {
    Dwarf_Die unit;
    if (dwarf_tag(dwarf_diecu(&type, &unit, nullptr, nullptr)) != DW_TAG_type_unit ||
        !searched_types_.emplace(type.addr, names.size()).second || add_definitions_below(type, names))
      return;
    const std::vector<Dwarf_Die> members = list_children(type);
    if (std::ranges::any_of(members, [&](Dwarf_Die member) { return has_name(member, names.front()); }))
      return;
    for (Dwarf_Die member : members) {
      if (const auto base = dwarf_tag(&member) == DW_TAG_inheritance ? find_plain_type(member) : std::nullopt)
        add_omitted_members(*base, names);
    }
  }

  void add_members(LocatedEntry object, Names names, const GlobalVariable& symbols) {
    if (names.empty()) {
      // Each unit that uses an inline variable, a constant or a COMMON block repeats its definition.
      if (locations_.insert(encode_value(object.location) + encode_value(object.accessors)).second)
        definitions_.push_back(
            {describe_variable(std::move(object), needs_parts_), symbols.symbol, symbols.hiding_symbol});
      return;
    }
    std::vector<LocatedEntry> members = select_part(object, names.front());
    if (auto type = members.empty() ? find_plain_type(object.entry) : std::nullopt) {
      if (dwarf_tag(&*type) == DW_TAG_pointer_type || is_reference(*type)) type = find_plain_type(*type);
      if (type) add_omitted_members(*type, names);
    }
    members.resize(std::min(members.size(), definitions_.size() < kMaxEntryDepth ? kMaxDefinitionCount : 1));
    for (LocatedEntry& member : members) {
      if (member.is_static) {
        add_static_member(member.entry, names.subspan(1));
      } else {
        add_members(std::move(member), names.subspan(1), symbols);
      }
    }
  }

  const GlobalIndex& index_;
  const bool needs_parts_;
  std::map<std::vector<std::string_view>, bool> searched_names_;  // Each with whether a variable has it.
  std::set<std::pair<const void*, size_t>> searched_types_;
  std::set<std::string> locations_;
  std::vector<GlobalVariable> definitions_;
};

}  // namespace

GlobalIndex::GlobalIndex(const DwarfFile* file) : file_(file) {
  Dwarf* dwarf = file != nullptr ? file->get_handle() : nullptr;
  Dwarf_Die unit;
  for (Dwarf_CU* current = nullptr;
       dwarf_get_units(dwarf, current, &current, nullptr, nullptr, &unit, nullptr) == 0;) {
    unit = get_full_unit(unit);
    add_scope(unit, is_fortran(unit), 0);
    const int language = dwarf_srclang(&unit);
    // The partial units of dwz have no language.
    if (language == DW_LANG_C_plus_plus || language == DW_LANG_C_plus_plus_03 ||
        language == DW_LANG_C_plus_plus_11 || language == DW_LANG_C_plus_plus_14 ||
        dwarf_tag(&unit) == DW_TAG_partial_unit) {
      cpp_units_.push_back(unit);
      if (Dwarf* split_file = dwarf_cu_getdwarf(unit.cu); split_file != dwarf)
        append_type_units(split_file, cpp_units_);
    }
  }
}

Dwarf_Die GlobalIndex::find_storage(Dwarf_Die entry) const {
  const auto block = common_blocks_.find(entry.addr);
  return block == common_blocks_.end() ? entry : block->second;
}

VariableLocation GlobalIndex::locate_variable(Dwarf_Die entry) const {
  return is_discarded_variable(*file_, entry, find_storage(entry)) ? VariableLocation()
                                                                   : read_location(entry);
}

std::vector<Dwarf_Die> GlobalIndex::find_candidates(std::string_view name) const {
  const uint64_t key = compute_key(name);
  std::vector<Dwarf_Die> candidates;
  for (const auto& [other_key, entry] : entries_) {
    if (other_key == key) candidates.push_back(entry);
  }
  return candidates;
}

void GlobalIndex::add_scope(Dwarf_Die scope, bool has_common_blocks, int depth) {
  for (Dwarf_Die& child : list_children(scope)) {
    const int tag = dwarf_tag(&child);
    if (tag == DW_TAG_variable && is_variable(child) && dwarf_tag(&scope) != DW_TAG_subprogram) {
      entries_.emplace_back(compute_key(find_string(child, DW_AT_name)), child);
      if (dwarf_tag(&scope) == DW_TAG_common_block) common_blocks_.emplace(child.addr, scope);
    }
    const bool has_globals = tag == DW_TAG_namespace || tag == DW_TAG_module || tag == DW_TAG_common_block ||
                             (tag == DW_TAG_subprogram && has_common_blocks);
    if (has_globals && depth < kMaxEntryDepth) add_scope(child, has_common_blocks, depth + 1);
  }
}

std::vector<GlobalVariable> find_definitions(const GlobalIndex& index, const VariablePath& path) {
  const std::vector<std::string_view> names(path.names.begin(), path.names.end());
  GlobalSearch search(index, path.needs_parts);
  if (search.add_definitions(names)) return search.take_definitions();
  for (const Dwarf_Die& unit : index.get_cpp_units()) search.add_static_members(unit, names);
  std::vector<GlobalVariable> definitions = search.take_definitions();
  if (!definitions.empty() || !path.needs_parts) return definitions;
  // An expression is written as in the code, which has `use` statements or is inside the namespace.
  search.add_definitions(names, /*are_namespaces_optional=*/true);
  return search.take_definitions();
}

}  // namespace tgfs::symbols
