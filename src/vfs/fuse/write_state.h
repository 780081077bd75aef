// The state of a descriptor that only its writes use.
#pragma once

#include "protocol/front_end/group_service.h"
#include "vfs/fuse/caller_buffer.h"
#include "vfs/fuse/write_position.h"

namespace tgfs::fuse {

// The latest write call of a handle. See split_write.h.
struct SplitWrite {
  pid_t thread = 0;
  uint64_t lock_owner = 0;    // Identifies the thread's process.
  uint64_t position = 0;      // Of its next request.
  uint64_t written_size = 0;  // From `position` on.
  bool may_continue = false;  // It may have further bytes after those.
  SystemCall call;
  std::shared_ptr<const CallTracker> tracker;  // Set while `written_size` is not 0.
  std::optional<uint64_t> write_end;           // In the members, if it moves the file position.
};

struct WriteState {
  WritePosition position;
  SplitWrite split_write;
  // The latest result of fstat if a member of the group did not answer, until the next change.
  std::optional<uint64_t> partial_size;
  ByteRange written_range{0, 0};   // Of the latest consecutive requests, which may be parts of one call.
  bool has_unread_report = false;  // Of a failed write, which blocks further ones.
};

}  // namespace tgfs::fuse
