#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>

#include "fixture.h"
#include "provider/process/capture/thread_capture.h"
#include "provider/symbols/demangle.h"
#include "provider/symbols/stack_text.h"

namespace tgfs::process {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::StartsWith;

class StackTest : public ProviderTest {
 protected:
  std::string read_spinning_stack(const Target& target) {
    return read_settled_file(target, "stack", "spin_forever\n");
  }
};

// Runs `body` on a thread without capabilities, to which the kernel applies an ordinary user's rules.
// It needs its own process, because pooled tracer threads inherit the capabilities and outlive the test.
void run_unprivileged(const std::function<void()>& body) {
  const auto run_and_exit = [&] {
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, 2> capabilities{};
    ASSERT_EQ(syscall(SYS_capset, &header, capabilities.data()), 0);
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    body();
    _exit(testing::Test::HasFailure() ? 1 : 0);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(run_and_exit(), testing::ExitedWithCode(0), "");
}

TEST_F(StackTest, ListsFunctionsOutermostFirst) {
  const std::string stack = read_spinning_stack(start_target("spin"));
  EXPECT_THAT(stack, StartsWith("_start\n__libc_start_main\n"));
  EXPECT_THAT(stack, HasSubstr("\nmain\nspin_forever\n"));
}

// mpiP#53. Each process has its own load addresses, and the library's code has a nonzero file offset.
TEST_F(StackTest, ResolvesEqualFramesAtDifferentAddresses) {
  const std::string arguments = fmt::format("library '{}'", TARGET_LIBRARY);
  const std::string stack = read_spinning_stack(start_target(arguments));
  EXPECT_THAT(stack, HasSubstr("\nmain\ncall_from_library\nspin_forever\n"));
  EXPECT_EQ(read_spinning_stack(start_target(arguments)), stack);
}

TEST_F(StackTest, DoesNotWakeSleepingThread) {
  const Target target = start_target("sleep");
  ASSERT_TRUE(target.wait_for_state('S'));
  read_settled_file(target, "stack", "pause\n");
  const auto read_switch_count = [&] {
    return std::string(find_field(target.read_proc_file("status"), "voluntary_ctxt_switches").value());
  };
  const std::string switch_count = read_switch_count();
  EXPECT_THAT(read_path(target.get_path("stack")),
              ContainsRegex("^_start\n.*\nmain\nsleep_forever\n.*pause\n$"));
  EXPECT_EQ(read_switch_count(), switch_count);
}

TEST_F(StackTest, DemanglesNamesAndExpandsInlinedCalls) {
  const Target target = start_target("template");
  EXPECT_THAT(read_spinning_stack(target),
              HasSubstr("main\nvoid solver::relax_grid<int>(int)\nspin_forever\n"));
  EXPECT_THAT(read_path(target.get_path("stack_source")),
              ContainsRegex("relax_grid<int>\\(int\\) at stack_target.cpp:[0-9]+\n"
                            "solver::relax_inline\\(\\) at stack_target.cpp:[0-9]+\n"
                            "spin_forever at stack_target.cpp:[0-9]+\n$"));
}

TEST(DemangleTest, DemanglesFortranModuleProcedures) {
  EXPECT_EQ(symbols::demangle_symbol("__halo_MOD_exchange_rows"), "halo::exchange_rows");
  EXPECT_EQ(symbols::demangle_symbol("halo_mp_exchange_rows_"), "halo::exchange_rows");
  for (const char* symbol : {"mpi_barrier_", "_", "__", "_Zinvalid", "i"})
    EXPECT_EQ(symbols::demangle_symbol(symbol), symbol);
}

TEST_F(StackTest, UnwindsThroughSignalFrameOnAlternateStack) {
  EXPECT_THAT(read_spinning_stack(start_target("signal")),
              ContainsRegex("^_start\n.*\nraise_on_alternate_stack\n.*\\[signal frame\\]\nhandle_signal\n"));
}

TEST_F(StackTest, UnwindsAssemblyWithoutCallFrameInformation) {
  const Target target = start_target("assembly");
  EXPECT_THAT(read_settled_file(target, "stack", "\nmain\nspin_in_assembly\n"), StartsWith("_start\n"));
}

TEST_F(StackTest, KeepsEveryFrameOfDeepRecursion) {
  const std::string stack = read_spinning_stack(start_target("recurse 10000"));
  EXPECT_THAT(stack, StartsWith("_start\n"));
  EXPECT_THAT(split_fields(stack, '\n'), testing::Contains("recurse_deeply").Times(10000));
}

TEST_F(StackTest, KeepsBothEndsBeyondFrameLimit) {
  const std::string stack = read_spinning_stack(start_target("recurse 100000"));
  const auto frames = split_fields(stack, '\n');
  ASSERT_EQ(frames.size(), unwind::kMaxFrameCount + 1);
  EXPECT_EQ(frames[0], "_start");
  EXPECT_EQ(frames[unwind::kMaxFrameCount / 2], "[omitted frames]");
}

TEST_F(StackTest, NamesStrippedFramesByFile) {
  const Target target = start_copy("strip program && exec ./program sleep");
  EXPECT_THAT(read_settled_file(target, "stack", "pause\n"),
              ContainsRegex("^\\[program\\+0x[0-9a-f]+\\] #[0-9a-f]{8}\n__libc_start_main\n"));
}

TEST_F(StackTest, ReadsSeparateDebugFile) {
  const Target target = start_copy(
      "objcopy --only-keep-debug program program.debug && strip program && "
      "objcopy --add-gnu-debuglink=program.debug program && exec ./program spin");
  EXPECT_THAT(read_spinning_stack(target), HasSubstr("\nmain\n"));
  EXPECT_THAT(read_path(target.get_path("stack_source")), HasSubstr("spin_forever at stack_target.cpp:"));
}

TEST_F(StackTest, ReloadsProgramThatWasOverwrittenInPlace) {
  // `objcopy` would keep the build ID, which states that two files are one build.
  read_spinning_stack(start_copy("objcopy -R .note.gnu.build-id program && exec ./program spin"));
  const Target target = start_copy(
      "objcopy -R .note.gnu.build-id --redefine-sym spin_forever=renamed program copy && cat copy > program "
      "&& "
      "exec ./program spin");
  EXPECT_THAT(read_settled_file(target, "stack", "main\nrenamed\n"), StartsWith("_start\n"));
}

// The two builds have one inode and equal headers.
TEST_F(StackTest, ReloadsProgramThatWasRebuiltInPlace) {
  read_spinning_stack(start_copy("objcopy program copy && cat copy > program && exec ./program spin"));
  const Target target = start_copy(
      "objcopy --dump-section .note.gnu.build-id=note program copy && truncate -s -4 note && "
      "printf next >> note && "
      "objcopy --update-section .note.gnu.build-id=note --redefine-sym spin_forever=spin_renamed program "
      "copy && "
      "cat copy > program && exec ./program spin");
  EXPECT_THAT(read_settled_file(target, "stack", "main\nspin_renamed\n"), StartsWith("_start\n"));
}

TEST_F(StackTest, ReadsDeletedProgramAndLibrary) {
  run_unprivileged([&] {
    const Target target = start_copy("exec ./program library ./library.so");
    std::filesystem::remove_all(directory_);
    EXPECT_THAT(read_spinning_stack(target),
                ContainsRegex("^_start\n.*\nmain\ncall_from_library\nspin_forever\n$"));
  });
}

TEST_F(StackTest, CaptureNoticesExecveOfThreadThatIsNeverPaused) {
  // The timer samples a thread that blocks all signals, but can't stop it.
  Target target(fmt::format("echo $$; kill -STOP $$; exec env --block-signal '{}' spin", TARGET_PROGRAM));
  ASSERT_TRUE(target.wait_for_state('T'));
  const ProcessPointer process = Process::open(target.get_pid()).value();
  ModuleCache modules;
  auto address_space = open_address_space(*process, modules);
  ASSERT_TRUE(process->send_signal(SIGCONT));
  target.read_number();
  const auto threads = capture_threads(address_space.value(), ThreadSelection::kMain);
  ASSERT_FALSE(threads);
  EXPECT_EQ(threads.error().code, ESRCH) << threads.error().message;
}

TEST_F(StackTest, ParsesMapsOnKernelWithoutMappingQuery) {
  const Target target = start_copy("exec ./program library ./library.so");
  const std::string expected = read_spinning_stack(target);
  const ProcessPointer process = Process::open(target.get_pid()).value();
  ModuleCache modules;
  // The ioctl fails with ENOTTY on any other file, as it does on `maps` before Linux 6.11.
  AddressSpace address_space(modules.get_target(*process), modules,
                             RemoteMemory::open(*process, target.get_pid()).value(),
                             process->open_file("stat").value());
  const auto threads = capture_threads(address_space, ThreadSelection::kMain);
  const auto format_stack = [&](QueryContext& queries, Blocking /*blocking*/) -> Result<Bytes> {
    std::string text;
    symbols::append_stack(text, threads.value().front().stack, symbols::FrameStyle::kFunction, "", queries);
    return make_bytes(std::move(text));
  };
  const auto content = read_with_local_answers([&](QueryContext& queries) {
    queries.set_continuation(format_stack);
    return format_stack(queries, Blocking::kAllowed);
  });
  EXPECT_EQ(content.value().view, expected);
}

TEST_F(StackTest, ListsEveryThread) {
  const Target target = start_target("thread");
  ASSERT_TRUE(target.wait_for_state('S'));
  EXPECT_THAT(read_settled_file(target, "thread_stacks", "  spin_forever\n"),
              ContainsRegex("^thread 0\n  _start\n.*  std::thread::join\\(\\)\n.*thread 1\n"));
}

TEST_F(StackTest, ListsOtherThreadsAfterMainThreadExits) {
  const Target target = start_target("exit-main-thread");
  ASSERT_TRUE(target.wait_for_state('Z'));
  EXPECT_THAT(read_settled_file(target, "thread_stacks", "  spin_forever\n"), StartsWith("thread 1\n"));
  EXPECT_EQ(write_path(target.get_path("ctl"), "stop"), "ok");
}

TEST_F(StackTest, ReadsStackInUninterruptibleSleep) {
  const Target target = start_target("vfork");
  ASSERT_TRUE(target.wait_for_state('D'));
  EXPECT_THAT(read_path(target.get_path("stack")), ContainsRegex("\nmain\nwait_in_vfork\n.*vfork\n$"));
  EXPECT_THAT(read_path(target.get_path("registers")), ContainsRegex("^EBUSY: .*uninterruptible sleep"));
  EXPECT_EQ(find_field(target.read_proc_file("status"), "TracerPid"), "0");
}

TEST_F(StackTest, LeavesStoppedProcessStopped) {
  const Target target = start_target("spin");
  kill(target.get_pid(), SIGSTOP);
  ASSERT_TRUE(target.wait_for_state('T'));
  const std::string registers = read_path(target.get_path("registers"));
  EXPECT_THAT(registers, ContainsRegex("^(rip|pc): 0x"));
  for (int iteration = 0; iteration < 50; ++iteration) {
    ASSERT_THAT(read_path(target.get_path("stack")), HasSubstr("spin_forever"));
    ASSERT_EQ(read_path(target.get_path("registers")), registers);
    ASSERT_EQ(target.get_state(), 'T');
  }
}

TEST_F(StackTest, LosesNoSignal) {
  constexpr int kSignalCount = 3000;
  Target target = start_target("count");
  std::jthread reader([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested())
      ASSERT_THAT(read_path(target.get_path("stack")), StartsWith("_start\n"));
  });
  for (int index = 0; index < kSignalCount; ++index) {
    ASSERT_EQ(sigqueue(target.get_pid(), SIGRTMIN, {}), 0);
    std::this_thread::sleep_for(std::chrono::microseconds(10));
  }
  reader = {};
  kill(target.get_pid(), SIGRTMIN + 1);
  EXPECT_EQ(target.read_number(), kSignalCount);
}

TEST_F(StackTest, NamesOtherTracer) {
  const Target target = start_target("spin");
  ASSERT_EQ(ptrace(PTRACE_SEIZE, target.get_pid(), nullptr, nullptr), 0);
  const std::string error =
      fmt::format("EBUSY: the process already has a tracer: process_test (PID {})", getpid());
  EXPECT_EQ(read_path(target.get_path("core")), "EBUSY: thread 0:" + error.substr(error.find(' ')));
  // A sample needs no stop.
  const bool can_sample = prepare_user_mode_timers();
  EXPECT_THAT(read_path(target.get_path("stack")), StartsWith(can_sample ? "_start\n" : error));
}

}  // namespace
}  // namespace tgfs::process
