// This program contains the backports, so plain calls reach them. They see glibc 2.28 and Linux 4.18.
#include <dlfcn.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <condition_variable>
#include <csignal>
#include <cstring>
#include <thread>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {
void* __real_dlsym(void* handle, const char* name);
void* __wrap_dlsym(void* /*handle*/, const char* /*name*/) { return nullptr; }

long __real_syscall(long number, long first, long second, long third);
long __wrap_syscall(long number, long first, long second, long third) {
  if (number != SYS_close_range) return __real_syscall(number, first, second, third);
  errno = ENOSYS;
  return -1;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace {

using namespace std::chrono_literals;
using NameFunction = const char* (*)(int);

void expect_names_of_glibc(NameFunction backport, const char* function_name) {
  const auto original = reinterpret_cast<NameFunction>(__real_dlsym(RTLD_DEFAULT, function_name));
  ASSERT_NE(original, nullptr);
  ASSERT_NE(original, backport);
  for (int number = -1; number < 200; ++number) EXPECT_STREQ(backport(number), original(number)) << number;
}

// Returns the number of descriptors that are in the wrong state afterwards.
int close_from_full_descriptor_table() {
  constexpr int kLimit = 600;  // Their names do not fit one buffer of getdents64.
  constexpr int kFirstClosed = 20;
  const rlimit limit{kLimit, kLimit};
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) return 1;
  while (dup(STDERR_FILENO) >= 0) {
  }
  closefrom(kFirstClosed);
  int wrong_count = 0;
  for (int descriptor = 0; descriptor < kLimit; ++descriptor) {
    if ((fcntl(descriptor, F_GETFD) >= 0) != (descriptor < kFirstClosed)) ++wrong_count;
  }
  return wrong_count;
}

TEST(GlibcBackports, ErrorNamesMatchGlibc) { expect_names_of_glibc(strerrorname_np, "strerrorname_np"); }

TEST(GlibcBackports, SignalNamesMatchGlibc) { expect_names_of_glibc(sigabbrev_np, "sigabbrev_np"); }

TEST(GlibcBackports, ClosesDescriptorsWithoutCloseRange) {
  EXPECT_EXIT(_exit(close_from_full_descriptor_table() == 0 ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(GlibcBackports, AddressesOneThread) {
  std::thread([] {
    EXPECT_NE(gettid(), getpid());
    EXPECT_EQ(tgkill(getpid(), gettid(), 0), 0);
    EXPECT_EQ(tgkill(getppid(), gettid(), 0), -1);
  }).join();
}

TEST(GlibcBackports, WaitsUntilMonotonicDeadline) {
  std::mutex mutex;
  std::condition_variable condition;
  std::unique_lock lock(mutex);
  EXPECT_EQ(condition.wait_for(lock, -2s), std::cv_status::timeout);
  // libstdc++ reports a timeout only if the monotonic deadline has passed.
  EXPECT_EQ(condition.wait_for(lock, 1050ms), std::cv_status::timeout);
}

}  // namespace
