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
