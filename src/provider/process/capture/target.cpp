#include "provider/process/capture/target.h"

namespace tgfs::process {

std::shared_ptr<ThreadRecord> CaptureTarget::get_thread_record(pid_t thread_id) {
  const std::lock_guard lock(mutex);
  std::shared_ptr<ThreadRecord>& record = threads[thread_id];
  if (!record) record = std::make_shared<ThreadRecord>();
  return record;
}

Result<std::vector<pid_t>> CaptureTarget::list_threads() {
  return process->list_threads().map([this](const std::vector<pid_t>& thread_ids) {
    decltype(threads) records;  // Destroys those of exited threads without the lock.
    const std::lock_guard lock(mutex);
    records.swap(threads);
    for (const pid_t thread_id : thread_ids) threads.insert(records.extract(thread_id));
    return thread_ids;
  });
}

void CaptureTarget::release_idle_timers(TimePoint now) {
  std::unique_lock lock(mutex);
  const auto records = threads;
  lock.unlock();
  for (const auto& [thread_id, record] : records) record->timer.release_idle_timers(*process, now);
}

std::shared_ptr<CaptureTarget> ModuleCache::get_target(const Process& process) {
  return targets_.find_or_create(process.get_key(),
                                 [&] { return std::make_shared<CaptureTarget>(process.shared_from_this()); });
}

void ModuleCache::release_unused_descriptors(TimePoint now) {
  targets_.erase_values([now](CaptureTarget& target) {
    target.release_idle_timers(now);
    return target.process->has_exited();
  });
}

void ModuleCache::remove_all_targets() {
  const std::lock_guard lock(removal_mutex_);
  targets_.erase_values([](const CaptureTarget& /*target*/) { return true; });
}

}  // namespace tgfs::process
