#include "fixture.h"
#include "provider/process/pinned_thread.h"

namespace tgfs::process {
namespace {

using testing::HasSubstr;
using ThreadsTest = ProviderTest;

TEST_F(ThreadsTest, EachDirectoryDescribesItsOwnThread) {
  const Target target = start_target("two-threads");
  ASSERT_TRUE(target.wait_until_settled());
  EXPECT_THAT(list_path(target.get_path("threads")), testing::ElementsAre("0", "1", "2"));
  EXPECT_THAT(list_path(target.get_path("threads/1")),
              testing::IsSupersetOf({"registers", "stack", "stack_source", "status", "variables"}));
  EXPECT_EQ(read_path(target.get_path("threads/0/stack")), read_path(target.get_path("stack")));
  EXPECT_THAT(read_path(target.get_path("threads/1/stack")), HasSubstr("wait_for_signal\n"));
  EXPECT_THAT(read_path(target.get_path("threads/2/stack")), testing::EndsWith("spin_forever\n"));
  EXPECT_THAT(read_path(target.get_path("threads/1/variables")), HasSubstr("wait_for_signal.signals: "));
  EXPECT_NE(read_path(target.get_path("threads/1/registers")), read_path(target.get_path("registers")));
  const std::string status = read_path(target.get_path("threads/1/status"));
  EXPECT_EQ(find_field(status, "name"), "waiter");
  EXPECT_EQ(find_field(status, "scheduler_state"), "S");
  EXPECT_EQ(find_field(read_path(target.get_path("threads/2/status")), "scheduler_state"), "R");
  for (const char* path : {"threads/3", "threads/01", "threads/1/ctl", "threads/1/thread_stacks"})
    EXPECT_THAT(read_path(target.get_path(path)), testing::StartsWith("ENOENT")) << path;
}

TEST_F(ThreadsTest, KeepsItsThreadWhenIndexesChange) {
  const Target target = start_target("two-threads");
  ASSERT_TRUE(target.wait_until_settled());
  const EntryPointer waiter = open_path(target.get_path("threads/1")).value();
  const EntryPointer spinner = open_path(target.get_path("threads/2")).value();
  kill(target.get_pid(), SIGUSR1);
  ASSERT_TRUE(wait_until(kTestTimeout, [&] { return list_path(target.get_path("threads")).size() == 2; }));
  const auto read_child = [](const EntryPointer& directory, std::string_view name) {
    const auto content =
        directory->find_child(name, Blocking::kAllowed).value()->read({}, Blocking::kAllowed);
    return content ? std::string(content->view) : format_error(content.error());
  };
  for (const char* name : {"registers", "stack", "status", "variables"})
    EXPECT_EQ(read_child(waiter, name), "ESRCH: thread exited") << name;
  EXPECT_THAT(read_child(spinner, "stack"), testing::EndsWith("spin_forever\n"));
  EXPECT_EQ(read_path(target.get_path("threads/1/stack")), read_child(spinner, "stack"));
}

TEST_F(ThreadsTest, RefusesLaterThreadWithSameId) {
  const Target target = start_target("two-threads");
  const ProcessPointer process = Process::open(target.get_pid()).value();
  PinnedThread thread = pin_threads(*process).value().at(1);
  thread.listing_ticks = read_thread_stat(*process, thread).value().start_ticks - 1;
  EXPECT_EQ(check_thread(*process, thread).error().code, ESRCH);
}

}  // namespace
}  // namespace tgfs::process
