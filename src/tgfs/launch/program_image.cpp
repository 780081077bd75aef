#include "tgfs/launch/program_image.h"

#include <elf.h>

#include <algorithm>
#include <cstring>
#include <span>

namespace tgfs {
namespace {

// The buffer of a long string is aligned for every type, and so are the tables of an ELF file.
template <typename Entry, typename Text>
std::span<Entry> view_table(Text& program, size_t offset, size_t count) {
  return {reinterpret_cast<Entry*>(program.data() + offset), count};
}

// `Segment` is Elf64_Phdr, which is const if `program` is.
template <typename Segment, typename Text>
std::span<Segment> view_segments(Text& program) {
  const Elf64_Ehdr& header = view_table<const Elf64_Ehdr>(program, 0, 1).front();
  return view_table<Segment>(program, header.e_phoff, header.e_phnum);
}

template <typename Segment, typename Text>
Segment* find_segment(Text& program, uint32_t type) {
  const std::span<Segment> segments = view_segments<Segment>(program);
  const auto segment = std::ranges::find(segments, type, &Elf64_Phdr::p_type);
  return segment == segments.end() ? nullptr : &*segment;
}

}  // namespace

Result<std::string> strip_program(std::string program) {
  const auto error = make_error(ENOEXEC, "not a complete, dynamically linked ELF program");
  if (program.size() < sizeof(Elf64_Ehdr) || !program.starts_with(ELFMAG)) return error;
  Elf64_Ehdr& header = view_table<Elf64_Ehdr>(program, 0, 1).front();
  size_t size = header.e_phoff + header.e_phnum * sizeof(Elf64_Phdr);
  if (size > program.size()) return error;
  for (const Elf64_Phdr& segment : view_segments<const Elf64_Phdr>(program))
    size = std::max(size, segment.p_offset + segment.p_filesz);
  if (size > program.size() || find_segment<const Elf64_Phdr>(program, PT_INTERP) == nullptr ||
      find_segment<const Elf64_Phdr>(program, PT_DYNAMIC) == nullptr)
    return error;
  header.e_shoff = header.e_shnum = header.e_shstrndx = 0;
  program.resize(size);
  return program;
}

std::string get_loader_path(const std::string& program) {
  return &program[find_segment<const Elf64_Phdr>(program, PT_INTERP)->p_offset];
}

// The kernel reads the loader's path by its file offset, so the path can follow the loaded part. The old path
// stays mapped, and becomes the text of DT_RPATH, which replaces the entry that only debuggers read.
std::string set_private_loader(std::string program, const std::string& loader_path) {
  Elf64_Phdr& loader = *find_segment<Elf64_Phdr>(program, PT_INTERP);
  const Elf64_Phdr& dynamic = *find_segment<const Elf64_Phdr>(program, PT_DYNAMIC);
  const auto entries = view_table<Elf64_Dyn>(program, dynamic.p_offset, dynamic.p_filesz / sizeof(Elf64_Dyn));
  const auto strings = std::ranges::find(entries, DT_STRTAB, &Elf64_Dyn::d_tag);
  const auto debug = std::ranges::find(entries, DT_DEBUG, &Elf64_Dyn::d_tag);
  if (strings != entries.end() && debug != entries.end()) {
    constexpr std::string_view kOrigin("$ORIGIN", sizeof "$ORIGIN");
    kOrigin.copy(&program[loader.p_offset], kOrigin.size());
    *debug = {DT_RPATH, {loader.p_vaddr - strings->d_un.d_ptr}};
  }
  loader.p_offset = program.size();
  loader.p_filesz = loader_path.size() + 1;
  return std::move(program) + loader_path + '\0';
}

}  // namespace tgfs
