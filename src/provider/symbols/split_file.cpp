// Intercepts the call with which libdw opens a `.dwo` file. GCC gives each type unit of such a file a section
// of its own, and libdw reads only the first section with each name.
#include <list>

#include "provider/symbols/dwarf_file.h"
#include "provider/symbols/section_reader.h"

namespace tgfs::symbols {
namespace {

constexpr uint64_t kMaxSectionBytes = uint64_t{256} << 20;

bool has_several_unit_sections(const ElfFile& file) {
  return std::ranges::count(file.get_sections(), ".debug_info.dwo", &Section::name) > 1 ||
         std::ranges::count(file.get_sections(), ".debug_types.dwo", &Section::name) > 1;
}

// Concatenates the sections with equal names. Returns null if one is unreadable.
Dwarf* open_concatenated_sections(const ElfFilePointer& file) {
  struct SplitFile {
    std::map<std::string, std::string> sections;
    std::optional<DwarfFile> dwarf;
  };
  // Never destroyed, because libdw takes over the handles.
  static auto& split_files = *new std::list<SplitFile>;
  auto& [sections, dwarf] = split_files.emplace_back();
  for (const Section& section : file->get_sections()) {
    const auto reader = section.name.starts_with(".debug_") ? open_section(file, section) : nullptr;
    if (!reader) continue;
    std::string& bytes = sections[section.name];
    if (reader->get_size() > kMaxSectionBytes - bytes.size()) return nullptr;
    bytes.resize(bytes.size() + reader->get_size());
    reader->read_bytes(0, std::span(bytes).last(reader->get_size()));
  }
  if (!file->is_intact()) return nullptr;
  SectionContents contents;
  for (auto& [name, bytes] : sections) contents[name] = bytes;
  return dwarf.emplace(*file, std::move(contents)).get_handle();
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the names of `ld --wrap`.
extern "C" Dwarf* __real_dwarf_begin(int descriptor, Dwarf_Cmd command);

extern "C" Dwarf* __wrap_dwarf_begin(int descriptor, Dwarf_Cmd command) {
  const auto file = ElfFile::open_descriptor(FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, 0)),
                                             std::make_shared<QueryProgress>());
  return file && has_several_unit_sections(*file) ? open_concatenated_sections(file)
                                                  : __real_dwarf_begin(descriptor, command);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace tgfs::symbols
