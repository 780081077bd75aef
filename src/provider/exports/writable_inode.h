// Opens a pinned file for writing. Every call may block, except the destructor.
#pragma once

#include "provider/exports/inode.h"

namespace tgfs {

// Turns a failure into EINPROGRESS, which says that the file may have changed.
inline Status mark_unknown(const Status& status) {
  return status ? status : make_error(EINPROGRESS, "{}", status.error().message);
}

// The time by which the writes of different descriptors are ordered. Members that are one file get the same.
inline TimePoint get_order_time(const WriteRequest& request) {
  return request.arrival_time == kNever ? Clock::now() : request.arrival_time;
}

// A FUSE file system that works with paths opens whichever file has the name, and may have no inode numbers
// that would show a replacement. Only an open descriptor pins a file there, so this object keeps some.
class WritableInode {
 public:
  static Result<std::shared_ptr<WritableInode>> open_inode(const InodePointer& inode);

  WritableInode(const WritableInode&) = delete;
  WritableInode& operator=(const WritableInode&) = delete;
  ~WritableInode();

  const InodePointer& get_inode() const { return inode_; }
  // Makes later changes independent of the file's name and permissions.
  Status keep_descriptors();
  // Calls `change` with a descriptor, and closes that. `is_append` selects O_APPEND.
  Status change_file(bool is_append, const std::function<Status(const FileDescriptor&)>& change) const;
  // Returns the offset of the end of `data` in the file.
  Result<uint64_t> append_data(std::string_view data) const;

 private:
  explicit WritableInode(InodePointer inode) : inode_(std::move(inode)) {}

  const InodePointer inode_;
  FileDescriptor positioned_file_;  // These two are open after keep_descriptors.
  FileDescriptor appending_file_;
};

}  // namespace tgfs
