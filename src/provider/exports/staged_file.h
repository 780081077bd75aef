// Writes to real files. Every call may block.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "provider/exports/location.h"

namespace tgfs {

// Writes all of `data`. Returns EINPROGRESS if only a part was written.
Status write_at_offset(int descriptor, std::string_view data, uint64_t offset);

// The next content of a file, in a temporary file beside it. The destructor removes that file unless it was
// installed, and does not block.
class StagedFile {
 public:
  // The file gets the permissions and, if allowed, the owner of `target`; or `mode` and the umask if it is
  // new.
  static Result<std::unique_ptr<StagedFile>> create_for(LocationPointer target, mode_t mode);

  StagedFile(LocationPointer target, std::string name, FileDescriptor file);
  StagedFile(const StagedFile&) = delete;
  StagedFile& operator=(const StagedFile&) = delete;
  ~StagedFile();

  Status append_data(std::string_view data);
  // Flushes the content to storage and renames it to the target. After an error, the target is unchanged.
  Result<InodePointer> install_file();

 private:
  int get_directory_descriptor() const { return target_->parent->inode->get_descriptor(); }

  const LocationPointer target_;
  const std::string name_;
  FileDescriptor file_;  // Closed once installed.
};

}  // namespace tgfs
