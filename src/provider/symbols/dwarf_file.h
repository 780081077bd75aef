// libdw's handle for sections that are in memory.
#pragma once

#include <elfutils/libdw.h>

#include <map>

#include "provider/symbols/elf_file.h"

namespace tgfs::symbols {

// Decompressed, by name.
using SectionContents = std::map<std::string, std::span<char>>;

class DwarfFile {
 public:
  // The memory of `contents`, which are sections of `file`, outlives this object.
  DwarfFile(const ElfFile& file, SectionContents contents);

  // Null if the file has no DWARF.
  Dwarf* get_handle() const { return dwarf_.get(); }
  // Returns an empty span if the file lacks the section.
  std::span<const char> find_section(const std::string& name) const;

 private:
  SectionContents contents_;
  std::string section_names_;
  std::unique_ptr<Elf, decltype(&elf_end)> elf_;
  std::unique_ptr<Dwarf, decltype(&dwarf_end)> dwarf_{nullptr, dwarf_end};
};

}  // namespace tgfs::symbols
