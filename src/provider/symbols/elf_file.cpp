#include "provider/symbols/elf_file.h"

#include <cstring>

namespace tgfs::unwind {
namespace {

constexpr uint64_t kMaxImageBytes = uint64_t{128} << 20;

void initialize_libelf() { [[maybe_unused]] static const unsigned version = elf_version(EV_CURRENT); }

}  // namespace

std::unique_ptr<ElfFile> ElfFile::open_path(const std::string& path) {
  initialize_libelf();
  auto file = std::make_unique<ElfFile>();
  // Opening a mapped device could have side effects.
  if (stat(path.c_str(), &file->file_status_) != 0 || !S_ISREG(file->file_status_.st_mode)) return nullptr;
  file->descriptor_.reset(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file->descriptor_ || fstat(file->descriptor_.get(), &file->file_status_) != 0) return nullptr;
  if (!file->adopt_handle(elf_begin(file->descriptor_.get(), ELF_C_READ, nullptr))) return nullptr;
  return file;
}

std::unique_ptr<ElfFile> ElfFile::copy_from_memory(Memory& memory, uint64_t base_address) {
  initialize_libelf();
  auto header = memory.read_value<Elf64_Ehdr>(base_address);
  if (!header || std::memcmp(header->e_ident, ELFMAG, SELFMAG) != 0) return nullptr;

  auto file = std::make_unique<ElfFile>();
  std::vector<char>& image = file->image_;
  for (size_t index = 0; index < header->e_phnum; ++index) {
    const auto segment =
        memory.read_value<Elf64_Phdr>(base_address + header->e_phoff + index * sizeof(Elf64_Phdr));
    if (!segment || segment->p_type != PT_LOAD) continue;
    if (segment->p_offset > kMaxImageBytes || segment->p_filesz > kMaxImageBytes - segment->p_offset)
      return nullptr;
    if (image.empty()) file->load_bias_ = base_address - (segment->p_vaddr - segment->p_offset);
    image.resize(std::max(image.size(), segment->p_offset + segment->p_filesz));
    memory.read_bytes(file->load_bias_ + segment->p_vaddr,
                      std::as_writable_bytes(std::span(image).subspan(segment->p_offset, segment->p_filesz)));
  }
  if (image.size() < sizeof(Elf64_Ehdr)) return nullptr;

  header->e_shoff = header->e_shnum = header->e_shstrndx = 0;  // Section headers are not loaded.
  std::memcpy(image.data(), &*header, sizeof(Elf64_Ehdr));
  if (!file->adopt_handle(elf_memory(image.data(), image.size()))) return nullptr;
  return file;
}

bool ElfFile::adopt_handle(Elf* handle) {
  handle_ = handle;
  const Elf64_Phdr* segments = elf64_getphdr(handle_);
  size_t segment_count = 0;
  if (segments == nullptr || elf_getphdrnum(handle_, &segment_count) != 0) return false;
  segments_ = {segments, segment_count};
  return true;
}

bool ElfFile::is_modified() const {
  // AT_STATX_DONT_SYNC uses cached attributes, so an unreachable file server does not block the call.
  struct statx current {};
  if (!descriptor_ ||
      statx(descriptor_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MTIME, &current) != 0) {
    return false;
  }
  return current.stx_mtime.tv_sec != file_status_.st_mtim.tv_sec ||
         current.stx_mtime.tv_nsec != file_status_.st_mtim.tv_nsec;
}

std::optional<uint64_t> ElfFile::find_code_address(uint64_t file_offset) const {
  for (const Elf64_Phdr& segment : segments_) {
    if (segment.p_type == PT_LOAD && file_offset - segment.p_offset < segment.p_filesz) {
      return segment.p_vaddr + (file_offset - segment.p_offset);
    }
  }
  return std::nullopt;
}

Elf_Data* ElfFile::read_data(uint64_t address, uint64_t size, Elf_Type type) const {
  for (const Elf64_Phdr& segment : segments_) {
    if (segment.p_type == PT_LOAD && address - segment.p_vaddr < segment.p_filesz) {
      const auto file_offset = static_cast<int64_t>(segment.p_offset + (address - segment.p_vaddr));
      return elf_getdata_rawchunk(handle_, file_offset, size, type);
    }
  }
  return nullptr;
}

}  // namespace tgfs::unwind
