#include "vfs/fuse/walk_timer.h"

namespace tgfs::fuse {
namespace {

constexpr Duration kMaxRequestInterval = std::chrono::milliseconds(50);
constexpr size_t kMaxWalkCount = 1024;

}  // namespace

void WalkTimer::add_lookup(pid_t thread, const std::string& path, TimePoint start) {
  const TimePoint now = Clock::now();
  const Duration duration = take_duration(thread, path, start) + (now - start);
  if (walks_.size() >= kMaxWalkCount) walks_.clear();
  walks_[thread] = {path, duration, now};
}

Duration WalkTimer::take_duration(pid_t thread, std::string_view path, TimePoint time) {
  const auto entry = walks_.extract(thread);
  if (entry.empty()) return {};
  const Walk& walk = entry.mapped();
  return path.starts_with(walk.path) && time - walk.end <= kMaxRequestInterval ? walk.duration : Duration{};
}

}  // namespace tgfs::fuse
