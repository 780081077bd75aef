#include "provider/symbols/symbol_table.h"

#include <map>
#include <tuple>

namespace tgfs::unwind {
namespace {

template <typename Element>
std::span<const Element> get_elements(const Elf_Data* data) {
  if (data == nullptr || data->d_buf == nullptr) return {};
  return {static_cast<const Element*>(data->d_buf), data->d_size / sizeof(Element)};
}

SymbolTable make_table(const Elf_Data* symbol_data, const Elf_Data* name_data) {
  const auto names = get_elements<char>(name_data);
  return {get_elements<Elf64_Sym>(symbol_data), {names.data(), names.size()}};
}

std::map<int64_t, uint64_t> read_dynamic_tags(const ElfFile& file) {
  std::map<int64_t, uint64_t> values;
  for (const Elf64_Phdr& segment : file.get_segments()) {
    if (segment.p_type != PT_DYNAMIC) continue;
    for (const auto& entry :
         get_elements<Elf64_Dyn>(file.read_data(segment.p_vaddr, segment.p_filesz, ELF_T_DYN))) {
      values.emplace(entry.d_tag, entry.d_un.d_val);
    }
  }
  return values;
}

// Among symbols that contain one address, the innermost has priority, then a global over a weak or local
// alias.
auto get_priority(const Elf64_Sym& symbol) {
  const int binding = ELF64_ST_BIND(symbol.st_info);
  return std::tuple(symbol.st_value, binding == STB_GLOBAL, binding == STB_WEAK);
}

}  // namespace

SymbolTable read_static_symbols(const ElfFile& file) {
  Elf* handle = file.get_handle();
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(handle, section)) != nullptr;) {
    const Elf64_Shdr* header = elf64_getshdr(section);
    if (header != nullptr && header->sh_type == SHT_SYMTAB) {
      return make_table(elf_getdata(section, nullptr),
                        elf_getdata(elf_getscn(handle, header->sh_link), nullptr));
    }
  }
  return {};
}

SymbolTable read_dynamic_symbols(const ElfFile& file) {
  auto tags = read_dynamic_tags(file);
  // No tag holds the symbol table's size. It ends where the next of these tables starts.
  const uint64_t start = tags[DT_SYMTAB];
  uint64_t end = UINT64_MAX;
  for (const int64_t tag : {DT_STRTAB, DT_HASH, DT_GNU_HASH, DT_VERSYM}) {
    if (tags[tag] > start) end = std::min(end, tags[tag]);
  }
  if (start == 0 || end == UINT64_MAX) return {};
  // The dynamic loader relocates these addresses in memory, except in the vDSO.
  const uint64_t bias = start >= file.get_load_bias() ? file.get_load_bias() : 0;
  return make_table(file.read_data(start - bias, end - start, ELF_T_SYM),
                    file.read_data(tags[DT_STRTAB] - bias, tags[DT_STRSZ], ELF_T_BYTE));
}

// A linear search: a stack has few distinct addresses, and callers cache each result, so sorting costs more.
std::string_view find_symbol_name(const SymbolTable& table, uint64_t address) {
  const Elf64_Sym* best = nullptr;
  for (const Elf64_Sym& symbol : table.symbols) {
    if (address - symbol.st_value >= symbol.st_size) continue;
    if (symbol.st_shndx == SHN_UNDEF || ELF64_ST_TYPE(symbol.st_info) == STT_TLS) continue;
    if (best == nullptr || get_priority(symbol) > get_priority(*best)) best = &symbol;
  }
  if (best == nullptr || best->st_name >= table.names.size()) return {};
  const std::string_view name = table.names.substr(best->st_name);
  return name.substr(0, name.find_first_of(std::string_view("@\0", 2)));
}

}  // namespace tgfs::unwind
