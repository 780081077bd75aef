// libdw's handle for a file, of which only the accessed parts are read.
#pragma once

#include <elfutils/libdw.h>

#include <map>

#include "provider/symbols/paged_section.h"

namespace tgfs::symbols {

// The constructor, and every use of the handle and of the sections, needs a PagingScope of `sections`.
class DwarfFile {
 public:
  // Adds the DWARF sections of `file` to `sections`, which outlives this object.
  DwarfFile(const ElfFilePointer& file, PagedSections& sections);

  // Null if the file has no DWARF.
  Dwarf* get_handle() const { return dwarf_.get(); }
  // Returns an empty span if the file lacks the section.
  std::span<const char> find_section(const std::string& name) const;

 private:
  std::map<std::string, std::span<char>> contents_;
  std::string section_names_;
  std::unique_ptr<Elf, decltype(&elf_end)> elf_;
  std::unique_ptr<Dwarf, decltype(&dwarf_end)> dwarf_{nullptr, dwarf_end};
};

}  // namespace tgfs::symbols
