// An ELF file whose contents are read on demand.
#pragma once

#include <libelf.h>
#include <sys/stat.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/common/file_descriptor.h"
#include "provider/entry/file_query.h"

namespace tgfs::symbols {

using ProgressPointer = std::shared_ptr<QueryProgress>;

struct Section {
  std::string name;  // `.debug_X` also for `.zdebug_X`.
  Elf64_Shdr header{};
  bool has_gnu_compression = false;
};

class ElfFile;
using ElfFilePointer = std::shared_ptr<ElfFile>;

// The file is never mapped, so that its truncation cannot raise SIGBUS. Not thread-safe.
class ElfFile {
 public:
  // Each returns null unless it is given a 64-bit ELF file. Reads are counted in `progress`.
  static ElfFilePointer open_descriptor(FileDescriptor descriptor, ProgressPointer progress);
  static ElfFilePointer open_image(std::string image, ProgressPointer progress);
  // An error means that it is unknown whether `path` has such a file for this user.
  static Result<ElfFilePointer> open_path(const std::string& path, ProgressPointer progress);

  ElfFile() = default;
  ElfFile(const ElfFile&) = delete;
  ElfFile& operator=(const ElfFile&) = delete;
  ~ElfFile() { elf_end(handle_); }

  Elf* get_handle() const { return handle_; }
  const FileDescriptor& get_descriptor() const { return descriptor_; }
  uint64_t get_size() const { return size_; }
  const ProgressPointer& get_progress() const { return progress_; }
  // Returns the build ID in hexadecimal, or an empty string.
  std::string read_build_id() const;

  // By section index. The contents of a section that is not within the file count as absent (SHT_NOBITS).
  std::span<const Section> get_sections() const { return sections_; }
  // Each returns the first such section that has contents, or null.
  const Section* find_section(std::string_view name) const;
  const Section* find_section(uint32_t type) const;

  // Returns false, and fills `buffer` with zeros, if the range is not within the file or cannot be read.
  bool read_bytes(uint64_t offset, std::span<char> buffer);
  // Whether every read has succeeded and the file has not been rewritten. If not, its results are invalid.
  bool is_intact() const;
  // For a failure to decode the contents.
  void invalidate() { has_read_error_ = true; }

 private:
  bool read_section_headers();

  FileDescriptor descriptor_;
  std::string image_;  // Instead of a descriptor.
  uint64_t size_ = 0;
  timespec modification_time_{};
  ProgressPointer progress_;
  Elf* handle_ = nullptr;
  std::vector<Section> sections_;
  std::atomic<bool> has_read_error_ = false;
};

std::string format_build_id(const void* bytes, size_t size);

}  // namespace tgfs::symbols
