// Coroutines that advance in steps, so that one thread can serve many of them.
#pragma once

#include <algorithm>
#include <coroutine>
#include <list>
#include <utility>

#include "base/common/error.h"
#include "base/common/polling_round.h"

namespace tgfs {

// `co_yield` ends a step, and gives the time of the next. That step may come earlier. Destruction cancels the
// task. The arguments that it has by reference must outlive it.
template <typename Value>
class [[nodiscard]] StepTask {
 public:
  struct promise_type {        // NOLINT(readability-identifier-naming)
    promise_type() = default;  // An aggregate would be initialized from the coroutine's arguments.

    StepTask get_return_object() { return StepTask(*this); }
    std::suspend_always initial_suspend() const { return {}; }
    std::suspend_always final_suspend() const noexcept { return {}; }
    void unhandled_exception() const { throw; }
    void return_value(Value value) { result = std::move(value); }
    std::suspend_always yield_value(TimePoint time) {
      next_time = time;
      return {};
    }

    TimePoint next_time = kImmediately;
    Value result = {};
  };

  StepTask(StepTask&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~StepTask() {
    if (handle_) handle_.destroy();
  }

  // Runs one step, unless the task has finished.
  NextStep advance() {
    if (!handle_.done()) handle_.resume();
    return handle_.done() ? NextStep() : handle_.promise().next_time;
  }

  // Runs the remaining steps first, and sleeps between them.
  Value take_result() {
    run_steps([this] { return advance(); });
    return std::move(handle_.promise().result);
  }

 private:
  explicit StepTask(promise_type& promise) : handle_(decltype(handle_)::from_promise(promise)) {}

  std::coroutine_handle<promise_type> handle_;
};

// Advances a task for each index below `count`, at most `max_running_count` at a time. Starts none after the
// first error, and returns that.
inline StepTask<Status> run_concurrently(size_t count, size_t max_running_count,
                                         std::function<StepTask<Status>(size_t index)> create_task) {
  Status status;
  std::list<StepTask<Status>> tasks;
  for (size_t index = 0;;) {
    TimePoint next_time = kNever;
    for (auto task = tasks.begin();
         task != tasks.end() || (status && index < count && tasks.size() < max_running_count);) {
      if (task == tasks.end()) task = tasks.insert(task, create_task(index++));
      const NextStep next_step = task->advance();
      next_time = std::min(next_time, next_step.value_or(kNever));
      if (!next_step && status) status = task->take_result();
      task = next_step ? std::next(task) : tasks.erase(task);
    }
    if (tasks.empty()) co_return status;
    co_yield next_time;
  }
}

}  // namespace tgfs
