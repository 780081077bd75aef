// Random access to the contents of a section, which may be compressed.
#pragma once

#include "provider/symbols/elf_file.h"

namespace tgfs::symbols {

// Reads no more of the file than it must. In a compressed section, that is everything before the range.
class SectionReader {
 public:
  explicit SectionReader(uint64_t size) : size_(size) {}
  SectionReader(const SectionReader&) = delete;
  SectionReader& operator=(const SectionReader&) = delete;
  virtual ~SectionReader() = default;

  // After decompression.
  uint64_t get_size() const { return size_; }
  // A smaller read would cost as much.
  virtual uint64_t get_block_size() const { return uint64_t{8} << 10; }
  // The range is within the section. A failed read or corrupt data invalidates the file.
  virtual void read_bytes(uint64_t offset, std::span<char> buffer) = 0;
  // Frees any large buffer.
  virtual void release_memory() {}

 private:
  uint64_t size_;
};

// Supports SHF_COMPRESSED with zlib and zstd, and GNU's `.zdebug_` sections. Returns null for anything else.
std::unique_ptr<SectionReader> open_section(const ElfFilePointer& file, const Section& section);

// Returns all of the section `name`, or an empty string. A section above `max_size` invalidates the file.
std::string read_section(const ElfFilePointer& file, std::string_view name, uint64_t max_size);

}  // namespace tgfs::symbols
