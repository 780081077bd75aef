#include "vfs/fuse/refused_updates.h"

#include <fcntl.h>

#include <algorithm>

#include "base/common/event_log.h"

namespace tgfs::fuse {

void RefusedUpdates::record_refusal(pid_t thread, const std::string& path, int flags) {
  constexpr size_t kMaxRefusalCount = 256;
  if ((flags & O_ACCMODE) != O_RDWR) return;
  if (refusals_.size() == kMaxRefusalCount) refusals_.pop_front();
  refusals_.emplace_back(thread, path);
}

Status RefusedUpdates::check_open(pid_t thread, const std::string& path, int flags) {
  const auto refusal = std::ranges::find(refusals_, thread, &std::pair<pid_t, std::string>::first);
  if (refusal == refusals_.end()) return {};
  const bool is_fallback = refusal->second == path && (flags & O_TRUNC) != 0;
  refusals_.erase(refusal);
  if (!is_fallback) return {};
  record_refusal(thread, path, flags);
  const Error error{ESPIPE,
                    "O_TRUNC directly follows a refused O_RDWR; to replace every member, open it again"};
  log_event("refused to open {:.512}: {}", path, error.message);
  return tl::unexpected(error);
}

}  // namespace tgfs::fuse
