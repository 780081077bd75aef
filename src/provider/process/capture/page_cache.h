// Copies of pages of a process that do not change while they are used.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <forward_list>

#include "provider/process/capture/remote_memory.h"

namespace tgfs::process {

// Reads each page once, with the timeout of `source`. Holds at most 2 MiB.
class PageCache : public unwind::Memory {
 public:
  explicit PageCache(RemoteMemory& source, PageAccess access = PageAccess::kGuarded)
      : source_(&source), access_(access) {}

  // Reads `ranges`, from `list_used_ranges` of an earlier cache, in one system call. Replaces no page.
  void prefetch_ranges(std::span<const Range> ranges);
  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override;
  void clear_pages();
  std::vector<Range> list_used_ranges() const;
  // Whether the process still has all bytes that were read. False after `clear_pages`.
  bool is_unchanged() const;
  size_t get_miss_count() const { return miss_count_; }
  size_t get_failed_read_count() const { return failed_read_count_; }

 private:
  struct Page {
    Range copied_range{};
    std::string_view bytes;  // Of that range, in `buffers_`. Empty if it is unreadable.
    Range used_range{UINT64_MAX, 0};
  };

  RemoteMemory* source_;
  PageAccess access_;
  std::forward_list<std::string> buffers_;
  absl::flat_hash_map<uint64_t, Page> pages_;
  bool was_cleared_ = false;
  size_t miss_count_ = 0;
  size_t failed_read_count_ = 0;
};

}  // namespace tgfs::process
