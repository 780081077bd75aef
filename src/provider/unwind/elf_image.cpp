#include "provider/unwind/elf_image.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace tgfs::unwind {
namespace {

constexpr size_t kMaxSegmentCount = 1024;
constexpr size_t kMaxNoteBytes = 4096;

void read_build_id(Memory& memory, const Elf64_Phdr& segment, uint64_t load_bias, ElfImage& image) {
  std::vector<uint8_t> notes(std::min<uint64_t>(segment.p_filesz, kMaxNoteBytes));
  notes.resize(memory.read_bytes(load_bias + segment.p_vaddr, std::as_writable_bytes(std::span(notes))));
  const size_t alignment = segment.p_align == 8 ? 8 : 4;
  const auto align_offset = [&](size_t offset) { return (offset + alignment - 1) / alignment * alignment; };
  Elf64_Nhdr note{};
  for (size_t offset = 0; offset + sizeof(note) <= notes.size();) {
    std::memcpy(&note, &notes[offset], sizeof(note));
    const size_t name_offset = offset + sizeof(note);
    const size_t value_offset = align_offset(name_offset + note.n_namesz);
    if (value_offset + note.n_descsz > notes.size()) break;
    if (note.n_type == NT_GNU_BUILD_ID && note.n_namesz == sizeof(ELF_NOTE_GNU) &&
        std::memcmp(&notes[name_offset], ELF_NOTE_GNU, note.n_namesz) == 0) {
      image.build_id_address = segment.p_vaddr + value_offset;
      image.build_id =
          fmt::format("{:02x}", fmt::join(std::span(notes).subspan(value_offset, note.n_descsz), ""));
    }
    offset = align_offset(value_offset + note.n_descsz);
  }
}

}  // namespace

const Elf64_Phdr* ElfImage::find_segment(uint32_t type) const {
  const auto found = std::ranges::find(segments, type, &Elf64_Phdr::p_type);
  return found == segments.end() ? nullptr : &*found;
}

const Elf64_Phdr* ElfImage::find_loaded_segment(uint64_t address) const {
  const auto found = std::ranges::find_if(segments, [&](const Elf64_Phdr& segment) {
    return segment.p_type == PT_LOAD && address - segment.p_vaddr < segment.p_memsz;
  });
  return found == segments.end() ? nullptr : &*found;
}

bool ElfImage::contains_code(uint64_t address) const {
  const Elf64_Phdr* segment = find_loaded_segment(address);
  return segment != nullptr && (segment->p_flags & PF_X) != 0;
}

uint64_t ElfImage::get_header_address() const {
  const Elf64_Phdr* first = find_segment(PT_LOAD);
  return first->p_vaddr - first->p_offset;
}

// The header has the offset of the section table, which `strip` and `objcopy` change.
std::string ElfImage::serialize_headers() const {
  return std::string(reinterpret_cast<const char*>(&header), sizeof header)
      .append(reinterpret_cast<const char*>(segments.data()), std::span(segments).size_bytes())
      .append(build_id);
}

std::optional<ElfImage> read_elf_image(Memory& memory, uint64_t base_address) {
  const auto header = memory.read_value<Elf64_Ehdr>(base_address);
  if (!header || std::memcmp(header->e_ident, ELFMAG, SELFMAG) != 0 ||
      header->e_ident[EI_CLASS] != ELFCLASS64 || header->e_phnum > kMaxSegmentCount) {
    return std::nullopt;
  }
  ElfImage image{*header, std::vector<Elf64_Phdr>(header->e_phnum)};
  const auto table = std::as_writable_bytes(std::span(image.segments));
  if (memory.read_bytes(base_address + header->e_phoff, table) != table.size() ||
      image.find_segment(PT_LOAD) == nullptr) {
    return std::nullopt;
  }
  for (const Elf64_Phdr& segment : image.segments) {
    if (segment.p_type == PT_NOTE && image.build_id.empty()) {
      read_build_id(memory, segment, base_address - image.get_header_address(), image);
    }
  }
  return image;
}

std::optional<LoaderSegment> find_loader_segment(Memory& memory, std::string_view auxiliary_vector) {
  constexpr uint64_t kMaxDataBytes = 1 << 20;
  Elf64_auxv_t entry{};
  for (; entry.a_type != AT_BASE; auxiliary_vector.remove_prefix(sizeof entry)) {
    if (auxiliary_vector.copy(reinterpret_cast<char*>(&entry), sizeof entry) != sizeof entry)
      return std::nullopt;
  }
  const uint64_t base_address = entry.a_un.a_val;
  if (base_address == 0) return LoaderSegment();
  const auto image = read_elf_image(memory, base_address);
  if (!image) return std::nullopt;
  const auto segment = std::find_if(image->segments.rbegin(), image->segments.rend(),
                                    [](const Elf64_Phdr& other) { return other.p_type == PT_LOAD; });
  return LoaderSegment{base_address - image->get_header_address() + segment->p_vaddr,
                       std::min(segment->p_memsz, kMaxDataBytes)};
}

}  // namespace tgfs::unwind
