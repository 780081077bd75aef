#include "provider/exports/content_installer.h"

#include <algorithm>
#include <array>
#include <thread>

#include "provider/exports/running_commit.h"
#include "provider/exports/staged_file.h"

namespace tgfs {
namespace {

constexpr uint64_t kMaxMarkBytes = 4096;

// Invariant: the file's final content is `content_`, followed by the file's bytes from `replaced_size_` on.
// So the bytes before that offset may be overwritten, and the file needs no more resizing once the two sizes
// are equal.
class ContentInstaller {
 public:
  ContentInstaller(StagedBytes& content, const WritableInode& target, const FileDescriptor& file,
                   const InstallationPlan& plan, const WriteRequest& request)
      : content_(content),
        target_(target),
        file_(file),
        plan_(plan),
        request_(request),
        reader_(FileReader::open_inode(*target.get_inode(), Blocking::kAllowed)),
        replaced_size_(plan.replaced_size),
        is_comparing_(reader_.has_value()) {}

  Status install_content() {
    // A file without read permission is written in full.
    if (!reader_ && reader_.error().code != EACCES) return forward_error(reader_);
    Status status = (replaced_size_ > content_.get_size() ? shrink_file() : Status()).and_then([this] {
      return copy_content();
    });
    if (status && !has_changed_) status = update_time();
    return has_changed_ ? mark_unknown(status) : status;
  }

 private:
  Status copy_content() {
    for (uint64_t offset = 0; offset < content_.get_size();) {
      const Result<Range> data = content_.find_data(offset);
      if (!data) return forward_error(data);
      if (Status status = clear_range(offset, data->begin); !status) return status;
      for (offset = data->begin; offset < data->end;) {
        const auto chunk = content_.read_bytes(offset, std::min(data->end - offset, kCopyChunkBytes));
        if (Status status = chunk ? write_chunk(*chunk, offset) : forward_error(chunk); !status)
          return status;
        offset += chunk->size();
      }
    }
    return {};
  }

  // Precedes each system call that changes the file. A commit that has started outlasts its expiry, but only
  // while no later write shows in the file.
  Status begin_change() {
    RunningCommit::record_progress();
    const Status status = request_.check_expiry();
    if (!status && (!has_changed_ || !has_last_change())) return status;
    has_changed_ = true;
    return {};
  }

  bool has_last_change() {
    const Result<struct stat> status = fetch_status(file_.get());
    return status && std::cmp_greater_equal(status->st_size, replaced_size_) &&
           (!reader_ || reader_->read_bytes(mark_offset_, mark_.size()) == mark_);
  }

  Status update_time() {
    const std::array<timespec, 2> times{timespec{0, UTIME_NOW}, {0, UTIME_NOW}};
    return request_.check_expiry().and_then(
        [&] { return futimens(file_.get(), times.data()) == 0 ? Status() : make_system_error("futimens"); });
  }

  // Moves the file's bytes up to `end` behind the content.
  Status save_range(uint64_t end) {
    while (replaced_size_ < end) {
      if (!reader_) return forward_error(reader_);
      const auto bytes = reader_->read_bytes(replaced_size_, std::min(end - replaced_size_, kCopyChunkBytes));
      if (!bytes) return forward_error(bytes);
      if (bytes->empty()) return make_truncation_error();
      if (Status status = content_.append_data(*bytes); !status) return status;
      replaced_size_ += bytes->size();
    }
    return {};
  }

  // Another member that shares the file may be ahead with the same content. A network file system shows zeros
  // where that member's writes have yet to arrive.
  Status classify_growth() {
    const auto bytes =
        reader_ ? reader_->read_bytes(replaced_size_, kCopyChunkBytes) : forward_error(reader_);
    const auto own_bytes = bytes ? content_.read_bytes(replaced_size_, bytes->size()) : bytes;
    if (!own_bytes) return forward_error(own_bytes);
    const auto is_own_byte = [](char own, char byte) { return byte == own || byte == 0; };
    size_t own_size = std::ranges::mismatch(*own_bytes, *bytes, is_own_byte).in1 - own_bytes->begin();
    // A job's line can follow that member's bytes, and can start as the content continues.
    if (own_size < std::min(own_bytes->size(), kMaxMarkBytes)) own_size = 0;
    replaced_size_ += own_size > 0 ? own_size : bytes->size();
    return own_size > 0 ? Status() : content_.append_data(*bytes);
  }

  // Ends with a check that finds no new byte, so that the next system call overwrites as little as possible.
  Status save_appended_bytes() {
    constexpr int kMaxRoundCount = 1000;  // A job may append as fast as this copies.
    for (int round = 0; round < kMaxRoundCount && replaced_size_ != content_.get_size(); ++round) {
      const Result<struct stat> status = fetch_status(file_.get());
      if (!status) return forward_error(status);
      if (std::cmp_less_equal(status->st_size, replaced_size_)) break;
      if (Status saved = plan_.is_exclusive ? save_range(status->st_size) : classify_growth(); !saved)
        return saved;
    }
    return {};
  }

  // Extends the replaced range by an append, which overwrites nothing. Returns the offset of `data`.
  Result<uint64_t> reserve_by_append(std::string_view data) {
    const Result<uint64_t> end = begin_change().and_then([&] { return target_.append_data(data); });
    if (!end) return end;
    const uint64_t offset = *end - data.size();
    if (offset < replaced_size_) return make_truncation_error();
    return save_range(offset).map([&] {
      replaced_size_ = *end;
      return offset;
    });
  }

  // Linux has no conditional truncation, but ext4 and XFS can remove whole blocks from a file's start.
  Status collapse_blocks() {
    const uint64_t block_size = target_.get_inode()->get_status().st_blksize;
    const uint64_t length = (replaced_size_ - content_.get_size() + block_size - 1) / block_size * block_size;
    // The range must end before the file does. On a full disk, the truncation follows.
    if (length >= replaced_size_ && !reserve_by_append(std::string(length + 1 - replaced_size_, '\0')))
      return {};
    return begin_change().map([&] {
      if (fallocate(file_.get(), FALLOC_FL_COLLAPSE_RANGE, 0, static_cast<off_t>(length)) == 0)
        replaced_size_ -= length;
    });
  }

  Status shrink_file() {
    Status status = plan_.is_exclusive && plan_.has_active_appender ? collapse_blocks() : Status();
    if (!status || replaced_size_ <= content_.get_size()) return status;
    status = save_appended_bytes().and_then([this] { return begin_change(); });
    if (!status) return status;
    replaced_size_ = content_.get_size();
    return ftruncate(file_.get(), static_cast<off_t>(replaced_size_)) == 0 ? Status()
                                                                           : make_system_error("ftruncate");
  }

  Status overwrite_range(std::string_view data, uint64_t offset) {
    if (data.empty()) return {};
    return begin_change().and_then([&] { return write_at_offset(file_.get(), data, offset); });
  }

  Status write_chunk(std::string_view chunk, uint64_t offset) {
    const uint64_t end = offset + chunk.size();
    if (Status status = end > replaced_size_ && !plan_.is_exclusive ? save_appended_bytes() : Status();
        !status)
      return status;
    if (is_comparing_ && end <= replaced_size_) {
      RunningCommit::record_progress();
      const Result<std::string> old_bytes = reader_->read_bytes(offset, chunk.size());
      if (!old_bytes) return forward_error(old_bytes);
      if (*old_bytes == chunk) return {};
    }
    is_comparing_ = false;
    content_.release_range(offset, chunk.size());
    const uint64_t tail_offset = plan_.is_exclusive ? std::min(end, replaced_size_) : end;
    const std::string_view tail = chunk.substr(tail_offset - offset);
    return overwrite_range(chunk.substr(0, tail_offset - offset), offset)
        .and_then([&] { return tail.empty() ? tail_offset : reserve_by_append(tail); })
        .and_then([&](uint64_t actual_offset) {
          return actual_offset == tail_offset ? Status() : overwrite_range(tail, tail_offset);
        })
        .map([&] {
          replaced_size_ = std::max(replaced_size_, end);
          mark_ = chunk.substr(chunk.size() - std::min<uint64_t>(chunk.size(), kMaxMarkBytes));
          mark_offset_ = end - mark_.size();
        });
  }

  // Gives the file a hole of the content.
  Status clear_range(uint64_t begin, uint64_t end) {
    if (Status status = end > replaced_size_ ? save_appended_bytes() : Status(); !status) return status;
    const uint64_t old_end = std::min(end, replaced_size_);
    if (end > replaced_size_) {
      // Unlike ftruncate, this cannot cut off what another member has written.
      if (Status status = overwrite_range(std::string(1, '\0'), end - 1); !status) return status;
      replaced_size_ = end;
    }
    if (begin >= old_end) return {};
    if (Status status = begin_change(); !status) return status;
    if (fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(begin),
                  static_cast<off_t>(old_end - begin)) == 0)
      return {};
    for (; begin < old_end; begin += kCopyChunkBytes) {
      const std::string zeros(std::min(old_end - begin, kCopyChunkBytes), '\0');
      if (Status status = write_chunk(zeros, begin); !status) return status;
    }
    return {};
  }

  static tl::unexpected<Error> make_truncation_error() {
    return make_error(ESTALE, "another process has truncated the file during the commit");
  }

  StagedBytes& content_;
  const WritableInode& target_;
  const FileDescriptor& file_;
  const InstallationPlan plan_;
  const WriteRequest& request_;
  Result<FileReader> reader_;
  uint64_t replaced_size_;
  bool is_comparing_;  // Until the first chunk that differs.
  bool has_changed_ = false;
  std::string mark_;  // The last bytes that this commit has written.
  uint64_t mark_offset_ = 0;
};

}  // namespace

Status install_content(StagedBytes& content, const WritableInode& target, const InstallationPlan& plan,
                       const WriteRequest& request) {
  const RunningCommit commit;
  if (commit.is_too_late()) return make_error(ESHUTDOWN, "the session is ending");
  return target.change_file(/*is_append=*/false, [&](const FileDescriptor& file) {
    return ContentInstaller(content, target, file, plan, request).install_content();
  });
}

// The lock covers one byte beyond any content, so that it meets only other commits and locks of the whole
// file. On a network file system it may be local to the host.
Result<FileDescriptor> lock_for_commit(const Inode& inode, const WriteRequest& request) {
  constexpr off_t kLockOffset = INT64_MAX - 1;
  if (inode.is_shared()) return FileDescriptor();
  Result<FileDescriptor> file = inode.open_file(O_WRONLY, Blocking::kAllowed);
  // The descriptors of a WritableInode outlast a chmod.
  if (!file) return file.error().code == EACCES ? FileDescriptor() : std::move(file);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    struct flock lock {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kLockOffset, .l_len = 1
    };
    if (fcntl(file->get(), F_OFD_SETLK, &lock) == 0) return file;
    if (errno != EAGAIN || fcntl(file->get(), F_OFD_GETLK, &lock) != 0 || lock.l_start != kLockOffset)
      return FileDescriptor();
    if (const Status status = request.check_expiry(); !status) return forward_error(status);
  }
}

}  // namespace tgfs
