// The writes of one open to one file of `files/`. Every call may block.
#pragma once

#include "provider/exports/exported_entries.h"
#include "provider/exports/file_appender.h"
#include "provider/exports/pinned_file.h"
#include "provider/exports/shared_members.h"
#include "provider/exports/staged_file.h"

namespace tgfs {

// Members of a group can miss any request, so each keeps its own state. Invariant: an open replaces its file
// at most once, and the success of a request covers all earlier ones on which it depends.
class FileWriter {
 public:
  FileWriter(const FileLookup& lookup, PinnedFile& file) : lookup_(lookup), file_(file) {}

  // As Entry::write.
  Status apply_request(const WriteRequest& request);
  // Creates a missing file. See WritableInode.
  Status open_inode(const WriteRequest& request);
  // These two do not block. The second returns the size that a commit would give a file of `size` bytes.
  bool has_staged_writes() const { return replacement_ || (appender_ && appender_->get_pending_size() > 0); }
  uint64_t predict_size(uint64_t size) const;
  Status commit_before_read();

 private:
  Status apply_part(const WriteRequest& request);
  Status apply_in_place(const WriteRequest& request);
  void discard_writes(const WriteRequest& request);
  Status commit_writes(const WriteRequest& request);
  Status prepare_commit(const WriteRequest& request);
  Status open_for_writes(const WriteRequest& request);
  Status stage_change(const WriteRequest& request);
  Status change_in_place(const WriteRequest& request);
  Status replace_file(const WriteRequest& request);
  Status create_file(const WriteRequest& request);
  Status create_exclusively(const WriteRequest& request);
  Status pin_new_file(const Inode& directory, const std::string& name, const FileDescriptor& file);
  Status check_write_access() const;
  Status set_modification_time(const WriteRequest& request);
  Status set_permissions(const WriteRequest& request);
  Status sync_file() const;

  const FileLookup& lookup_;
  PinnedFile& file_;
  std::shared_ptr<WritableInode> writable_;  // These four are for the same inode.
  std::shared_ptr<InodeState> state_;
  std::unique_ptr<FileAppender> appender_;
  std::shared_ptr<StagedReplacement> replacement_;
  ReaderTable::Version reader_version_ = 0;  // At the start of `replacement_`.
  std::unique_ptr<StagedFile> new_file_;     // For a rename.
  MemberClaim election_claim_;
  bool has_lost_election_ = false;
  bool is_replaced_ = false;
  bool has_creation_token_ = false;
  uint64_t sequence_number_ = 0;  // Of the latest request.
  Status status_;                 // Of that request.
  bool has_call_effect_ = false;  // A part of the latest call has changed the file.
};

}  // namespace tgfs
