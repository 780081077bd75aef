// The new content of one O_TRUNC descriptor of the mount. Every call may block, except the destructor and
// the getters, and needs the lock of the file's InodeState.
#pragma once

#include "base/common/digest.h"
#include "provider/exports/staged_bytes.h"
#include "provider/exports/writable_inode.h"

namespace tgfs {

// A replacement counts as having happened at its latest write, or else at its open. It replaces the *base*,
// the bytes that the file had at the open, and what others have appended since follows it. A later rewrite of
// the file *supersedes* it, until its own next write.
class StagedReplacement {
 public:
  StagedReplacement(InodePointer directory, std::shared_ptr<const WritableInode> target)
      : target_(std::move(target)), content_(std::move(directory)) {}

  uint64_t get_size() const { return content_.get_size(); }
  bool has_own_write() const { return has_own_write_; }
  bool is_superseded() const { return is_superseded_; }

  // The calls of its own descriptor. After an error, the replacement must be discarded.
  Status start_replacement(const WriteRequest& request);
  // An append ignores `offset`, and follows what others have appended.
  Status write_data(const WriteRequest& request, uint64_t offset);
  Status set_size(const WriteRequest& request, uint64_t size);
  // Makes every check of a commit, and changes no file. With `has_unfinished_reader`, refuses a content that
  // is a strict prefix of the file, because the copy that reads the file may have been interrupted.
  Status prepare_commit(const WriteRequest& request, bool has_unfinished_reader);
  // After an error other than EINPROGRESS, the file is unchanged.
  Status commit_content(const WriteRequest& request);

  // These follow the changes of other descriptors, which apply to the new content as to a local file. A
  // failure is that of this descriptor's next call.
  void record_append(std::string_view data, uint64_t end);
  void record_commit(const StagedReplacement& other);
  // `apply` repeats a change of the file's bytes before `end`.
  void record_change(const std::function<Status(StagedBytes&)>& apply, uint64_t end);

 private:
  // Tells a file that has only grown from one that was rewritten.
  struct Base {
    uint64_t size = 0;
    std::optional<Digest> digest;  // Of the first and last bytes. Empty if the file is not readable.
    // The file's size and modification time when it was last known to have the base.
    std::pair<uint64_t, uint64_t> version;
  };

  Status begin_write(const WriteRequest& request);
  Result<FileReader> open_reader() const;
  Status set_base(uint64_t max_size = UINT64_MAX);
  Result<bool> check_base_digest();
  Result<bool> check_base(const WriteRequest& request);
  Result<uint64_t> count_equal_bytes() const;
  Status check_rewrite() const;
  Status skip_own_bytes();
  Status save_appended_bytes();
  void cancel_preparation();

  const std::shared_ptr<const WritableInode> target_;
  StagedBytes content_;
  Base base_;
  TimePoint write_time_;
  bool has_own_write_ = false;
  std::atomic<bool> is_superseded_ = false;
  // From prepare_commit on: the sizes of the content and of the base without the bytes that others appended.
  std::optional<std::pair<uint64_t, uint64_t>> prepared_sizes_;
  Status status_;
};

}  // namespace tgfs
