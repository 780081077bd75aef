// Writes to real files. Every call may block.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "provider/exports/location.h"
#include "provider/exports/temporary_name.h"

namespace tgfs {

// Writes all of `data`. Returns EINPROGRESS if only a part was written.
Status write_at_offset(int descriptor, std::string_view data, uint64_t offset);

// As fsync, but succeeds for a file without storage, as in sysfs.
Status sync_descriptor(const FileDescriptor& file);
// Makes the new names in `directory` survive a power loss. If it is not readable, that needs a `file` on its
// file system. A failure is EINPROGRESS.
Status sync_directory(const Inode& directory, const FileDescriptor& file = {});

// The next content of a file, in a temporary file beside it. Where the file system has O_TMPFILE, that file
// has no name until it is complete, so even a crash leaves nothing behind. The destructor discards the
// content unless it was installed, and does not block.
class StagedFile {
 public:
  // The file gets the access rights of `target`; or `mode` and the umask if `target` is new.
  static Result<std::unique_ptr<StagedFile>> create_for(LocationPointer target, mode_t mode);

  StagedFile(const StagedFile&) = delete;
  StagedFile& operator=(const StagedFile&) = delete;
  ~StagedFile();

  uint64_t get_size() const { return size_; }
  // After an error, the file must be discarded.
  Status write_data(std::string_view data, uint64_t offset);
  // Flushes the content to storage, renames it to the target, calls `on_renamed` and flushes the directory.
  // After an error other than EINPROGRESS, the target is unchanged.
  Status install_file(const WriteRequest& request,
                      const std::function<void(const InodePointer&)>& on_renamed);

 private:
  explicit StagedFile(LocationPointer target) : target_(std::move(target)) {}

  int get_directory_descriptor() const { return target_->parent->inode->get_descriptor(); }
  Status open_temporary_file(mode_t mode);
  Status reserve_name();
  Status copy_target_access() const;
  Status try_copy_target_access() const;

  const LocationPointer target_;
  std::shared_ptr<TemporaryName> name_;  // Null while the file has no name.
  FileDescriptor file_;                  // Closed once installed.
  uint64_t size_ = 0;
};

}  // namespace tgfs
