#include "base/common/event_count.h"

#include <linux/futex.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

namespace tgfs {

void EventCount::add_event() {
  ++count_;
  if (waiter_count_ != 0) syscall(SYS_futex, &count_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

void EventCount::wait_for_event(uint32_t count, TimePoint deadline) {
  const int64_t nanoseconds = std::chrono::nanoseconds(deadline - Clock::now()).count();
  if (nanoseconds <= 0 || count_ != count) return;
  // The default slack of 50 us exceeds many of these waits.
  [[maybe_unused]] thread_local const int slack_result = prctl(PR_SET_TIMERSLACK, 1000);
  const timespec timeout{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
  ++waiter_count_;
  syscall(SYS_futex, &count_, FUTEX_WAIT_PRIVATE, count, &timeout);
  --waiter_count_;
}

}  // namespace tgfs
