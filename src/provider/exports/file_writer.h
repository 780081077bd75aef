// The writes of one open to one file of `files/`. Every call may block.
#pragma once

#include "base/common/memory_budget.h"
#include "provider/exports/exported_entries.h"
#include "provider/exports/pinned_file.h"
#include "provider/exports/staged_file.h"

namespace tgfs {

// Members of a group can miss any request, so each keeps its own state. Invariant: an open truncates or
// replaces its file at most once, and the success of a call's last part covers all its parts.
class FileWriter {
 public:
  FileWriter(const FileLookup& lookup, PinnedFile& file) : lookup_(lookup), file_(file) {}

  // As Entry::write.
  Status apply_request(const WriteRequest& request);

 private:
  // The parts of a call that are written together, so that no other write comes between them.
  struct CallBuffer {
    SharedReservation memory;
    std::string data;
  };

  Status apply_part(const WriteRequest& request);
  Status collect_part(const WriteRequest& request);
  Status write_in_place(const WriteRequest& request, std::string_view data, uint64_t offset);
  Status replace_content(const WriteRequest& request);
  Status create_file(mode_t permissions);
  Status create_exclusively(const WriteRequest& request);
  Status pin_new_file(const Inode& directory, const std::string& name, const FileDescriptor& file);
  Status check_refused_files(const WriteRequest& request) const;
  Status check_write_access(const WriteRequest& request) const;
  Status set_modification_time(const WriteRequest& request) const;
  Status test_lock(const WriteRequest& request) const;
  Status sync_file() const;

  const FileLookup& lookup_;
  PinnedFile& file_;
  std::unique_ptr<StagedFile> staged_;
  std::optional<CallBuffer> buffer_;
  bool is_truncated_ = false;
  bool is_replaced_ = false;
  bool has_creation_token_ = false;
  uint64_t sequence_number_ = 0;  // Of the latest part.
  uint64_t remaining_size_ = 0;   // Of that part.
  Status call_status_;            // Of that part.
  bool has_call_effect_ = false;  // A part of the latest call has changed the file.
};

}  // namespace tgfs
