// Keeps the kernel's page cache of real files current. Only sendfile, splice and mmap use it, and they trust
// the cached size and pages without a request.
#pragma once

#include <map>
#include <mutex>

#include "vfs/fuse/inode_table.h"
#include "vfs/fuse/timed_jobs.h"
#include "vfs/namespace/open_file.h"

namespace tgfs::fuse {

// Raises the size of the kernel's inode to `size`, by storing its last byte. Waits for a pending read of that
// page.
void extend_cached_size(fuse_session* session, fuse_ino_t id, uint64_t size, char last_byte);

// Polls the version of each open file that has cached pages.
class PageCache : public std::enable_shared_from_this<PageCache> {
 public:
  PageCache(EventLoop& loop, TimedJobs& jobs)
      : jobs_(jobs), timer_(loop.create_timer([this] { poll_files(); })) {}

  // Call this for each read into the cache, and keep the result until it is answered.
  std::shared_ptr<const void> begin_read(fuse_session* session, uint64_t handle, const InodePointer& inode,
                                         const OpenFilePointer& file);
  // Call this at the open of an empty file, of which the kernel reads no page until its size has grown.
  void add_empty_file(fuse_session* session, uint64_t handle, const InodePointer& inode,
                      const OpenFilePointer& file);
  // Undoes add_empty_file for a caller that uses `read`.
  void record_direct_read(uint64_t handle);
  void remove_file(uint64_t handle) { files_.erase(handle); }
  // Sends no further invalidation. Returns false if one still uses the session.
  bool release_session();

 private:
  struct SharedSession {
    std::mutex mutex;
    fuse_session* session = nullptr;
    size_t use_count = 0;
  };

  struct CachedFile {
    InodePointer inode;
    std::weak_ptr<OpenFile> file;
    std::optional<FileVersion> version;
    // A write just after a poll can leave the modification time as it is, so each invalidation is repeated
    // once.
    bool needs_invalidation = true;
    bool is_polling = false;
    bool has_pages = false;
    std::shared_ptr<const void> read_token = std::make_shared<char>();  // Each pending read has a copy.
  };

  CachedFile& add_file(fuse_session* session, uint64_t handle, const InodePointer& inode,
                       const OpenFilePointer& file);
  void poll_files();
  void apply_version(uint64_t handle, const Result<FileVersion>& version);
  void invalidate_pages(uint64_t handle, const FileVersion& version, std::optional<char> last_byte);

  TimedJobs& jobs_;
  std::unique_ptr<Timer> timer_;
  std::map<uint64_t, CachedFile> files_;
  const std::shared_ptr<SharedSession> shared_ = std::make_shared<SharedSession>();
};

}  // namespace tgfs::fuse
