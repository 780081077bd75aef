#include "fixture.h"
#include "provider/entry/file_query.h"

namespace tgfs::process {
namespace {

using testing::HasSubstr;

class SleepingStacksTest : public ProviderTest {
 protected:
  // Returns the number of `read` calls of this process that one read of `path` takes.
  uint64_t count_read_calls(const std::string& path) {
    const auto get_count = [] {
      return parse_leading_number(find_field(read_file("/proc/self/io").value(), "syscr").value());
    };
    const uint64_t initial_count = get_count();
    read_path(path);
    return get_count() - initial_count;
  }
};

TEST_F(SleepingStacksTest, CapturesAgainOnlyAfterTheThreadHasRun) {
  const Target target = start_target("sleep");
  ASSERT_TRUE(target.wait_for_state('S'));
  if (target.read_proc_file("schedstat").ends_with(" 0\n")) GTEST_SKIP() << "no scheduler statistics";
  const std::string path = target.get_path("stack");
  for (int index = 0; index < 3; ++index) EXPECT_THAT(read_path(path), HasSubstr("\nsleep_forever\n"));
  const uint64_t unchanged_count = count_read_calls(path);
  ASSERT_EQ(write_path(target.get_path("ctl"), "stop"), "ok");
  EXPECT_GE(count_read_calls(path), unchanged_count + 4);
}

TEST_F(SleepingStacksTest, ReadsOnlyAnUnchangedStackWithoutBlocking) {
  const Target target = start_target("sleep");
  ASSERT_TRUE(target.wait_for_state('S'));
  if (target.read_proc_file("schedstat").ends_with(" 0\n")) GTEST_SKIP() << "no scheduler statistics";
  const EntryPointer file = open_path(target.get_path("stack")).value();
  AnswerCache cache;
  const auto read_without_blocking = [&](QueryContext& queries) {
    return file->read_with_queries({}, Blocking::kForbidden, queries);
  };
  QueryContext first_queries(cache);
  EXPECT_EQ(read_without_blocking(first_queries).error().code, EWOULDBLOCK);
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(file->read({}, Blocking::kAllowed));
  EXPECT_THAT(read_with_local_answers(read_without_blocking).value().view, HasSubstr("\nsleep_forever\n"));
  // A text that lacks names must not be cached.
  for (int index = 0; index < 2; ++index) {
    QueryContext queries(cache);
    EXPECT_TRUE(read_without_blocking(queries));
    EXPECT_TRUE(queries.needs_continuation());
  }
  ASSERT_EQ(write_path(target.get_path("ctl"), "stop"), "ok");
  EXPECT_EQ(read_without_blocking(first_queries).error().code, EWOULDBLOCK);
}

TEST_F(SleepingStacksTest, ShowsTheNextSleepOfAThread) {
  const Target target(
      fmt::format("trap \"exec '{}' sleep\" USR1; echo $$; sleep 1000 & wait", TARGET_PROGRAM));
  ASSERT_TRUE(target.wait_for_state('S'));
  const std::string path = target.get_path("stack");
  for (int index = 0; index < 3; ++index)
    EXPECT_THAT(read_path(path), testing::Not(HasSubstr("sleep_forever")));
  kill(target.get_pid(), SIGUSR1);
  EXPECT_TRUE(wait_until(
      kTestTimeout, [&] { return target.read_proc_file("cmdline").ends_with(std::string("sleep\0", 6)); }));
  ASSERT_TRUE(target.wait_for_state('S'));
  EXPECT_THAT(read_path(path), HasSubstr("\nsleep_forever\n"));
}

TEST_F(SleepingStacksTest, CapturesOnlyTheThreadsThatHaveRun) {
  constexpr int kThreadCount = 20;
  // Each SIGUSR1 moves the first worker to its next function, and the second ends it.
  const Target target(fmt::format(R"(exec /usr/bin/python3 -c "
import os, signal, threading
def wait_first(event): event.wait()
def wait_second(event): event.wait()
def work(events): wait_first(events[0]), wait_second(events[1])
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
events = [[threading.Event(), threading.Event()] for _ in range({})]
for pair in events: threading.Thread(target=work, args=[pair]).start()
print(os.getpid(), flush=True)
for event in events[0] + events[1]: signal.sigwait([signal.SIGUSR1]), event.set()
")",
                                  kThreadCount));
  if (target.read_proc_file("schedstat").ends_with(" 0\n")) GTEST_SKIP() << "no scheduler statistics";
  const std::string path = target.get_path("thread_stacks");
  const auto wait_for_counts = [&](int first_count, int second_count) {
    return wait_until(kTestTimeout, [&] {
      const std::string text = read_path(path);
      const auto count_lines = [&](std::string_view prefix) {
        return std::ranges::count_if(split_fields(text, '\n'),
                                     [&](std::string_view line) { return line.starts_with(prefix); });
      };
      return count_lines("  wait_first") == first_count && count_lines("  wait_second") == second_count &&
             count_lines("thread ") == 1 + first_count + second_count;
    });
  };
  ASSERT_TRUE(wait_for_counts(kThreadCount, 0));
  // A stop makes each thread run, and its capture then takes at least four more calls.
  EXPECT_TRUE(wait_until(kTestTimeout, [&] {
    for (int index = 0; index < 3; ++index) read_path(path);
    const uint64_t unchanged_count = count_read_calls(path);
    EXPECT_EQ(write_path(target.get_path("ctl"), "stop"), "ok");
    const uint64_t changed_count = count_read_calls(path);
    EXPECT_EQ(write_path(target.get_path("ctl"), "resume"), "ok");
    return changed_count >= unchanged_count + uint64_t{4} * kThreadCount;
  }));
  kill(target.get_pid(), SIGUSR1);
  ASSERT_TRUE(wait_for_counts(kThreadCount - 1, 1));
  kill(target.get_pid(), SIGUSR1);
  ASSERT_TRUE(wait_for_counts(kThreadCount - 1, 0));
  EXPECT_THAT(read_path(path), HasSubstr(fmt::format("\nthread {}\n", kThreadCount - 1)));
}

TEST_F(SleepingStacksTest, ReportsTheExitOfAThread) {
  const Target target = start_target("sleep");
  ASSERT_TRUE(target.wait_for_state('S'));
  const EntryPointer file = open_path(target.get_path("stack")).value();
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(file->read({}, Blocking::kAllowed));
  kill(target.get_pid(), SIGKILL);
  ASSERT_TRUE(target.wait_for_state('Z'));
  EXPECT_EQ(file->read({}, Blocking::kAllowed).error().code, ESRCH);
}

}  // namespace
}  // namespace tgfs::process
