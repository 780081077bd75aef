// The function symbols of an ELF object, without their names, which are read on demand.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "provider/symbols/elf_file.h"

namespace tgfs::symbols {

struct NameQuestion {
  uint64_t address = 0;            // Link-time.
  bool is_function_start = false;  // According to the call frame information.

  auto operator<=>(const NameQuestion&) const = default;
  TGFS_FIELDS(address, is_function_start)
};

struct FoundSymbol {
  std::string name;    // Mangled, without its version. Empty if no symbol covers the address.
  uint64_t end = 0;    // The same holds for the addresses of the function up to this one.
  uint64_t start = 0;  // Of the symbol.
  uint64_t size = 0;
  bool is_weak = false;
  bool is_local = false;
};

class SymbolTable {
 public:
  // `section` has the type SHT_SYMTAB or SHT_DYNSYM.
  void add_section(const ElfFilePointer& file, const Section& section);
  // Adds a table that has no section headers.
  void add_symbols(std::span<const Elf64_Sym> symbols, std::string names);

  // `questions` is sorted. One pass answers them all: a job has few distinct frames, so sorting costs more.
  // The first pass reads the sections in parts, and only a second pass keeps their symbols. Most files get
  // one batch of questions, for which the page faults of a large table would cost more than the pass.
  std::vector<FoundSymbol> find_symbols(std::span<const NameQuestion> questions);

  struct Symbol {
    uint64_t start = 0;
    uint32_t entry_number = 0;  // Its index in its table, plus 1. 0 if this is no symbol.
    uint32_t size : 28 = 0;
    uint32_t priority : 2 = 0;  // Among aliases: global, then weak, then local.
    uint32_t table_index : 2 = 0;
  };

 private:
  struct UnloadedSection {
    ElfFilePointer file;
    Elf64_Shdr header;
    uint32_t table_index;
  };

  struct TableReader {
    std::function<Elf64_Sym(size_t index)> read_entry;
    std::function<std::string(uint32_t offset)> read_name;
  };

  // Visits the code symbols among the entries from `begin` to `end`, in parts. Thread-safe.
  void read_symbols(const UnloadedSection& section, size_t begin, size_t end,
                    const std::function<void(std::span<const Symbol>)>& visit) const;
  void load_sections();
  FoundSymbol describe_symbol(const Symbol& symbol, uint64_t end) const;

  std::vector<Symbol> symbols_;
  std::vector<UnloadedSection> unloaded_sections_;
  bool has_made_pass_ = false;
  std::vector<TableReader> readers_;             // By table index.
  std::vector<Section> complete_code_sections_;  // In which every function has a symbol.
};

}  // namespace tgfs::symbols
