// Calls that may block forever, such as those on a hung file system, with a timeout for their callers.
#pragma once

#include <future>
#include <map>
#include <mutex>
#include <optional>

#include "base/common/thread_pool.h"

namespace tgfs {

template <typename Value>
struct PendingCall {
  std::shared_future<Value> result;
  TimePoint start_time;

  // Returns nothing if the call has not returned `timeout` after its start. So a call that is already overdue
  // costs a later caller no time.
  std::optional<Value> wait_for_result(Duration timeout) const {
    if (result.wait_until(start_time + timeout) != std::future_status::ready) return std::nullopt;
    return result.get();
  }
};

// Runs at most one call for each key. Thread-safe.
//
// A call outlives a caller that timed out, and may outlive this object: `function` must own everything that
// it uses. To keep a late result, it stores that itself.
template <typename Key, typename Value>
class BlockingCalls {
 public:
  explicit BlockingCalls(ThreadPool& threads = get_background_threads()) : threads_(threads) {}

  // If a call with `key` has not returned yet, returns that one and drops `function`.
  PendingCall<Value> start_call(const Key& key, std::function<Value()> function) {
    std::unique_lock lock(table_->mutex);
    const auto [position, is_new] = table_->calls.try_emplace(key);
    if (!is_new) return position->second;
    const auto promise = std::make_shared<std::promise<Value>>();
    PendingCall<Value> call = position->second = {promise->get_future().share(), Clock::now()};
    lock.unlock();  // The woken thread may preempt this one.
    threads_.submit_job([table = table_, position = position, promise, function = std::move(function)] {
      Value value = function();
      // Erasing first ensures that a caller who has this result starts a new call the next time.
      std::unique_lock table_lock(table->mutex);
      table->calls.erase(position);
      table_lock.unlock();
      promise->set_value(std::move(value));
    });
    return call;
  }

  std::optional<Value> run_call(const Key& key, Duration timeout, std::function<Value()> function) {
    return start_call(key, std::move(function)).wait_for_result(timeout);
  }

 private:
  struct Table {
    std::mutex mutex;
    std::map<Key, PendingCall<Value>> calls;
  };

  std::shared_ptr<Table> table_ = std::make_shared<Table>();
  ThreadPool& threads_;
};

}  // namespace tgfs
