#include "vfs/fuse/page_cache.h"

namespace tgfs::fuse {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(200);
constexpr Duration kInvalidationTimeout = std::chrono::hours(1);

}  // namespace

void extend_cached_size(fuse_session* session, fuse_ino_t id, uint64_t size, char last_byte) {
  fuse_bufvec data{.count = 1, .buf = {{.size = 1, .mem = &last_byte}}};
  fuse_lowlevel_notify_store(session, id, static_cast<off_t>(size - 1), &data, FUSE_BUF_NO_SPLICE);
}

PageCache::CachedFile& PageCache::add_file(fuse_session* session, uint64_t handle, const InodePointer& inode,
                                           const OpenFilePointer& file) {
  if (files_.empty()) timer_->set_expiry(Clock::now() + kPollInterval);
  const std::scoped_lock lock(shared_->mutex);
  shared_->session = session;
  return files_.try_emplace(handle, CachedFile{inode, file, inode->status.version}).first->second;
}

std::shared_ptr<const void> PageCache::begin_read(fuse_session* session, uint64_t handle,
                                                  const InodePointer& inode, const OpenFilePointer& file) {
  CachedFile& cached = add_file(session, handle, inode, file);
  cached.has_pages = true;
  return cached.read_token;
}

void PageCache::add_empty_file(fuse_session* session, uint64_t handle, const InodePointer& inode,
                               const OpenFilePointer& file) {
  constexpr size_t kMaxFileCount = 64;  // Bounds the polls for descriptors that may never use the cache.
  if (files_.size() < kMaxFileCount) add_file(session, handle, inode, file).needs_invalidation = false;
}

void PageCache::record_direct_read(uint64_t handle) {
  if (const auto found = files_.find(handle); found != files_.end() && !found->second.has_pages)
    files_.erase(found);
}

bool PageCache::release_session() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->session = nullptr;
  return shared_->use_count == 0;
}

void PageCache::poll_files() {
  if (!files_.empty()) timer_->set_expiry(Clock::now() + kPollInterval);
  for (auto& [handle, cached] : files_) {
    const OpenFilePointer file = cached.file.lock();
    if (!file || std::exchange(cached.is_polling, true)) continue;
    file->read_version([weak_self = weak_from_this(), key = handle](const Result<FileVersion>& version) {
      if (const auto self = weak_self.lock()) self->apply_version(key, version);
    });
  }
}

void PageCache::apply_version(uint64_t handle, const Result<FileVersion>& version) {
  const auto position = files_.find(handle);
  if (position == files_.end()) return;
  CachedFile& cached = position->second;
  const OpenFilePointer file = cached.file.lock();
  cached.is_polling = file && version && (cached.needs_invalidation || cached.version != *version);
  if (!cached.is_polling) return;
  if (version->size == 0) return invalidate_pages(handle, *version, std::nullopt);
  file->read(version->size - 1, 1,
             [weak_self = weak_from_this(), handle, version](const Result<ChunkedContent>& content) {
               const auto self = weak_self.lock();
               if (!self || !self->files_.contains(handle)) return;
               self->files_.at(handle).is_polling = content && content->size() == 1;
               if (self->files_.at(handle).is_polling)
                 self->invalidate_pages(handle, *version, join_chunks(content->render_chunks()).front());
             });
}

void PageCache::invalidate_pages(uint64_t handle, const FileVersion& version, std::optional<char> last_byte) {
  CachedFile& cached = files_.at(handle);
  // An invalidation waits for the pages of pending reads, and no signal ends that wait.
  cached.is_polling = cached.read_token.use_count() == 1;
  if (!cached.is_polling) return;
  cached.needs_invalidation = std::exchange(cached.version, version) != version;
  const auto invalidate = [shared = shared_, id = cached.inode->id, size = version.size, last_byte] {
    std::unique_lock lock(shared->mutex);
    fuse_session* const session = shared->session;
    if (session == nullptr) return;
    ++shared->use_count;
    lock.unlock();
    // The last page has zeros after the old end, so it must be gone before the size grows.
    if (fuse_lowlevel_notify_inval_inode(session, id, 0, 0) == 0 && last_byte)
      extend_cached_size(session, id, size, *last_byte);
    lock.lock();
    --shared->use_count;
  };
  jobs_.run_job(invalidate, kInvalidationTimeout, [this, handle] {
    if (const auto polled = files_.find(handle); polled != files_.end()) polled->second.is_polling = false;
  });
}

}  // namespace tgfs::fuse
