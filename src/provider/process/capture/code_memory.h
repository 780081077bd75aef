// Reads of a process's file-backed memory that end even if the file system hangs.
#pragma once

#include <map>

#include "provider/process/capture/file_system_timeout.h"
#include "provider/process/capture/remote_memory.h"
#include "provider/process/process.h"

namespace tgfs::process {

// By process key and page address.
using PageReads = BlockingCalls<std::pair<uint64_t, uint64_t>, std::string>;

// Keeps the pages that it has read, so it suits only memory that does not change during one read of a stack.
class CodeMemory : public unwind::Memory {
 public:
  CodeMemory(const Process& process, pid_t thread_id, RemoteMemory memory, PageReads& page_reads)
      : process_(process), thread_id_(thread_id), memory_(std::move(memory)), page_reads_(page_reads) {}

  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override;
  // Reads afresh, up to the end of the page at most.
  std::string read_uncached(uint64_t address, size_t size);
  // Returns how many of the `size` bytes at `address` precede the first page that is not in memory. Examines
  // 32 pages at most.
  size_t count_resident_bytes(uint64_t address, size_t size);
  // The same, up to the first page that is in memory or swapped out.
  size_t count_untouched_bytes(uint64_t address, size_t size);

  void clear_pages() { pages_.clear(); }
  size_t get_failed_read_count() const { return failed_read_count_; }
  FileSystemTimeout& get_timeout() { return timeout_; }
  // Has neither a cache nor a timeout.
  RemoteMemory& get_direct_memory() { return memory_; }

 private:
  size_t count_matching_bytes(uint64_t address, size_t size, uint64_t flags, bool has_flag);

  const Process& process_;
  pid_t thread_id_;
  RemoteMemory memory_;
  PageReads& page_reads_;
  std::optional<FileDescriptor> page_map_;
  std::map<uint64_t, std::string> pages_;  // An unreadable page is empty.
  FileSystemTimeout timeout_;
  size_t failed_read_count_ = 0;
};

// The pages that one snapshot reads, each at most once. Reads others as CodeMemory does, with its timeout.
class SnapshotPages : public unwind::Memory {
 public:
  // Reads `expected_pages`, from `list_used_pages` of the previous snapshot, in one system call.
  SnapshotPages(CodeMemory& source, pid_t thread_id, std::span<const uint64_t> expected_pages);

  size_t read_bytes(uint64_t address, std::span<std::byte> buffer) override;
  std::vector<uint64_t> list_used_pages() const;

 private:
  struct Page {
    uint64_t address = 0;
    bool is_used = false;
  };

  CodeMemory& source_;
  std::vector<Page> pages_;
  std::string bytes_;  // Of `pages_`.
};

}  // namespace tgfs::process
