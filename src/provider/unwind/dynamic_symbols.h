// Lookup of an exported symbol in a process's memory, through the loader's hash tables.
#pragma once

#include "provider/unwind/loaded_file.h"

namespace tgfs::unwind {

// Returns the run-time address of the symbol `name` that `file` defines. Reads a few pages, and no file.
std::optional<uint64_t> find_dynamic_symbol(Memory& memory, const LoadedFile& file, std::string_view name);
std::optional<uint64_t> find_dynamic_symbol(Memory& memory, const ElfImage& image, uint64_t load_bias,
                                            std::string_view name);

struct DynamicSymbols {
  std::vector<Elf64_Sym> symbols;
  std::string names;
};

// Copies `.dynsym` and `.dynstr`. Returns nothing if `file` has none, or they cannot be read.
std::optional<DynamicSymbols> read_dynamic_symbols(Memory& memory, const LoadedFile& file);

}  // namespace tgfs::unwind
