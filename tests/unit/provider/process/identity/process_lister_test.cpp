#include "provider/process/identity/process_lister.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <future>
#include <set>

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Key;
using testing::Not;

constexpr Duration kMaxDirectoryAge = 1h;
constexpr int kSkipStatus = 77;

// Under ThreadSanitizer, a child of `fork` starts a thread, which takes a PID at an unknown time.
pid_t start_process() {
  const auto pid = static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, nullptr, nullptr, nullptr, nullptr));
  while (pid == 0) syscall(SYS_ppoll, nullptr, 0, nullptr, nullptr, 0);
  return pid;
}

void end_process(pid_t pid) {
  kill(pid, SIGKILL);
  waitpid(pid, nullptr, 0);
}

int wait_for_status(pid_t pid) {
  int status = 0;
  waitpid(pid, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : EXIT_FAILURE;
}

class ProcessListerTest : public testing::Test {
 protected:
  // Runs `test` as PID 1 of a namespace, in which no other program allocates PIDs. `lister_` has then listed
  // `other_pids_` often enough to use lookups.
  void run_in_namespace(const std::function<void()>& test) {
    const pid_t pid = fork();
    if (pid == 0) {
      if (unshare(CLONE_NEWPID | CLONE_NEWNS) != 0) _exit(kSkipStatus);
      if (const pid_t init_pid = fork(); init_pid != 0) _exit(wait_for_status(init_pid));
      if (mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
          mount("proc", "/proc", "proc", 0, nullptr) != 0)
        _exit(kSkipStatus);
      for (int count = 0; count < 40; ++count) other_pids_.push_back(start_process());
      list_processes();
      list_processes();
      test();
      fflush(stdout);
      _exit(HasFailure() ? EXIT_FAILURE : EXIT_SUCCESS);
    }
    const int status = wait_for_status(pid);
    if (status == kSkipStatus) GTEST_SKIP() << "cannot create a PID namespace";
    EXPECT_EQ(status, EXIT_SUCCESS);
  }

  ProcessLister::Listing list_processes(Duration delay = 1s) {
    now_ += delay;
    const auto list_watched_pids = [&] { return std::vector(watched_pids_.begin(), watched_pids_.end()); };
    return *lister_.refresh_listing(now_, kMaxDirectoryAge, list_watched_pids).value();
  }

  ProcessLister lister_;
  TimePoint now_ = Clock::now();
  std::vector<pid_t> other_pids_;
  std::set<pid_t> watched_pids_;
};

TEST_F(ProcessListerTest, LookupsFindStartsAndWatchedExits) {
  run_in_namespace([&] {
    const pid_t exited_pid = other_pids_[0];
    end_process(exited_pid);
    for (int round = 0; round < 20; ++round) {
      watched_pids_.insert(start_process());
      if (round % 4 != 0) end_process(*watched_pids_.begin());
      auto listing = list_processes(round % 2 == 0 ? 1ms : 1s);
      // The stale entry shows that the directory was not read.
      ASSERT_EQ(std::erase_if(listing, [&](const auto& entry) { return entry.first == exited_pid; }), 1U);
      ASSERT_EQ(listing, list_id_entries("/proc").value());
      if (round % 4 != 0) watched_pids_.erase(watched_pids_.begin());
    }
    EXPECT_THAT(list_processes(kMaxDirectoryAge), Not(Contains(Key(exited_pid))));
  });
}

TEST_F(ProcessListerTest, ListsNoThread) {
  run_in_namespace([&] {
    const auto expected_listing = list_id_entries("/proc").value();
    const auto list_on_new_thread = [&] {
      return std::async(std::launch::async, [&] { return list_processes(); }).get();
    };
    EXPECT_EQ(std::async(std::launch::async, list_on_new_thread).get(), expected_listing);
  });
}

TEST_F(ProcessListerTest, FindsProcessAfterPidsWrapAround) {
  run_in_namespace([&] {
    end_process(other_pids_[0]);
    const FileDescriptor file(open("/proc/sys/kernel/ns_last_pid", O_WRONLY | O_CLOEXEC));
    if (write(file.get(), "1", 1) != 1) _exit(kSkipStatus);
    ASSERT_EQ(start_process(), other_pids_[0]);
    EXPECT_EQ(list_processes(), list_id_entries("/proc").value());
  });
}

}  // namespace
}  // namespace tgfs::process
