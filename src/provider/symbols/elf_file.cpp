#include "provider/symbols/elf_file.h"

#include <elfutils/libdwelf.h>

#include <algorithm>
#include <array>

namespace tgfs::symbols {
namespace {

void initialize_libelf() { [[maybe_unused]] static const unsigned version = elf_version(EV_CURRENT); }

}  // namespace

ElfFilePointer ElfFile::open_descriptor(FileDescriptor descriptor, ProgressPointer progress) {
  initialize_libelf();
  struct stat status {};
  if (!descriptor || fstat(descriptor.get(), &status) != 0) return nullptr;
  auto file = std::make_shared<ElfFile>();
  file->descriptor_ = std::move(descriptor);
  file->size_ = status.st_size;
  file->modification_time_ = status.st_mtim;
  file->progress_ = std::move(progress);
  file->handle_ = elf_begin(file->descriptor_.get(), ELF_C_READ, nullptr);
  return file->read_section_headers() ? file : nullptr;
}

Result<ElfFilePointer> ElfFile::open_path(const std::string& path, ProgressPointer progress) {
  constexpr std::array kAbsenceCodes{ENOENT, ENOTDIR, ELOOP, ENAMETOOLONG, EACCES, EPERM, ESRCH};
  struct stat status {};
  if (stat(path.c_str(), &status) == 0) {
    // Opening a device could have side effects, and opening a FIFO would block.
    if (!S_ISREG(status.st_mode)) return nullptr;
    char first_byte = 0;
    if (FileDescriptor descriptor{open(path.c_str(), O_RDONLY | O_CLOEXEC)};
        descriptor && pread(descriptor.get(), &first_byte, 1, 0) >= 0)
      return open_descriptor(std::move(descriptor), std::move(progress));
  }
  if (std::ranges::count(kAbsenceCodes, errno) > 0) return nullptr;
  return make_system_error("the search for the debug file");
}

ElfFilePointer ElfFile::open_image(std::string image, ProgressPointer progress) {
  initialize_libelf();
  auto file = std::make_shared<ElfFile>();
  file->image_ = std::move(image);
  file->size_ = file->image_.size();
  file->progress_ = std::move(progress);
  file->handle_ = elf_memory(file->image_.data(), file->image_.size());
  return file->read_section_headers() ? file : nullptr;
}

bool ElfFile::read_section_headers() {
  size_t name_section_index = 0;
  const Elf64_Ehdr* file_header = elf64_getehdr(handle_);
  if (file_header == nullptr) return false;
  if (file_header->e_shoff == 0) return true;
  // libelf shows a truncated file as one without sections.
  if (elf_getshdrstrndx(handle_, &name_section_index) != 0 || elf_nextscn(handle_, nullptr) == nullptr)
    return false;
  sections_.emplace_back();
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(handle_, section)) != nullptr;) {
    const Elf64_Shdr* header = elf64_getshdr(section);
    if (header == nullptr) return false;
    const char* name = elf_strptr(handle_, name_section_index, header->sh_name);
    sections_.push_back({name != nullptr ? name : "", *header});
    if (Section& added = sections_.back(); added.name.starts_with(".zdebug_")) {
      added.name.erase(1, 1);
      added.has_gnu_compression = true;
    }
    if (header->sh_size == 0 || header->sh_offset > size_ || header->sh_size > size_ - header->sh_offset) {
      sections_.back().header.sh_type = SHT_NOBITS;
    }
  }
  return true;
}

std::string format_build_id(const void* bytes, size_t size) {
  return fmt::format("{:02x}", fmt::join(std::span(static_cast<const uint8_t*>(bytes), size), ""));
}

std::string ElfFile::read_build_id() const {
  const void* bytes = nullptr;
  const ssize_t size = dwelf_elf_gnu_build_id(handle_, &bytes);
  return size > 0 ? format_build_id(bytes, size) : "";
}

const Section* ElfFile::find_section(std::string_view name) const {
  const auto found = std::ranges::find_if(sections_, [name](const Section& section) {
    return section.name == name && section.header.sh_type != SHT_NOBITS;
  });
  return found == sections_.end() ? nullptr : &*found;
}

const Section* ElfFile::find_section(uint32_t type) const {
  const auto found = std::ranges::find_if(
      sections_, [type](const Section& section) { return section.header.sh_type == type; });
  return found == sections_.end() ? nullptr : &*found;
}

bool ElfFile::read_bytes(uint64_t offset, std::span<char> buffer) {
  const bool is_in_file = offset <= size_ && buffer.size() <= size_ - offset;
  if (is_in_file && !descriptor_) return image_.copy(buffer.data(), buffer.size(), offset) == buffer.size();
  while (is_in_file && !buffer.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(pread(descriptor_.get(), buffer.data(), buffer.size(), offset));
    if (count <= 0) {
      has_read_error_ = true;
      break;
    }
    progress_->read_byte_count += count;
    offset += count;
    buffer = buffer.subspan(count);
  }
  std::ranges::fill(buffer, 0);
  return buffer.empty();
}

bool ElfFile::is_intact() const {
  if (!descriptor_) return true;
  struct stat status {};
  return !has_read_error_ && fstat(descriptor_.get(), &status) == 0 &&
         static_cast<uint64_t>(status.st_size) == size_ &&
         status.st_mtim.tv_sec == modification_time_.tv_sec &&
         status.st_mtim.tv_nsec == modification_time_.tv_nsec;
}

}  // namespace tgfs::symbols
