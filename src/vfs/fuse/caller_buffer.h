// The data of a pending write system call, in its caller's memory. Every function may block.
#pragma once

#include <sys/types.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "base/common/file_types.h"
#include "vfs/fuse/call_tracker.h"

namespace tgfs::fuse {

struct SystemCall {
  int64_t number = -1;  // Unknown without the right to trace the caller.
  std::array<uint64_t, 6> arguments{};

  bool operator==(const SystemCall&) const = default;
  // Whether this is a `write` or `pwrite` of `size` bytes. Does not block.
  bool is_write_of_size(uint64_t size) const;
};

class CallerBuffer {
 public:
  // Returns what follows `first_part` in `call`, which writes at `position`. Returns nothing if the call is
  // no write that starts with `first_part`, if its data is in a mapping of a file, or if it cannot be
  // tracked.
  static std::optional<CallerBuffer> find_rest(pid_t thread, const SystemCall& call, uint64_t position,
                                               std::string_view first_part);

  uint64_t get_size() const { return size_; }
  const std::shared_ptr<const CallTracker>& get_tracker() const { return tracker_; }
  // Returns the next bytes. Returns none after an unreadable address, or once the caller has a fatal signal.
  std::string take_bytes(uint64_t max_size);

 private:
  pid_t thread_ = 0;
  std::deque<ByteRange> segments_;  // Address ranges.
  uint64_t size_ = 0;
  std::shared_ptr<const CallTracker> tracker_;
};

}  // namespace tgfs::fuse
