#include "provider/symbols/entries.h"

#include <absl/strings/match.h>
#include <dwarf.h>

#include <filesystem>
#include <map>
#include <stdexcept>

#include "provider/symbols/debug_file.h"

namespace tgfs::symbols {
namespace {

std::string missing_split_link;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

bool contains_address(Dwarf_Die scope, uint64_t address) {
  Dwarf_Addr base = 0;
  Dwarf_Addr start = 0;
  Dwarf_Addr end = 0;
  for (ptrdiff_t offset = 0; (offset = dwarf_ranges(&scope, offset, &base, &start, &end)) > 0;) {
    if (!is_discarded_address(start) && start <= address && address < end) return true;
  }
  return false;
}

// Returns whether any scope below `parent` contains `address`. With `is_exhaustive`, and unlike
// dwarf_getscopes, also finds functions nested in other functions and in types: OpenMP regions, lambdas and
// Fortran's internal procedures. With `rows`, a function must agree with those.
bool collect_scopes(Dwarf_Die parent, uint64_t address, bool is_exhaustive, int depth, const LineRows* rows,
                    std::vector<Dwarf_Die>& scopes) {
  Dwarf_Die child;
  if (depth > kMaxEntryDepth) return false;
  for (int result = dwarf_child(&parent, &child); result == 0; result = dwarf_siblingof(&child, &child)) {
    const int tag = dwarf_tag(&child);
    // The blocks of a discarded function have addresses just above 0.
    const bool is_inner_scope = tag == DW_TAG_lexical_block || tag == DW_TAG_inlined_subroutine;
    if (!(is_inner_scope && scopes.empty()) && contains_address(child, address) &&
        (rows == nullptr || tag != DW_TAG_subprogram || rows->has_entry_line(child))) {
      scopes.push_back(child);
      collect_scopes(child, address, /*is_exhaustive=*/true, depth + 1, rows, scopes);
      return true;
    }
    const bool may_have_function =
        is_exhaustive ? tag != DW_TAG_inlined_subroutine : tag == DW_TAG_namespace || tag == DW_TAG_module;
    if (may_have_function && collect_scopes(child, address, is_exhaustive, depth + 1, rows, scopes))
      return true;
  }
  return false;
}

// libdw maps this file itself, and takes one that it cannot read for a missing one.
void check_split_file(const Dwarf_CU* unit, const std::filesystem::path& path, bool is_mapped) {
  std::error_code error;
  const auto modification_time = std::filesystem::last_write_time(path, error);
  if (error == std::errc::no_such_file_or_directory || error == std::errc::permission_denied) return;
  static std::map<const Dwarf_CU*, std::filesystem::file_time_type> first_times;
  const auto is_complete = [&] {
    const auto file = ElfFile::open_path(path, std::make_shared<QueryProgress>());
    return file && *file && (*file)->find_section(".debug_info.dwo") != nullptr;
  };
  if (first_times.try_emplace(unit, modification_time).first->second != modification_time ||
      (!is_mapped && !is_complete()))
    throw std::runtime_error(fmt::format("{} is rewritten, truncated or unreadable", path.native()));
}

}  // namespace

std::string_view find_string(Dwarf_Die entry, unsigned attribute_name) {
  Dwarf_Attribute attribute;
  const char* text = dwarf_formstring(dwarf_attr_integrate(&entry, attribute_name, &attribute));
  return text != nullptr ? text : "";
}

std::optional<uint64_t> find_number(Dwarf_Die entry, unsigned attribute_name) {
  Dwarf_Attribute attribute;
  Dwarf_Word value = 0;
  if (dwarf_formudata(dwarf_attr_integrate(&entry, attribute_name, &attribute), &value) != 0)
    return std::nullopt;
  return value;
}

std::optional<Dwarf_Die> find_reference(Dwarf_Die entry, unsigned attribute_name) {
  Dwarf_Attribute attribute;
  Dwarf_Die target;
  if (dwarf_formref_die(dwarf_attr_integrate(&entry, attribute_name, &attribute), &target) == nullptr)
    return std::nullopt;
  return target;
}

std::optional<Dwarf_Die> find_plain_type(Dwarf_Die entry) {
  auto type = find_reference(entry, DW_AT_type);
  if (!type || dwarf_peel_type(&*type, &*type) != 0) return std::nullopt;
  return find_reference(*type, DW_AT_signature).value_or(*type);
}

bool is_reference(Dwarf_Die type) {
  return dwarf_tag(&type) == DW_TAG_reference_type || dwarf_tag(&type) == DW_TAG_rvalue_reference_type;
}

bool has_name(Dwarf_Die entry, std::string_view name) {
  const std::string_view text = find_string(entry, DW_AT_name);
  return text == name || (absl::EqualsIgnoreCase({text.data(), text.size()}, {name.data(), name.size()}) &&
                          is_fortran(entry));
}

std::vector<Dwarf_Die> list_children(Dwarf_Die entry) {
  std::vector<Dwarf_Die> children;
  Dwarf_Die child;
  for (int result = dwarf_child(&entry, &child); result == 0; result = dwarf_siblingof(&child, &child)) {
    children.push_back(child);
  }
  return children;
}

bool is_structure(int tag) {
  return tag == DW_TAG_structure_type || tag == DW_TAG_class_type || tag == DW_TAG_union_type;
}

bool is_named_scope(int tag) { return tag == DW_TAG_namespace || tag == DW_TAG_module || is_structure(tag); }

Dwarf_Die find_declaration(Dwarf_Die entry) {
  for (int depth = 0; depth < kMaxEntryDepth; ++depth) {
    auto declaration = find_reference(entry, DW_AT_abstract_origin);
    if (!declaration) declaration = find_reference(entry, DW_AT_specification);
    if (!declaration) break;
    entry = *declaration;
  }
  return entry;
}

std::vector<Dwarf_Die> list_named_scopes(Dwarf_Die entry, bool (*is_selected)(int tag)) {
  entry = find_declaration(entry);
  Dwarf_Die* scopes = nullptr;
  const int count = dwarf_getscopes_die(&entry, &scopes);
  std::vector<Dwarf_Die> named_scopes;
  for (int index = count - 1; index > 0; --index) {
    // A type unit may have the name of a class, and defines it outside of its namespaces.
    Dwarf_Die scope = find_reference(scopes[index], DW_AT_signature).value_or(scopes[index]);
    if (!is_selected(dwarf_tag(&scope)) || find_string(scope, DW_AT_name).empty()) continue;
    if (const Dwarf_Die declaration = find_declaration(scope);
        named_scopes.empty() && declaration.addr != scope.addr && declaration.addr < entry.addr)
      named_scopes = list_named_scopes(scope, is_selected);
    named_scopes.push_back(scope);
  }
  if (count > 0) std::free(scopes);
  return named_scopes;
}

bool is_variable(Dwarf_Die entry) {
  const int tag = dwarf_tag(&entry);
  return (tag == DW_TAG_variable || tag == DW_TAG_formal_parameter) &&
         dwarf_hasattr(&entry, DW_AT_declaration) == 0;
}

bool is_fortran(Dwarf_Die entry) {
  Dwarf_Die unit;
  const int language = dwarf_srclang(dwarf_diecu(&entry, &unit, nullptr, nullptr));
  return language == DW_LANG_Fortran77 || language == DW_LANG_Fortran90 || language == DW_LANG_Fortran95 ||
         language == DW_LANG_Fortran03 || language == DW_LANG_Fortran08;
}

Dwarf_Die get_full_unit(Dwarf_Die unit) {
  uint8_t unit_type = 0;
  Dwarf_Die split_unit{};
  DebugLink link{std::string(kSplitSectionName)};
  dwarf_cu_info(unit.cu, nullptr, &unit_type, nullptr, &split_unit, &link.checksum, nullptr, nullptr);
  if (unit_type != DW_UT_skeleton) return unit;
  link.directory = find_string(unit, DW_AT_comp_dir);
  link.file_name = find_string(unit, DW_AT_dwo_name);
  if (link.file_name.empty()) link.file_name = find_string(unit, DW_AT_GNU_dwo_name);
  check_split_file(unit.cu, std::filesystem::path(link.directory) / link.file_name,
                   split_unit.addr != nullptr);
  if (split_unit.addr != nullptr) return split_unit;
  missing_split_link = encode_value(link);
  return unit;
}

const std::string& get_missing_split_link() { return missing_split_link; }

std::vector<Dwarf_Die> find_scopes(Dwarf_Die unit, const LineRows& rows, uint64_t address) {
  unit = get_full_unit(unit);
  std::vector<Dwarf_Die> scopes;
  // gold gives a discarded function its offset in its section as its address.
  if (rows.is_overlapped(address) && collect_scopes(unit, address, /*is_exhaustive=*/true, 0, &rows, scopes))
    return scopes;
  if (!collect_scopes(unit, address, /*is_exhaustive=*/false, 0, nullptr, scopes)) {
    collect_scopes(unit, address, /*is_exhaustive=*/true, 0, nullptr, scopes);
  }
  return scopes;
}

}  // namespace tgfs::symbols
