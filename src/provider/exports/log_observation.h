// What the kernel can prove about a log between two polls. On a file system that other hosts share, it proves
// nothing.
#pragma once

#include "provider/exports/location.h"

namespace tgfs {

enum class Writers : uint8_t { kUnknown, kNone, kSome };

// Whether any process has `inode` open for writing. Unknown for another user's file.
Writers find_writers(const Inode& inode, Blocking blocking);

// Counts the files that get one name.
class NameWatch {
 public:
  ~NameWatch();

  // Replaces the watched name. Without inotify, no file is counted.
  void watch_location(const Location& location);
  // Returns the count since the previous call, or more if events were lost.
  int take_arrival_count();

 private:
  FileDescriptor inotify_;
  int watch_id_ = -1;
  std::string name_;
};

}  // namespace tgfs
