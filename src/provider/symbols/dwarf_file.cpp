#include "provider/symbols/dwarf_file.h"

namespace tgfs::symbols {
namespace {

Elf_Scn* add_section(Elf* elf, uint32_t type, size_t name_offset, std::span<char> bytes) {
  Elf_Scn* section = elf_newscn(elf);
  Elf64_Shdr* header = elf64_getshdr(section);
  Elf_Data* data = elf_newdata(section);
  if (header == nullptr || data == nullptr) return nullptr;
  *header = {.sh_name = static_cast<Elf64_Word>(name_offset), .sh_type = type, .sh_size = bytes.size()};
  data->d_buf = bytes.data();
  data->d_size = bytes.size();
  return section;
}

}  // namespace

// libdw gets a new ELF object, which is never written, with the decompressed sections. It uses the descriptor
// only to find the directory in which to look for `.dwo` files.
DwarfFile::DwarfFile(const ElfFile& file, SectionContents contents)
    : contents_(std::move(contents)),
      section_names_(1, '\0'),
      elf_(elf_begin(file.get_descriptor().get(), ELF_C_WRITE, nullptr), elf_end) {
  Elf64_Ehdr* header = elf64_newehdr(elf_.get());
  if (header == nullptr) return;
  *header = *elf64_getehdr(file.get_handle());
  header->e_phnum = header->e_shnum = 0;
  for (const auto& [name, bytes] : contents_) {
    add_section(elf_.get(), SHT_PROGBITS, section_names_.size(), bytes);
    section_names_.append(name).push_back('\0');
  }
  header->e_shstrndx = elf_ndxscn(add_section(elf_.get(), SHT_STRTAB, 0, section_names_));
  dwarf_.reset(dwarf_begin_elf(elf_.get(), DWARF_C_READ, nullptr));
}

std::span<const char> DwarfFile::find_section(const std::string& name) const {
  const auto found = contents_.find(name);
  return found == contents_.end() ? std::span<char>() : found->second;
}

}  // namespace tgfs::symbols
