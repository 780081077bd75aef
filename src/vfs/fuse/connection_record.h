// What the process of a mount leaves to its successor, which continues the same connection to the kernel.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <string>
#include <vector>

#include "base/common/error.h"
#include "base/common/file_descriptor.h"

namespace tgfs::fuse {

// A memfd with the kernel's first request, the number of processes so far, and the files that await a poll's
// notification. Each process has its own range of inode IDs and file handles.
class ConnectionRecord {
 public:
  // For the first process. `init_request` is its FUSE_INIT.
  static Result<ConnectionRecord> create(std::string_view init_request);
  // For a successor.
  static Result<ConnectionRecord> resume(FileDescriptor file);

  int get_descriptor() const { return file_.get(); }
  const std::string& get_init_request() const { return init_request_; }
  // This process's inode IDs and handles are above the result, except for the root's ID.
  uint64_t get_base_id() const;

  // Ends the polls of the predecessors' files, which would otherwise wait forever.
  void wake_inherited_polls(int device);
  // Sees each request before libfuse does. Returns true if it names a file of a predecessor, and has been
  // answered on `device`.
  bool intercept_request(int device, std::string_view request);

 private:
  explicit ConnectionRecord(FileDescriptor file) : file_(std::move(file)) {}

  void add_poll(uint64_t handle, uint64_t poll_id);
  void remove_poll(uint64_t handle);
  void write_poll_slot(size_t index, uint64_t poll_id);

  FileDescriptor file_;
  uint64_t generation_ = 0;
  std::string init_request_;
  absl::flat_hash_map<uint64_t, size_t> poll_slots_;  // By handle.
  std::vector<size_t> free_poll_slots_;
};

}  // namespace tgfs::fuse
