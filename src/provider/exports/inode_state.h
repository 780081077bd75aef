// What all opens of one real file on this node share, whichever names they have used.
#pragma once

#include <list>
#include <mutex>

#include "provider/exports/reader_table.h"
#include "provider/exports/staged_replacement.h"

namespace tgfs {

// The appends of one descriptor that are not yet in the file: the parts of a call that has been split, and
// bytes that repeat the file.
struct StagedAppends {
  StagedAppends(InodePointer directory, std::shared_ptr<const WritableInode> file)
      : bytes(std::move(directory)), target(std::move(file)) {}

  uint64_t get_pending_size() const {
    const uint64_t size = bytes.get_size();
    return size - std::min<uint64_t>(size, committed_size);
  }

  StagedBytes bytes;
  const std::shared_ptr<const WritableInode> target;
  std::atomic<uint64_t> committed_size = 0;
  uint64_t returned_size = 0;  // The bytes of the calls that may have returned success.
  TimePoint first_write_time;
  TimePoint last_write_time;
  // The pending bytes are a copy of the file that may still be reading it. Other appends overtake them,
  // because the copy would read its own output after each commit, and never end.
  bool is_running_copy = false;
  std::optional<uint64_t> first_commit_end;  // The offset in the file.
  Status status;                             // Of a commit that another descriptor has caused.
};

// Every change in place goes through this class, which orders it with the staged bytes of other descriptors:
// their appends precede it, except for StagedAppends::is_running_copy, and it applies to their replacements
// too. It never commits a replacement for another descriptor.
class InodeState {
 public:
  // The state lives as long as a caller holds it. Does not block.
  static std::shared_ptr<InodeState> share_state(const InodePointer& inode);
  explicit InodeState(InodePointer inode) : inode_(std::move(inode)) {}
  InodeState(const InodeState&) = delete;
  InodeState& operator=(const InodeState&) = delete;
  ~InodeState();

  // These do not block.
  ReaderTable& get_readers() { return readers_; }
  bool has_replacement() const { return replacement_count_ > 0; }
  bool has_staged_appends() const { return has_staged_appends_; }

  // The other calls may block, and need this lock.
  [[nodiscard]] std::unique_lock<std::mutex> lock_inode() { return std::unique_lock(mutex_); }

  // The caller must hold this state for as long as the result.
  std::shared_ptr<StagedReplacement> create_replacement(InodePointer directory,
                                                        std::shared_ptr<const WritableInode> target);
  Status commit_replacement(StagedReplacement& replacement, const WriteRequest& request);

  // Keeps `appends` until remove_appends, so that they outlast their descriptor.
  void add_appends(std::shared_ptr<StagedAppends> appends);
  void remove_appends(const std::shared_ptr<StagedAppends>& appends);
  // Appends the staged bytes before `end` to the file. A further call repeats a failure.
  Status commit_appends(StagedAppends& appends, uint64_t end);
  // Precedes an append. Commits the returned appends of each descriptor whose last write has preceded `time`.
  // A descriptor with a later one may be within a split call, whose parts stay together.
  void commit_earlier_appends(TimePoint time = kNever);
  // Precedes any other change.
  void commit_all_appends();

  // Returns the offset of the end of `data` in the file.
  Result<uint64_t> append_data(const WritableInode& target, std::string_view data);
  // Calls `change` with a descriptor of `target`, and then `apply` with each staged content. The change ends
  // at the offset `end`.
  Status change_range(const WritableInode& target, uint64_t end,
                      const std::function<Status(const FileDescriptor&)>& change,
                      const std::function<Status(StagedBytes&)>& apply);

 private:
  std::vector<std::shared_ptr<StagedReplacement>> list_replacements();

  const InodePointer inode_;  // Keeps another file from getting its number.
  ReaderTable readers_;
  std::atomic<uint64_t> replacement_count_ = 0;
  std::atomic<bool> has_staged_appends_ = false;
  std::mutex mutex_;
  std::list<std::weak_ptr<StagedReplacement>> replacements_;
  std::list<std::shared_ptr<StagedAppends>> appends_;  // In the order of their first writes.
};

// Precedes the exit of the process. Commits all returned appends, and waits for every running commit until
// none has progressed for `stall_timeout`.
void finish_commits(Duration stall_timeout);

}  // namespace tgfs
