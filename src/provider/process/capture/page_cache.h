// Copies of pages of a process that do not change while they are used.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "provider/process/capture/remote_memory.h"

namespace tgfs::process {

// Reads each page once, with the timeout of `source`.
class PageCache : public unwind::Memory {
 public:
  // Reads `expected_pages`, from `list_used_pages` of an earlier cache, in one system call.
  explicit PageCache(RemoteMemory& source, std::span<const uint64_t> expected_pages = {});

  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override;
  void clear_pages() { pages_.clear(); }
  std::vector<uint64_t> list_used_pages() const;
  size_t get_miss_count() const { return miss_count_; }
  size_t get_failed_read_count() const { return failed_read_count_; }

 private:
  struct Page {
    std::string bytes;  // Empty if the page is unreadable.
    bool is_used = false;
  };

  RemoteMemory* source_;
  absl::flat_hash_map<uint64_t, Page> pages_;
  size_t miss_count_ = 0;
  size_t failed_read_count_ = 0;
};

}  // namespace tgfs::process
