// A file under /proc that stays open between reads, because opening it costs more than reading it.
#pragma once

#include <atomic>
#include <span>

#include "base/common/file_descriptor.h"

namespace tgfs::process {

// Suits only a file whose content the kernel generates from the thread at each read. `mem`, `maps` and
// `pagemap` stay bound to the address space that they were opened in. Thread-safe.
class PolledFile {
 public:
  PolledFile() = default;
  PolledFile(const PolledFile&) = delete;
  ~PolledFile();

  // Reads the file at `path`, which must be the same in each call, relative to `directory_descriptor`. All
  // objects together keep an eighth of RLIMIT_NOFILE at most; the others open their file for each read.
  Result<std::string> read_content(const char* path, int directory_descriptor);
  // The same for as much as fits in `buffer`, without a mutex or an allocation. Returns the size, or -1 with
  // errno. Keeps the file open only after a call of read_content.
  ssize_t read_prefix(const char* path, int directory_descriptor, std::span<char> buffer);
  // Closes the files of all objects, other than those that are being read.
  static void close_all_files();

 private:
  void keep_file(FileDescriptor file, bool is_new);
  FileDescriptor take_file();

  std::atomic<bool> is_registered_ = false;  // For close_all_files.
  std::atomic<int> descriptor_ = -1;         // Also -1 during a read.
};

}  // namespace tgfs::process
