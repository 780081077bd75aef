#include "provider/symbols/variable_tables.h"

#include <absl/strings/ascii.h>
#include <dwarf.h>

#include <algorithm>
#include <set>

#include "base/common/lines.h"
#include "provider/symbols/debug_units.h"
#include "provider/symbols/entries.h"
#include "provider/symbols/variable_entries.h"

namespace tgfs::symbols {
namespace {

// More than one is an error.
constexpr size_t kMaxDefinitionCount = 2;

bool is_named_scope(int tag) {
  return tag == DW_TAG_namespace || tag == DW_TAG_module || tag == DW_TAG_structure_type ||
         tag == DW_TAG_class_type;
}

Dwarf_Die find_declaration(Dwarf_Die entry) {
  for (int depth = 0; depth < kMaxEntryDepth; ++depth) {
    auto declaration = find_reference(entry, DW_AT_abstract_origin);
    if (!declaration) declaration = find_reference(entry, DW_AT_specification);
    if (!declaration) break;
    entry = *declaration;
  }
  return entry;
}

// Returns the scopes around `entry` whose tag satisfies `is_selected`, outermost first.
std::vector<Dwarf_Die> list_named_scopes(Dwarf_Die entry, bool (*is_selected)(int tag) = is_named_scope) {
  entry = find_declaration(entry);
  Dwarf_Die* scopes = nullptr;
  const int count = dwarf_getscopes_die(&entry, &scopes);
  std::vector<Dwarf_Die> named_scopes;
  for (int index = count - 1; index > 0; --index) {
    if (is_selected(dwarf_tag(&scopes[index])) && !find_string(scopes[index], DW_AT_name).empty()) {
      named_scopes.push_back(scopes[index]);
    }
  }
  if (count > 0) std::free(scopes);
  return named_scopes;
}

// Returns the linker's name for the storage of `entry`, or an empty string for a static variable.
std::string_view find_symbol_name(Dwarf_Die entry) {
  const auto blocks = list_named_scopes(entry, [](int tag) { return tag == DW_TAG_common_block; });
  if (blocks.empty() && dwarf_hasattr_integrate(&entry, DW_AT_external) == 0) return {};
  return get_linkage_name(blocks.empty() ? entry : blocks.back());
}

// `extern int x;` in a block is no definition.
bool is_variable(Dwarf_Die entry) {
  const int tag = dwarf_tag(&entry);
  return (tag == DW_TAG_variable || tag == DW_TAG_formal_parameter) &&
         dwarf_hasattr(&entry, DW_AT_declaration) == 0;
}

// With the variables of Fortran's COMMON blocks, in place of those blocks.
std::vector<Dwarf_Die> list_variables(Dwarf_Die scope) {
  std::vector<Dwarf_Die> variables;
  for (Dwarf_Die& child : list_children(scope)) {
    if (is_variable(child)) variables.push_back(child);
    if (dwarf_tag(&child) == DW_TAG_common_block)
      std::ranges::copy(list_children(child), std::back_inserter(variables));
  }
  // clang omits the variables that it has optimized out of a function's instance.
  const auto origin = find_reference(scope, DW_AT_abstract_origin);
  for (const Dwarf_Die& declared : origin ? list_children(*origin) : std::vector<Dwarf_Die>()) {
    const std::string_view name = find_string(declared, DW_AT_name);
    const auto is_same = [name](Dwarf_Die other) { return find_string(other, DW_AT_name) == name; };
    if (is_variable(declared) && std::ranges::none_of(variables, is_same)) variables.push_back(declared);
  }
  return variables;
}

struct FrameQuestion {
  uint64_t address = 0;
  bool is_about_call = false;

  TGFS_FIELDS(address, is_about_call)
};

std::string describe_frame(DebugUnits& units, std::string_view question) {
  const auto [address, is_about_call] = decode_value<FrameQuestion>(question).value_or(FrameQuestion());
  const auto unit = units.find_unit(address);
  std::vector<Dwarf_Die> scopes = unit ? find_scopes(*unit, address) : std::vector<Dwarf_Die>();
  if (is_about_call) return encode_value(describe_call_site(scopes, address));
  std::vector<Variable> variables;
  Dwarf_Die* function = nullptr;
  std::string prefix;
  for (Dwarf_Die& scope : scopes) {
    const int tag = dwarf_tag(&scope);
    if (tag == DW_TAG_subprogram) function = &scope;
    if (tag == DW_TAG_subprogram || tag == DW_TAG_inlined_subroutine) {
      prefix.clear();
      for (const Dwarf_Die& outer : list_named_scopes(scope))
        prefix.append(find_string(outer, DW_AT_name)) += '.';
      prefix.append(find_string(scope, DW_AT_name)) += '.';
    }
    for (const Dwarf_Die& entry : list_variables(scope)) {
      const std::string_view name = find_string(entry, DW_AT_name);
      // Such names are the compiler's: `__func__`, `__for_range`, and the bounds of Fortran's arrays.
      if (name.empty() || name.starts_with("__") || name.find('.') != std::string_view::npos) continue;
      auto variable = describe_variable(entry, read_location(entry, function, address));
      if (!variable || variables.size() == kMaxFrameVariableCount) continue;
      variable->name = prefix + std::string(name);
      variables.push_back(std::move(*variable));
    }
  }
  return encode_value(variables);
}

// The definitions of global variables, by the digest of their names in lower case. No index of names is
// common in files, so building this one visits the outer entries of every unit.
class GlobalIndex {
 public:
  explicit GlobalIndex(Dwarf* dwarf) {
    Dwarf_Die unit;
    for (Dwarf_CU* current = nullptr;
         dwarf_get_units(dwarf, current, &current, nullptr, nullptr, &unit, nullptr) == 0;) {
      add_scope(get_full_unit(unit), is_fortran(get_full_unit(unit)), 0);
    }
  }

  std::vector<Dwarf_Die> find_candidates(std::string_view name) const {
    const uint64_t key = compute_key(name);
    std::vector<Dwarf_Die> candidates;
    for (const auto& [other_key, entry] : entries_) {
      if (other_key == key) candidates.push_back(entry);
    }
    return candidates;
  }

 private:
  static uint64_t compute_key(std::string_view name) {
    return compute_digest(absl::AsciiStrToLower(std::string(name))).low;
  }

  void add_scope(Dwarf_Die scope, bool has_common_blocks, int depth) {
    for (Dwarf_Die& child : list_children(scope)) {
      const int tag = dwarf_tag(&child);
      if (tag == DW_TAG_variable && is_variable(child) && dwarf_tag(&scope) != DW_TAG_subprogram) {
        entries_.emplace_back(compute_key(find_string(child, DW_AT_name)), child);
      }
      const bool has_globals = tag == DW_TAG_namespace || tag == DW_TAG_module ||
                               tag == DW_TAG_common_block || (tag == DW_TAG_subprogram && has_common_blocks);
      if (has_globals && depth < kMaxEntryDepth) add_scope(child, has_common_blocks, depth + 1);
    }
  }

  std::vector<std::pair<uint64_t, Dwarf_Die>> entries_;
};

class GlobalSearch {
 public:
  GlobalSearch(const GlobalIndex& index, std::string_view path) : names_(split_fields(path, '.')) {
    for (const std::string_view name : names_) {
      std::vector<Dwarf_Die> entries = index.find_candidates(name);
      // With -flto, one unit describes a variable, and one of several later units locates it.
      const auto has_location = [](Dwarf_Die entry) { return dwarf_hasattr(&entry, DW_AT_location) != 0; };
      std::stable_partition(entries.begin(), entries.end(), has_location);
      std::set<const void*> declarations;
      for (const Dwarf_Die& entry : entries) {
        if (declarations.insert(find_declaration(entry).addr).second || has_location(entry))
          add_if_selected(entry);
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
    return std::move(definitions_);
  }

 private:
  void add_if_selected(Dwarf_Die entry) {
    std::vector<Dwarf_Die> path = list_named_scopes(entry);
    path.push_back(entry);
    if (path.size() > names_.size() || !std::equal(path.begin(), path.end(), names_.begin(), has_name))
      return;
    const VariableLocation location = read_location(entry, nullptr, 0);
    auto variable = describe_variable(entry, location, std::span(names_).subspan(path.size()));
    if (!variable) return;
    GlobalVariable global{std::move(*variable), std::string(find_symbol_name(entry))};
    // Each unit that uses an inline variable, a constant or a COMMON block repeats its definition.
    if (locations_.insert(encode_value(location)).second) definitions_.push_back(std::move(global));
  }

  std::vector<std::string_view> names_;
  std::set<std::string> locations_;
  std::vector<GlobalVariable> definitions_;
};

template <typename Element>
std::optional<std::vector<Element>> find_list(QueryContext& queries, const unwind::LoadedFilePointer& file,
                                              Topic topic, std::string_view question) {
  const auto answer = find_answer(queries, file, topic, question);
  if (!answer) return std::nullopt;
  return decode_value<std::vector<Element>>(answer->view).value_or(std::vector<Element>());
}

}  // namespace

LoadedTable load_frame_variable_table(DebugFileSearch& search) {
  return DebugUnits::load_table(search, describe_frame);
}

LoadedTable load_global_variable_table(DebugFileSearch& search) {
  return DebugUnits::load_table(
      search, [index = std::optional<GlobalIndex>()](DebugUnits& units, std::string_view path) mutable {
        if (!index) index.emplace(units.get_handle());
        return encode_value(GlobalSearch(*index, path).take_definitions());
      });
}

std::optional<std::vector<Variable>> find_frame_variables(QueryContext& queries, const unwind::Frame& frame) {
  return find_list<Variable>(queries, frame.file, Topic::kFrameVariables,
                             encode_value(FrameQuestion{frame.address}));
}

CallSite find_call_site(QueryContext& queries, const unwind::Frame& frame) {
  const auto answer =
      find_answer(queries, frame.file, Topic::kFrameVariables,
                  encode_value(FrameQuestion{.address = frame.address, .is_about_call = true}));
  return answer ? decode_value<CallSite>(answer->view).value_or(CallSite()) : CallSite();
}

std::optional<std::vector<GlobalVariable>> find_global_variables(QueryContext& queries,
                                                                 const unwind::LoadedFilePointer& file,
                                                                 std::string_view path) {
  return find_list<GlobalVariable>(queries, file, Topic::kGlobalVariable, path);
}

}  // namespace tgfs::symbols
