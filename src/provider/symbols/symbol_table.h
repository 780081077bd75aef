// Function symbols of an ELF object.
#pragma once

#include <string_view>

#include "provider/symbols/elf_file.h"

namespace tgfs::unwind {

// Points into the data of its ElfFile.
struct SymbolTable {
  std::span<const Elf64_Sym> symbols;
  std::string_view names;
};

// Reads `.symtab`. The table is empty if `file` is stripped.
SymbolTable read_static_symbols(const ElfFile& file);
// Reads the exported symbols through the dynamic segment, which needs no section headers.
SymbolTable read_dynamic_symbols(const ElfFile& file);

// Returns the mangled name of the function that contains `address`, without its version, or an empty string.
std::string_view find_symbol_name(const SymbolTable& table, uint64_t address);

}  // namespace tgfs::unwind
