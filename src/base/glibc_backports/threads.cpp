// Functions of glibc 2.30, and a variable of glibc 2.32.
#include <dlfcn.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <ctime>

#include "base/glibc_backports/backport.h"

namespace {

timespec convert_to_realtime(clockid_t clock, const timespec& deadline) {
  constexpr long kNanosecondsPerSecond = 1'000'000'000;
  timespec now{};
  timespec realtime_now{};
  clock_gettime(clock, &now);
  clock_gettime(CLOCK_REALTIME, &realtime_now);
  // One second is borrowed, so that the sum is positive.
  const long nanoseconds = kNanosecondsPerSecond + deadline.tv_nsec - now.tv_nsec + realtime_now.tv_nsec;
  return {
      .tv_sec = deadline.tv_sec - now.tv_sec + realtime_now.tv_sec - 1 + nanoseconds / kNanosecondsPerSecond,
      .tv_nsec = nanoseconds % kNanosecondsPerSecond};
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-*)
extern "C" {

// Zero is always valid: libstdc++ then updates its reference counts atomically.
TGFS_HIDE_SYMBOL(__libc_single_threaded);
char __libc_single_threaded = 0;

TGFS_HIDE_SYMBOL(gettid);
pid_t gettid() noexcept { return static_cast<pid_t>(syscall(SYS_gettid)); }

TGFS_HIDE_SYMBOL(tgkill);
int tgkill(pid_t process_id, pid_t thread_id, int signal_number) {
  return static_cast<int>(syscall(SYS_tgkill, process_id, thread_id, signal_number));
}

// Prefers glibc's function. Before glibc 2.30, setting the system's clock back extends a wait, as it does in
// the libstdc++ of those systems.
TGFS_HIDE_SYMBOL(pthread_cond_clockwait);
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* deadline) {
  static const auto glibc_function =
      reinterpret_cast<decltype(&pthread_cond_clockwait)>(dlsym(RTLD_DEFAULT, "pthread_cond_clockwait"));
  if (glibc_function != nullptr) return glibc_function(condition, mutex, clock, deadline);
  const timespec realtime_deadline = convert_to_realtime(clock, *deadline);
  return pthread_cond_timedwait(condition, mutex, &realtime_deadline);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-*)
