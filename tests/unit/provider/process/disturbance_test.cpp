// A read does not change what a process does.
#include <sys/syscall.h>

#include <deque>

#include "base/common/polling_round.h"
#include "fixture.h"
#include "provider/process/capture/thread_capture.h"

namespace tgfs::process {
namespace {

using testing::HasSubstr;

class DisturbanceTest : public ProviderTest {
 protected:
  static Target start_program(std::string_view path, std::string_view arguments) {
    return Target(fmt::format("exec '{}' {}", path, arguments));
  }
  static ThreadStatus read_main_status(const Target& target) {
    return read_thread_status(*Process::open(target.get_pid()).value(), target.get_pid()).value();
  }
  static bool wait_until_in_call(const Target& target, int system_call) {
    return wait_until(kTestTimeout, [&] {
      return target.read_proc_file("syscall").starts_with(fmt::format("{} ", system_call));
    });
  }
};

TEST_F(DisturbanceTest, DoesNotWakeSleepingThread) {
  for (const auto& [call, expected_result] :
       {std::pair{"write", 1 << 22}, {"recv", 2}, {"epoll_wait", 1}, {"select", 1}}) {
    SCOPED_TRACE(call);
    Target target = start_program(BLOCKING_PROGRAM, call);
    // Only a prefix of the name: on aarch64, epoll_wait jumps to epoll_pwait.
    ASSERT_TRUE(wait_until(kTestTimeout, [&, call = call] {
      return target.get_state() == 'S' &&
             read_path(target.get_path("stack")).find(call, 0, std::min<size_t>(std::strlen(call), 6)) !=
                 std::string::npos;
    }));
    const uint64_t sleep_count = read_main_status(target).sleep_count;
    for (const char* name : {"stack", "stack_source", "thread_stacks"})
      EXPECT_THAT(read_path(target.get_path(name)), HasSubstr("main"));
    for (const char* name : {"variables", "communication", "wait", "progress"})
      read_path(target.get_path(name));
    const std::string registers = read_path(target.get_path("registers"));
    EXPECT_THAT(registers, testing::ContainsRegex("^(rip|pc): 0x"));
    EXPECT_THAT(registers, testing::Not(testing::ContainsRegex("\n(rbp|x29): ")));
    EXPECT_EQ(read_main_status(target).sleep_count, sleep_count);
    kill(target.get_pid(), SIGUSR1);
    EXPECT_EQ(target.read_number(), expected_result);
  }
}

TEST_F(DisturbanceTest, ReadsAllRegistersOfSleepingThreadOnlyAfterAStopSignal) {
  const Target target = start_target("sleep");
  read_settled_file(target, "stack", "pause\n");
  const ThreadStatus status = read_main_status(target);
  const auto has_all_registers = testing::ContainsRegex("\n(rbp|x29): 0x");
  EXPECT_THAT(read_path(target.get_path("registers")), testing::Not(has_all_registers));
  EXPECT_EQ(read_main_status(target), status);
  ASSERT_TRUE(kill(target.get_pid(), SIGSTOP) == 0 && target.wait_for_state('T'));
  EXPECT_THAT(read_path(target.get_path("registers")), has_all_registers);
}

TEST_F(DisturbanceTest, KeepsSignalMaskOfSigsuspend) {
  const Target target = start_program(BLOCKING_PROGRAM, "sigsuspend");
  ASSERT_TRUE(wait_until_in_call(target, SYS_rt_sigsuspend));
  ASSERT_EQ(tgkill(target.get_pid(), target.get_pid(), SIGUSR2), 0);  // Fatal under the original mask.
  const ThreadStatus status = read_main_status(target);
  EXPECT_THAT(read_path(target.get_path("registers")), testing::ContainsRegex("^(rip|pc): 0x"));
  EXPECT_EQ(read_main_status(target), status);
}

TEST_F(DisturbanceTest, DescribesSharedFutexEquallyAfterStop) {
  const Target target = start_program(BLOCKING_PROGRAM, "futex");
  ASSERT_TRUE(wait_until_in_call(target, SYS_futex));
  const auto is_futex_wait = HasSubstr("waits_for: condition\n  system_call: futex\n  timeout_ms: 3600000\n");
  EXPECT_THAT(read_path(target.get_path("wait")), is_futex_wait);
  ASSERT_TRUE(kill(target.get_pid(), SIGSTOP) == 0 && target.wait_for_state('T'));
  ASSERT_EQ(kill(target.get_pid(), SIGCONT), 0);
  ASSERT_TRUE(wait_until_in_call(target, SYS_restart_syscall));
  EXPECT_THAT(read_path(target.get_path("wait")), is_futex_wait);
}

TEST_F(DisturbanceTest, SendsNoSignalToThreadThatUsesSigtimedwait) {
  Target target = start_program(BLOCKING_PROGRAM, "sigtimedwait");
  ASSERT_TRUE(wait_until_in_call(target, SYS_rt_sigtimedwait));
  ASSERT_THAT(read_path(target.get_path("thread_stacks")), HasSubstr("main"));
  kill(target.get_pid(), SIGUSR1);
  while (read_path(target.get_path("thread_stacks")).starts_with("thread 0")) {
  }
  EXPECT_EQ(target.read_number(), 0);
}

TEST_F(DisturbanceTest, DeliversNoSignalToHandlerThatWasInstalledDuringTheRead) {
  Target target = start_program(BLOCKING_PROGRAM, "late_handler");
  while (!read_path(target.get_path("variables")).starts_with("ESRCH")) {
  }
  EXPECT_EQ(target.read_number(), 0);
}

TEST_F(DisturbanceTest, EndsNoCallOfRunningThread) {
  for (const char* arguments : {"200 0", "200 500", "200 500 block-signals"}) {
    for (int read_count = 0; read_count < 200;) {
      Target target = start_program(TRANSFER_PROGRAM, arguments);
      while (read_path(target.get_path("thread_stacks")).starts_with("thread 0")) ++read_count;
      ASSERT_EQ(target.read_number(), 0) << arguments;
    }
  }
}

TEST_F(DisturbanceTest, ShortensNoCallOfThreadThatStaysInKernel) {
  Target target = start_program(BLOCKING_PROGRAM, "long_reads");
  EXPECT_THAT(read_path(target.get_path("stack")), HasSubstr("\nmain\n"));
  const auto target_process = Process::open(target.get_pid()).value();
  CaptureTarget capture_target(target_process);
  SnapshotTaker taker(capture_target, target.get_pid(), {.needs_stop = true});
  EXPECT_TRUE(taker.take_snapshot().take_result());
  run_steps([&] { return taker.advance_release(); });
  kill(target.get_pid(), SIGUSR1);
  EXPECT_EQ(target.read_number(), 0);
}

TEST_F(DisturbanceTest, ReadsRunningThreadThatBlocksAllSignals) {
  const Target target = start_program(TRANSFER_PROGRAM, "1 1000000000 block-signals");
  EXPECT_THAT(read_path(target.get_path("stack")), HasSubstr("\nmain\n"));
  EXPECT_EQ(find_field(target.read_proc_file("status"), "SigPnd"), "0000000000000000");
}

TEST_F(DisturbanceTest, LeavesNoTracerAfterExecveFromOtherThread) {
  const Target target = start_program(BLOCKING_PROGRAM, "execute");
  for (int stack_count = 0; stack_count < 100;) {
    stack_count += read_path(target.get_path("thread_stacks")).starts_with("thread") ? 1 : 0;
    const std::string status = read_file(fmt::format("/proc/{}/status", target.get_pid())).value_or("");
    ASSERT_EQ(find_field(status, "TracerPid").value_or("0"), "0");
  }
}

TEST_F(DisturbanceTest, ResumesAllThreadsWhileOneInspectionBlocks) {
  const std::array targets = {start_target("spin"), start_target("spin"), start_target("spin")};
  const auto is_untraced = [](const Target& target) { return read_main_status(target).tracer_id == 0; };
  size_t call_count = 0;
  const SnapshotHook hook = [&](const ThreadSnapshot&) {
    if (call_count++ == 0) {
      EXPECT_TRUE(wait_until(kTestTimeout, [&] { return std::ranges::all_of(targets, is_untraced); }));
    }
  };
  ModuleCache modules;
  std::vector<ProcessPointer> processes;
  std::deque<AddressSpace> address_spaces;
  std::vector<StepTask<Status>> captures;
  for (const Target& target : targets) {
    read_settled_file(target, "stack", "spin_forever\n");
    const Process& process = *processes.emplace_back(Process::open(target.get_pid()).value());
    captures.push_back(
        visit_threads(address_spaces.emplace_back(open_address_space(process, modules).value()),
                      {{0, target.get_pid()}}, hook, CaptureOptions(), [](CapturedThread& thread) {
                        EXPECT_TRUE(thread.stack.is_complete);
                        return true;
                      }));
  }
  EXPECT_TRUE(wait_until(kTestTimeout, [&] {
    return std::ranges::count_if(captures, [](auto& capture) { return capture.advance().has_value(); }) == 0;
  }));
  for (auto& capture : captures) EXPECT_TRUE(capture.take_result());
  EXPECT_GT(call_count, targets.size());  // The overdue snapshot is discarded.
}

TEST_F(DisturbanceTest, ServesConcurrentReadsOfOneThread) {
  const Target target = start_target("spin");
  read_settled_file(target, "stack", "spin_forever\n");
  std::vector<std::jthread> readers;
  for (const char* name : {"stack", "thread_stacks", "native_stack"}) {
    readers.emplace_back([&, name] {
      for (int index = 0; index < 100; ++index)
        ASSERT_THAT(read_path(target.get_path(name)), HasSubstr("spin_forever"));
    });
  }
}

}  // namespace
}  // namespace tgfs::process
