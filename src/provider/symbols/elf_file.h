// An ELF object, read from a file or rebuilt from a process's memory.
#pragma once

#include <libelf.h>
#include <sys/stat.h>

#include <memory>
#include <string>
#include <vector>

#include "base/common/file_descriptor.h"
#include "provider/unwind/machine_state.h"

namespace tgfs::unwind {

// Not thread-safe, except for the methods that do not use the libelf handle.
class ElfFile {
 public:
  // Returns null unless `path` is a 64-bit ELF file. Sections are read on demand and never mapped, so that
  // truncation of the file cannot raise SIGBUS.
  static std::unique_ptr<ElfFile> open_path(const std::string& path);
  // Copies the segments of the object whose header is mapped at `base_address`. The result has call frame
  // information and dynamic symbols, but no sections. Returns null on failure.
  static std::unique_ptr<ElfFile> copy_from_memory(Memory& memory, uint64_t base_address);

  ElfFile() = default;
  ElfFile(const ElfFile&) = delete;
  ElfFile& operator=(const ElfFile&) = delete;
  ~ElfFile() { elf_end(handle_); }

  Elf* get_handle() const { return handle_; }
  std::span<const Elf64_Phdr> get_segments() const { return segments_; }
  uint64_t get_inode() const { return file_status_.st_ino; }
  // The difference between run-time and link-time addresses in a copy from memory. 0 for a file.
  uint64_t get_load_bias() const { return load_bias_; }
  // Whether the file was rewritten in place after it was opened.
  bool is_modified() const;

  // Returns the link-time address of the instruction at `file_offset`.
  std::optional<uint64_t> find_code_address(uint64_t file_offset) const;
  // Returns `size` bytes at the link-time `address`, or null.
  Elf_Data* read_data(uint64_t address, uint64_t size, Elf_Type type) const;

 private:
  bool adopt_handle(Elf* handle);

  FileDescriptor descriptor_;
  struct stat file_status_ {};
  std::vector<char> image_;
  uint64_t load_bias_ = 0;
  Elf* handle_ = nullptr;
  std::span<const Elf64_Phdr> segments_;
};

}  // namespace tgfs::unwind
