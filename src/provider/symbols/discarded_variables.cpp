#include "provider/symbols/discarded_variables.h"

#include <dwarf.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "provider/symbols/entries.h"
#include "provider/symbols/variable_entries.h"

namespace tgfs::symbols {
namespace {

constexpr const char* kGoldSectionName = ".note.gnu.gold-version";

// Adds the address and size of each variable below `scope` that has static storage. The first of a discarded
// section has the address 0.
void add_extents(Dwarf_Die scope, std::multimap<uint64_t, uint64_t>& extents, int depth = 0) {
  for (Dwarf_Die child : depth < kMaxEntryDepth ? list_children(scope) : std::vector<Dwarf_Die>()) {
    add_extents(child, extents, depth + 1);
    Dwarf_Attribute attribute;
    Dwarf_Op* first = nullptr;
    size_t count = 0;
    if (dwarf_tag(&child) != DW_TAG_variable ||
        dwarf_getlocation(dwarf_attr(&child, DW_AT_location, &attribute), &first, &count) != 0 || count == 0)
      continue;
    Dwarf_Word size = 0;
    if (auto type = find_reference(child, DW_AT_type)) dwarf_aggregate_size(&*type, &size);
    const VariableLocation location = read_location(child);
    const unwind::Expression& operations = location.expression.operations;
    if (location.kind == VariableLocation::Kind::kOptimizedOut) {
      extents.emplace(0, size);
    } else if (!operations.empty() && operations.front().atom == DW_OP_addr) {
      extents.emplace(operations.front().number, size);
    }
  }
}

// Returns the end of the variables that follow each other from the address 0, or nothing if `unit` has no
// discarded section.
std::optional<uint64_t> find_discarded_end(Dwarf_Die unit) {
  constexpr uint64_t kMaxAlignment = 4096;
  std::multimap<uint64_t, uint64_t> extents;
  add_extents(unit, extents);
  if (!extents.contains(0)) return std::nullopt;
  uint64_t end = 0;
  for (const auto& [address, size] : extents) {
    const uint64_t alignment = std::min(address & -address, kMaxAlignment);
    if (address <= end || address - end < alignment) end = std::max(end, address + size);
  }
  return end;
}

bool is_symbol_of(std::string_view symbol, Dwarf_Die storage) {
  // Optimizations and versions append suffixes.
  const auto get_stem = [](std::string_view text) { return text.substr(0, text.find_first_of(".@")); };
  if (get_stem(symbol) == get_stem(get_linkage_name(storage))) return true;
  // A static variable of C++ or Fortran may lack its linkage name.
  const std::string_view name = find_string(storage, DW_AT_name);
  if (symbol.starts_with("_Z"))
    return symbol.find(fmt::format("{}{}", name.size(), name)) != std::string_view::npos;
  // gfortran names the storage of an EQUIVALENCE `equiv.NUMBER`.
  if (is_fortran(storage)) return get_stem(symbol) == "equiv" || symbol.find(name) != std::string_view::npos;
  // Clang names a static local of C `FUNCTION.NAME`.
  return symbol.find(fmt::format(".{}", name)) != std::string_view::npos;
}

std::string_view get_symbol_name(std::span<const char> strings, const Elf64_Sym& symbol) {
  const auto rest = strings.subspan(std::min<size_t>(symbol.st_name, strings.size()));
  return {rest.begin(), std::ranges::find(rest, '\0')};
}

// Its offset is then 0, as that of the first variable, or else negative.
bool is_discarded_thread_variable(std::span<const char> symbols, std::span<const char> strings,
                                  uint64_t tls_offset, Dwarf_Die storage) {
  if (tls_offset != 0) return tls_offset > INT32_MAX;
  bool has_other_symbol = false;
  Elf64_Sym symbol{};
  for (size_t offset = 0; symbols.size() - offset >= sizeof symbol; offset += sizeof symbol) {
    std::memcpy(&symbol, &symbols[offset], sizeof symbol);
    if (ELF64_ST_TYPE(symbol.st_info) != STT_TLS || symbol.st_value != 0 || symbol.st_size == 0) continue;
    if (is_symbol_of(get_symbol_name(strings, symbol), storage)) return false;
    has_other_symbol = true;
  }
  return has_other_symbol;
}

}  // namespace

bool is_symbol_section(const Section& section) {
  return section.name == ".symtab" || section.name == ".strtab" || section.name == kGoldSectionName;
}

bool is_discarded_variable(const DwarfFile& file, Dwarf_Die entry, Dwarf_Die storage) {
  const std::span<const char> symbols = file.find_section(".symtab");
  const std::span<const char> strings = file.find_section(".strtab");
  const VariableLocation location = read_location(entry);
  const unwind::Expression& operations = location.expression.operations;
  if (symbols.empty() || location.kind != VariableLocation::Kind::kAddress || operations.empty())
    return false;
  if (operations.front().atom == DW_OP_form_tls_address)
    return is_discarded_thread_variable(symbols, strings, operations.front().number, storage);
  if (operations.front().atom != DW_OP_addr || file.find_section(kGoldSectionName).empty()) return false;
  bool has_local_symbols = false;
  bool has_other_symbol = false;
  uint64_t code_end = 0;
  Elf64_Sym symbol{};
  for (size_t offset = 0; symbols.size() - offset >= sizeof symbol; offset += sizeof symbol) {
    std::memcpy(&symbol, &symbols[offset], sizeof symbol);
    has_local_symbols |= ELF64_ST_TYPE(symbol.st_info) == STT_FILE;
    if (ELF64_ST_TYPE(symbol.st_info) == STT_FUNC && symbol.st_shndx != SHN_ABS)
      code_end = std::max(code_end, symbol.st_value + symbol.st_size);
    if (ELF64_ST_TYPE(symbol.st_info) != STT_OBJECT || symbol.st_name >= strings.size() ||
        operations.front().number - symbol.st_value >= std::max<uint64_t>(symbol.st_size, 1))
      continue;
    if (is_symbol_of(get_symbol_name(strings, symbol), storage)) return false;
    has_other_symbol = true;
  }
  Dwarf_Die unit;
  if (!has_other_symbol && has_local_symbols) return true;
  const auto discarded_end =
      dwarf_diecu(&entry, &unit, nullptr, nullptr) != nullptr ? find_discarded_end(unit) : std::nullopt;
  // After `-x`, only an external variable has a symbol. gold puts all variables after the code.
  return discarded_end && (has_other_symbol || dwarf_hasattr_integrate(&storage, DW_AT_external) != 0 ||
                           operations.front().number < std::max(code_end, *discarded_end));
}

}  // namespace tgfs::symbols
