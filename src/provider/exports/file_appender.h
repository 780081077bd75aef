// The appends of one descriptor to one real file. Every call may block and needs the lock of the InodeState,
// except the destructor and get_pending_size.
#pragma once

#include "provider/exports/inode_state.h"

namespace tgfs {

// Invariant: an append whose call may have returned success is in the file or in the InodeState, which
// commits it before any later change.
class FileAppender {
 public:
  FileAppender(InodePointer directory, std::shared_ptr<const WritableInode> target,
               std::shared_ptr<InodeState> state)
      : directory_(std::move(directory)), target_(std::move(target)), state_(std::move(state)) {}
  FileAppender(const FileAppender&) = delete;
  FileAppender& operator=(const FileAppender&) = delete;
  // Commits the appends that may have returned, in the background.
  ~FileAppender();

  uint64_t get_pending_size() const { return staged_ ? staged_->get_pending_size() : 0; }
  // Returns false if the data is only staged.
  Result<bool> append_data(const WriteRequest& request);
  Status commit_appends();
  // These two end a descriptor that has failed, and return whether the file may have changed. The first drops
  // all but the first `confirmed_size` bytes of its appends.
  Result<bool> commit_confirmed_appends(uint64_t confirmed_size);
  Result<bool> undo_appends(const WriteRequest& request);

 private:
  Result<bool> track_repetition(std::string_view data);
  Status commit_prefix(uint64_t size);

  const InodePointer directory_;
  const std::shared_ptr<const WritableInode> target_;
  const std::shared_ptr<InodeState> state_;
  std::shared_ptr<StagedAppends> staged_;
  uint64_t total_size_ = 0;               // Of all appends.
  uint64_t repeated_size_ = 0;            // Of the latest appends, which repeat the file from its start.
  std::optional<uint64_t> first_offset_;  // The size of the file before the first append.
};

}  // namespace tgfs
