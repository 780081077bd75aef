// A program that cannot open a file for an update may take it for missing, and open it with O_TRUNC instead,
// as Python's ZipFile(PATH, "a") does. On a group, which refuses updates, that would replace every member.
#pragma once

#include <sys/types.h>

#include <deque>
#include <string>

#include "base/common/error.h"

namespace tgfs::fuse {

class RefusedUpdates {
 public:
  // An open with `flags` has failed with ESPIPE.
  void record_refusal(pid_t thread, const std::string& path, int flags);
  // Called for each open. Refuses an O_TRUNC of `path` if the thread's previous open was a refused O_RDWR of
  // it.
  Status check_open(pid_t thread, const std::string& path, int flags);

 private:
  std::deque<std::pair<pid_t, std::string>> refusals_;
};

}  // namespace tgfs::fuse
