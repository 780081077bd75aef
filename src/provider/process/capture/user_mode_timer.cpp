#include "provider/process/capture/user_mode_timer.h"

#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <utility>

#include "base/common/thread_pool.h"

namespace tgfs::process {
namespace {

// Each period that ends in the kernel costs the thread an interrupt.
constexpr std::chrono::nanoseconds kPeriod = std::chrono::microseconds(30);

}  // namespace

std::optional<UserModeTimer> UserModeTimer::create(pid_t thread_id) {
  perf_event_attr attributes{};
  attributes.size = PERF_ATTR_SIZE_VER0;
  attributes.type = PERF_TYPE_SOFTWARE;
  attributes.config = PERF_COUNT_SW_CPU_CLOCK;
  attributes.sample_period = kPeriod.count();
  attributes.disabled = 1;
  attributes.exclude_kernel = 1;
  attributes.exclude_hv = 1;
  FileDescriptor event(
      static_cast<int>(syscall(SYS_perf_event_open, &attributes, thread_id, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  const f_owner_ex owner{F_OWNER_TID, thread_id};
  if (!event || fcntl(event.get(), F_SETOWN_EX, &owner) != 0 || fcntl(event.get(), F_SETFL, O_ASYNC) != 0)
    return std::nullopt;
  return UserModeTimer(std::move(event));
}

bool UserModeTimer::arm(int signal_number) {
  // Without F_SETSIG the signal would be SIGIO, which ends a process.
  return fcntl(event_.get(), F_SETSIG, signal_number) == 0 &&
         ioctl(event_.get(), PERF_EVENT_IOC_ENABLE, 0) == 0;
}

void UserModeTimer::disarm() { ioctl(event_.get(), PERF_EVENT_IOC_DISABLE, 0); }

void prepare_user_mode_timers() {
  static ThreadPool threads({.idle_timeout = {}});
  // The kernel keeps its scheduler hooks enabled as long as one event exists.
  threads.submit_job([] { static const auto timer = UserModeTimer::create(getpid()); });
}

}  // namespace tgfs::process
