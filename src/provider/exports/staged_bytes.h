// Bytes that await a commit. Every call may block, except the destructor and get_size.
#pragma once

#include "base/sets/range_set.h"
#include "provider/exports/inode.h"

namespace tgfs {

// The size in which staged bytes are read, compared and copied.
inline constexpr uint64_t kCopyChunkBytes = uint64_t{1} << 20;

// The bytes are in an unnamed temporary file in `directory`, so that they take no memory, a full disk fails
// the write that fills it, and a crash leaves nothing behind.
class StagedBytes {
 public:
  explicit StagedBytes(InodePointer directory) : directory_(std::move(directory)) {}
  StagedBytes(const StagedBytes&) = delete;
  StagedBytes& operator=(const StagedBytes&) = delete;
  ~StagedBytes();

  uint64_t get_size() const { return size_; }
  // After an error of these three, only the bytes of the earlier calls are valid.
  Status write_data(std::string_view data, uint64_t offset);
  Status append_data(std::string_view data) { return write_data(data, size_); }
  Status set_size(uint64_t size);
  // Returns fewer than `length` bytes only at the end.
  Result<std::string> read_bytes(uint64_t offset, uint64_t length) const;
  // Returns the first range at or after `offset` that is no hole, or else the empty range at the end.
  Result<Range> find_data(uint64_t offset) const;
  // Returns the length of the longest prefix that `reader` has too.
  Result<uint64_t> count_equal_bytes(FileReader& reader) const;
  // Frees the blocks of a range that is not read again, where the file system can. A commit that calls this
  // before each write needs no further space.
  void release_range(uint64_t offset, uint64_t length);
  // Empties this object, and closes its file.
  void clear_bytes();

 private:
  Status open_temporary_file();

  const InodePointer directory_;
  FileDescriptor file_;  // Open from the first byte on.
  std::atomic<uint64_t> size_ = 0;
};

}  // namespace tgfs
