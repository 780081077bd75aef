#include "vfs/fuse/timed_jobs.h"

namespace tgfs::fuse {

void TimedJobs::run_job(std::function<void()> work, Duration timeout, std::function<void()> on_done) {
  workers_.submit_job(std::move(work), add_timeout(timeout, std::move(on_done)));
}

std::function<void()> TimedJobs::add_timeout(Duration timeout, std::function<void()> on_done) {
  const Key key{Clock::now() + timeout, ++job_count_};
  callbacks_.emplace(key, std::move(on_done));
  timer_->set_expiry(callbacks_.begin()->first.first);
  return [weak_self = std::weak_ptr(self_), key] {
    if (const auto self = weak_self.lock()) (*self)->finish_job(key);
  };
}

void TimedJobs::finish_job(Key key) {
  const auto entry = callbacks_.extract(key);
  timer_->set_expiry(callbacks_.empty() ? kNever : callbacks_.begin()->first.first);
  if (!entry.empty()) entry.mapped()();
}

void TimedJobs::expire_jobs() {
  if (callbacks_.empty()) return;
  const Key key = callbacks_.begin()->first;
  key.first <= Clock::now() ? finish_job(key) : timer_->set_expiry(key.first);
}

}  // namespace tgfs::fuse
