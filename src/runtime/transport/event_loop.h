// A single-threaded event loop.
#pragma once

#include <functional>
#include <memory>

#include "base/common/time.h"

namespace tgfs {

// Level-triggered. Destroying a watch cancels it, also from inside its own callback.
class DescriptorWatch {
 public:
  virtual ~DescriptorWatch() = default;
  virtual void set_interest(bool is_reading, bool is_writing) = 0;
};

// One-shot. Destroying a timer cancels it, also from inside its own callback.
class Timer {
 public:
  virtual ~Timer() = default;
  // Replaces the previous expiry. kNever cancels it.
  virtual void set_expiry(TimePoint time) = 0;
};

class EventLoop {
 public:
  virtual ~EventLoop() = default;

  // The watch starts with interest in reading. The caller owns `descriptor`, and closes it after the watch.
  virtual std::unique_ptr<DescriptorWatch> watch_descriptor(
      int descriptor, std::function<void(bool is_readable, bool is_writable)> on_ready) = 0;
  virtual std::unique_ptr<Timer> create_timer(std::function<void()> on_expiry) = 0;
  // Runs `task` on the loop's thread. The only call that other threads may make.
  virtual void post_task(std::function<void()> task) = 0;

  virtual void run() = 0;
  virtual void stop() = 0;
};

// `on_wakeup` runs after each wait, before the loop accesses any of its own memory.
std::unique_ptr<EventLoop> create_event_loop(void (*on_wakeup)() = [] {});

}  // namespace tgfs
