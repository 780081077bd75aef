#include "tgfs/file_tools/copy_progress.h"

#include <algorithm>
#include <system_error>
#include <thread>
#include <vector>

namespace tgfs::tools {

void CopyProgress::add_total_bytes(uint64_t size) {
  const std::scoped_lock lock(mutex_);
  total_bytes_ += size;
}

void CopyProgress::add_copied_bytes(uint64_t size) {
  constexpr double kMebibyte = 1 << 20;
  constexpr size_t kBarWidth = 25;
  const std::scoped_lock lock(mutex_);
  copied_bytes_ += size;
  const TimePoint now = Clock::now();
  if (now < next_time_) return;
  next_time_ = now + std::chrono::milliseconds(100);
  // A file of procfs, or one that grows, has more bytes than its size.
  const uint64_t total_bytes = std::max({total_bytes_, copied_bytes_, uint64_t{1}});
  const uint64_t percent = 100 * copied_bytes_ / total_bytes;
  const double seconds = std::chrono::duration<double>(now - start_time_).count();
  line_.show_text(fmt::format("copying: [{:<{}}] {}% of {:.1f} MiB, {:.1f} MiB/s",
                              std::string(percent * kBarWidth / 100, '#'), kBarWidth, percent,
                              static_cast<double>(total_bytes) / kMebibyte,
                              static_cast<double>(copied_bytes_) / kMebibyte / std::max(seconds, 1e-6)));
}

void CopyProgress::print_above(const std::function<void()>& print) {
  const std::scoped_lock lock(mutex_);
  line_.show_text("");
  print();
}

Status run_tasks(size_t task_count, size_t thread_count, const std::function<Status(size_t, size_t)>& task) {
  std::mutex mutex;
  size_t next_index = 0;
  Status first_failure;
  const auto run_thread = [&](size_t thread_index) {
    for (std::unique_lock lock(mutex); first_failure && next_index < task_count;) {
      const size_t index = next_index++;
      lock.unlock();
      Status status = task(index, thread_index);
      lock.lock();
      if (first_failure) first_failure = std::move(status);
    }
  };
  std::vector<std::jthread> threads;
  try {
    for (size_t index = 1; index < std::min(task_count, thread_count); ++index)
      threads.emplace_back(run_thread, index);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): fewer threads run all tasks too.
  }
  run_thread(0);
  threads.clear();
  return first_failure;
}

}  // namespace tgfs::tools
