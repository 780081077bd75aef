// What a node server keeps between reads never changes an answer, and ends with its process.
#include <fstream>

#include "base/common/memory_budget.h"
#include "base/common/polling_round.h"
#include "fixture.h"
#include "provider/entry/file_query.h"
#include "provider/process/capture/thread_capture.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/capture/user_mode_timer.h"

namespace tgfs::process {
namespace {

using testing::HasSubstr;

using PreparedTargetTest = ProviderTest;

TEST_F(PreparedTargetTest, KeepsOneTimerWhileReadsContinue) {
  const Target target = start_target("spin");
  const ProcessPointer process = Process::open(target.get_pid()).value();
  ModuleCache modules;
  const auto capture_stack = [&] {
    AddressSpace address_space = open_address_space(*process, modules).value();
    EXPECT_TRUE(capture_threads(address_space, ThreadSelection::kMain).value().front().stack.is_complete);
  };
  const auto count_timers = [] {
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& entry) {
      std::error_code error;
      return std::filesystem::read_symlink(entry, error) == "anon_inode:[perf_event]";
    });
  };
  const int kept_count = prepare_user_mode_timers() ? 1 : 0;
  const auto initial_count = count_timers();
  for (int index = 0; index < 3; ++index) {
    // The target may still be asleep, which needs no timer.
    EXPECT_TRUE(wait_until(kTestTimeout, [&] {
      capture_stack();
      return count_timers() == initial_count + kept_count;
    }));
    modules.release_unused_descriptors(Clock::now());
    EXPECT_EQ(count_timers(), initial_count + kept_count);
  }
  modules.release_unused_descriptors(Clock::now() + std::chrono::minutes(1));
  EXPECT_EQ(count_timers(), initial_count);
}

TEST_F(PreparedTargetTest, NamesEqualCodeThatHasReplacedALibrary) {
  // The libraries have equal headers and code, and differ in a name, and in the build ID if they have one.
  const std::string_view remove_build_id =
      "objcopy -R .note.gnu.build-id library.so first.so && cp first.so second.so";
  const std::string_view change_build_id =
      "objcopy --dump-section .note.gnu.build-id=note library.so first.so && truncate -s -4 note && "
      "printf next >> note && objcopy --update-section .note.gnu.build-id=note first.so second.so";
  for (const std::string_view command : {remove_build_id, change_build_id}) {
    for (const char* mode : {"rename", "overwrite", "mremap"}) {
      SCOPED_TRACE(fmt::format("{} after {}", mode, command));
      Target target =
          start_copy(fmt::format("{} && objcopy --redefine-sym call_from_library=call_from_renamed second.so "
                                 "&& exec '{}' {} ./first.so ./second.so",
                                 command, RELOADING_PROGRAM, mode));
      for (int index = 0; index < 3; ++index)
        EXPECT_THAT(read_path(target.get_path("stack")), HasSubstr("\nmain\ncall_from_library\n"));
      kill(target.get_pid(), SIGUSR1);
      target.read_number();
      EXPECT_THAT(read_path(target.get_path("stack")), HasSubstr("\nmain\ncall_from_renamed\n"));
    }
  }
}

class ReplacedLibraryTest : public ProviderTest, public testing::WithParamInterface<const char*> {};

TEST_P(ReplacedLibraryTest, NamesTheLibraryThatWasLoadedAtTheSnapshot) {
  std::ofstream exponent_file(directory_ + "/wait_exponent");
  const auto write_exponent = [&](int exponent) {
    exponent_file.seekp(0).put(static_cast<char>(exponent)).flush();
  };
  write_exponent(0);
  const Target target =
      start_copy(fmt::format("objcopy -R .note.gnu.build-id --redefine-sym "
                             "call_from_library=call_from_renamed library.so second.so && "
                             "exec '{}' {} ./library.so ./second.so",
                             RELOADING_PROGRAM, GetParam()));
  for (int index = 0, count = 0, miss_count = 0; count < 500; ++index) {
    // A read that outlasts the wait is repeated with a stop, which finds a sleeping target only in the
    // loader. So the wait doubles after every 4 successive reads outside of the libraries.
    write_exponent(std::min(miss_count++ / 4, 10));
    // A first read has the longest time between its snapshot and its reading of the mappings.
    if (index % 4 == 0) provider_ = create_real_process_provider("test-node");
    const std::string stack = read_path(target.get_path("stack"));
    ASSERT_THAT(stack, testing::Not(testing::StartsWith("E")));
    if (stack.find("wait_briefly<") == std::string::npos) continue;
    ASSERT_THAT(stack,
                testing::ContainsRegex("\nmain\ncall_from_(library\n.*briefly<0>|renamed\n.*briefly<1>)"));
    ++count;
    miss_count = 0;
  }
}

INSTANTIATE_TEST_SUITE_P(Modes, ReplacedLibraryTest,
                         testing::Values("alternate", "alternate_sleep", "alternate_fault",
                                         "alternate_sleep_fault"));

TEST_F(PreparedTargetTest, ReadsPollingThreadOfProcessThatKeepsFaulting) {
  const Target target =
      start_copy(fmt::format("exec '{}' poll_fault ./library.so ./library.so", RELOADING_PROGRAM));
  const auto read_stack = [&] { return read_path(target.get_path("stack")); };
  ASSERT_TRUE(wait_until(kTestTimeout, [&] { return read_stack().find("usleep") != std::string::npos; }));
  for (int index = 0; index < 50; ++index)
    ASSERT_THAT(read_stack(), HasSubstr("\nmain\ncall_from_library\n"));
}

TEST_F(PreparedTargetTest, SamplesRunningThreadWithoutStop) {
  if (!prepare_user_mode_timers()) GTEST_SKIP() << "the kernel refuses perf_event_open";
  const Target target = start_target("recurse 100");
  const std::string expected = read_settled_file(target, "stack", "spin_forever\n");
  const ProcessPointer process = Process::open(target.get_pid()).value();
  const uint64_t sleep_count = read_thread_status(*process, target.get_pid()).value().sleep_count;
  for (int index = 0; index < 50; ++index) ASSERT_EQ(read_path(target.get_path("stack")), expected);
  EXPECT_EQ(read_thread_status(*process, target.get_pid()).value().sleep_count, sleep_count);
}

TEST_F(PreparedTargetTest, ChargesDeepStackOnceForEqualProcesses) {
  const std::array targets = {start_target("recurse 10000"), start_target("recurse 10000")};
  std::vector<Bytes> contents;
  for (const Target& target : targets) {
    read_settled_file(target, "stack", "spin_forever\n");
    contents.push_back(open_path(target.get_path("stack")).value()->read({}, Blocking::kAllowed).value());
  }
  EXPECT_EQ(contents[0].owner, contents[1].owner);
  EXPECT_EQ(get_process_budget()->get_used_bytes(), contents[0].view.size());

  get_process_budget()->configure("the test", 1 << 20);
  EXPECT_THAT(read_path(targets[0].get_path("stack")), testing::StartsWith("ENOMEM: "));
  get_process_budget()->configure("the test", INT64_MAX);
}

TEST_F(PreparedTargetTest, DoesNotNameDeepStackOnEventLoop) {
  const Target target = start_target("recurse 10000");
  AnswerCache answers;
  QueryContext queries(answers);
  ASSERT_TRUE(
      open_path(target.get_path("stack")).value()->read_with_queries({}, Blocking::kAllowed, queries));
  EXPECT_EQ(queries.run_continuation(Blocking::kForbidden).error().code, EWOULDBLOCK);
}

}  // namespace
}  // namespace tgfs::process
