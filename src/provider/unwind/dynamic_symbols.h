// Lookup of an exported symbol in a process's memory, through the loader's hash tables.
#pragma once

#include "provider/unwind/loaded_file.h"

namespace tgfs::unwind {

// Returns the run-time address of the symbol `name` that `file` defines. Reads a few pages, and no file.
std::optional<uint64_t> find_dynamic_symbol(Memory& memory, const LoadedFile& file, std::string_view name);
std::optional<uint64_t> find_dynamic_symbol(Memory& memory, const ElfImage& image, uint64_t load_bias,
                                            std::string_view name);

struct DynamicSymbol {
  uint64_t address = 0;  // Run-time.
  uint64_t size = 0;
  bool is_bound_locally = false;  // By -Bsymbolic or its visibility, so that no other definition replaces it.
};
std::optional<DynamicSymbol> describe_dynamic_symbol(Memory& memory, const LoadedFile& file,
                                                     std::string_view name);

// An entry of the global offset table, through which a file's code reaches a variable. Run-time addresses.
struct SymbolBinding {
  uint64_t bound_address = 0;
  uint64_t own_address = 0;
  uint64_t own_size = 0;  // 0 if the file does not define the symbol.
};
// Returns nothing if the tables cannot be read.
std::optional<std::vector<SymbolBinding>> read_symbol_bindings(Memory& memory, const LoadedFile& file);

struct DynamicSymbols {
  std::vector<Elf64_Sym> symbols;
  std::string names;
};

// Copies `.dynsym` and `.dynstr`. Returns nothing if `file` has none, or they cannot be read.
std::optional<DynamicSymbols> read_dynamic_symbols(Memory& memory, const LoadedFile& file);
std::optional<DynamicSymbols> read_dynamic_symbols(Memory& memory, const ElfImage& image, uint64_t load_bias);

}  // namespace tgfs::unwind
