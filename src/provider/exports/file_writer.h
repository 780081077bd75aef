// The writes of one open to one file of `files/`. Every call may block.
#pragma once

#include "provider/exports/exported_entries.h"
#include "provider/exports/pinned_file.h"
#include "provider/exports/staged_file.h"
#include "provider/exports/staged_writes.h"

namespace tgfs {

// Members of a group can miss any request, so each keeps its own state. Invariant: an open replaces its file
// at most once, and the success of a request covers all earlier ones on which it depends.
class FileWriter {
 public:
  FileWriter(const FileLookup& lookup, PinnedFile& file, uint64_t ordering_key)
      : lookup_(lookup), file_(file), ordering_key_(ordering_key) {}

  // As Entry::write.
  Status apply_request(const WriteRequest& request);
  // These two do not block. The second returns the size that a commit would give a file of `size` bytes.
  bool has_staged_writes() const { return staged_ && !staged_->is_committed(); }
  uint64_t predict_size(uint64_t size) const;
  Status commit_writes();

 private:
  Status apply_part(const WriteRequest& request);
  void commit_confirmed_appends(uint64_t size);
  Status open_inode(const WriteRequest& request);
  Status open_for_writes(const WriteRequest& request);
  void start_staging(StagedWrites::Kind kind);
  bool track_repetition(std::string_view data);
  Status stage_change(const WriteRequest& request, bool may_stage);
  Status change_in_place(const WriteRequest& request);
  Status replace_file(const WriteRequest& request);
  Status create_file(mode_t permissions);
  Status create_exclusively(const WriteRequest& request);
  Status pin_new_file(const Inode& directory, const std::string& name, const FileDescriptor& file);
  Status check_write_access() const;
  Status set_modification_time(const WriteRequest& request);
  Status set_permissions(mode_t permissions);
  Status sync_file() const;

  const FileLookup& lookup_;
  PinnedFile& file_;
  const uint64_t ordering_key_;
  std::shared_ptr<WritableInode> writable_;
  std::shared_ptr<StagedWrites> staged_;       // For the same inode.
  std::unique_ptr<StagedFile> new_file_;       // For a rename.
  std::optional<uint64_t> repeated_size_ = 0;  // Of the appends, until one differs from the file's start.
  bool is_replaced_ = false;
  bool has_creation_token_ = false;
  uint64_t sequence_number_ = 0;  // Of the latest request.
  Status status_;                 // Of that request.
  bool has_call_effect_ = false;  // A part of the latest call has changed the file.
};

}  // namespace tgfs
