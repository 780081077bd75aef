#include "provider/process/capture/sleeping_threads.h"

namespace tgfs::process {

std::vector<IndexedThread> SleepingThreads::add_cached_stacks(std::span<const IndexedThread> threads,
                                                              StackSet& stacks) {
  std::vector<IndexedThread> other_threads;
  for (const IndexedThread& thread : threads) {
    auto record = target_.get_thread_record(thread.id);
    const SchedulerCounters counters =
        record->was_running ? SchedulerCounters()
                            : read_scheduler_counters(*target_.process, thread.id, &record->counters_file);
    std::unique_lock lock(record->mutex);
    const SleepingStack previous = record->sleeping_stacks[static_cast<size_t>(view_)];
    lock.unlock();
    if (auto stack =
            previous.cache && previous.counters == counters ? previous.cache->get_stack() : nullptr) {
      distinct_stacks_[stack->get_digest()].cache = previous.cache;
      stacks.add_stack(thread.index, std::move(stack));
    } else {
      captures_[thread.id] = {std::move(record), counters};
      other_threads.push_back(thread);
    }
  }
  return other_threads;
}

Status SleepingThreads::add_captured_stack(CapturedThread& thread, bool is_final, StackSet& stacks) {
  Capture& capture = captures_.at(thread.snapshot.thread_id);
  capture.record->was_running = !thread.snapshot.blocked_context;
  const bool is_reusable = is_final && thread.snapshot.blocked_context && capture.counters.run_count != 0 &&
                           thread.stack.is_complete && thread.stack.frames.size() <= kMaxSmallFrameCount;
  return ThreadStack::create(std::move(thread.stack)).map([&](const std::shared_ptr<ThreadStack>& stack) {
    if (stacks.add_stack(thread.index, stack) == stack)
      distinct_stacks_[stack->get_digest()].captured = stack;
    if (is_reusable) capture.final_stack = stack->get_digest();
  });
}

void SleepingThreads::store_stacks() {
  for (const auto& [thread_id, capture] : captures_) {
    if (!capture.final_stack) continue;
    DistinctStack& stack = distinct_stacks_.at(*capture.final_stack);
    if (!stack.cache) stack.cache = std::make_shared<CachedStack>(stack.captured);
    SleepingStack entry{capture.counters, stack.cache};  // Destroys the previous one without the lock.
    const std::lock_guard lock(capture.record->mutex);
    std::swap(capture.record->sleeping_stacks[static_cast<size_t>(view_)], entry);
  }
}

}  // namespace tgfs::process
