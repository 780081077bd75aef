#include "provider/exports/running_commit.h"

#include <condition_variable>
#include <mutex>

namespace tgfs {
namespace {

struct Registry {
  std::mutex mutex;
  std::condition_variable has_progressed;
  size_t commit_count = 0;
  bool is_closed = false;
};

// Never destroyed, because a blocked worker thread can outlive `main`.
Registry& get_registry() {
  static Registry& registry = *new Registry;
  return registry;
}

}  // namespace

RunningCommit::RunningCommit() {
  const std::scoped_lock lock(get_registry().mutex);
  ++get_registry().commit_count;
  is_too_late_ = get_registry().is_closed;
}

RunningCommit::~RunningCommit() {
  const std::scoped_lock lock(get_registry().mutex);
  --get_registry().commit_count;
  record_progress();
}

void RunningCommit::record_progress() { get_registry().has_progressed.notify_all(); }

void wait_for_running_commits(Duration stall_timeout) {
  Registry& registry = get_registry();
  std::unique_lock lock(registry.mutex);
  registry.is_closed = true;
  while (registry.commit_count > 0) {
    if (registry.has_progressed.wait_for(lock, stall_timeout) == std::cv_status::timeout) return;
  }
}

}  // namespace tgfs
