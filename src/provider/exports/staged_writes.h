// The bytes that an open has written and not yet committed. Every call may block, except the destructor and
// the getters.
#pragma once

#include "base/common/digest.h"
#include "provider/exports/location.h"
#include "provider/exports/writable_inode.h"

namespace tgfs {

// The bytes are in an unnamed temporary file beside the target, so that they take no memory, a full disk
// fails the write that fills it, and a crash leaves nothing behind. The calls of one ordering key never
// overlap.
class StagedWrites {
 public:
  enum class Kind : uint8_t { kReplacement, kAppend };

  static std::shared_ptr<StagedWrites> create_for(Kind kind, uint64_t ordering_key, InodePointer directory,
                                                  std::shared_ptr<const WritableInode> target);
  // Commits each open's replacement of the file with `ordering_key`, which would otherwise erase a later
  // change. Returns whether there was one.
  static bool commit_replacements(uint64_t ordering_key);

  StagedWrites(const StagedWrites&) = delete;
  StagedWrites& operator=(const StagedWrites&) = delete;
  ~StagedWrites();

  Kind get_kind() const { return kind_; }
  uint64_t get_size() const { return size_; }
  bool is_committed() const { return commit_status_.has_value(); }
  // After an error of these two, only the bytes of the earlier calls are valid.
  Status write_data(std::string_view data, uint64_t offset);
  Status set_size(uint64_t size);
  // Copies the bytes into the target's inode. A replacement counts as having happened at its creation, so
  // what others have appended since then follows it. A further call only repeats the status. After an error
  // other than EINPROGRESS, the target is unchanged.
  Status commit_writes();

 private:
  StagedWrites(Kind kind, InodePointer directory, std::shared_ptr<const WritableInode> target)
      : kind_(kind), directory_(std::move(directory)), target_(std::move(target)) {}

  Status open_temporary_file();
  void record_old_end();
  std::optional<uint64_t> find_later_bytes(FileReader& reader) const;
  Status stage_later_bytes();
  Status replace_content(const FileDescriptor& target) const;
  Status move_range(const FileDescriptor& target, uint64_t begin, uint64_t end) const;

  const Kind kind_;
  const InodePointer directory_;
  const std::shared_ptr<const WritableInode> target_;
  FileDescriptor file_;  // Open from the first byte until the commit.
  uint64_t size_ = 0;
  uint64_t old_size_ = 0;  // Of the target, at the creation of a replacement.
  Digest old_end_digest_;  // Of its last bytes.
  std::optional<Status> commit_status_;
};

}  // namespace tgfs
