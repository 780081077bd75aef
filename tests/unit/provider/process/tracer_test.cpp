#include "provider/process/capture/tracer.h"

#include <sys/syscall.h>

#include <csignal>

#include "base/common/polling_round.h"
#include "fixture.h"
#include "provider/process/capture/thread_capture.h"

namespace tgfs::process {
namespace {

// A thread that is not in the expected context is abandoned, and only the exit of its tracer detaches it.
TEST(TracerTest, AbandonedThreadHasNoTracerAfterTheCall) {
  const Target target = start_target("sleep");
  ASSERT_TRUE(target.wait_for_state('S'));
  const auto process = Process::open(target.get_pid()).value();
  for (int index = 0; index < 500; ++index) {
    ThreadStop stop({.process = process, .thread_id = target.get_pid(), .max_pause = kTestTimeout});
    run_steps([&] {
      const ThreadStop::State state = stop.poll_state();
      EXPECT_NE(state, ThreadStop::State::kStopped);
      return state == ThreadStop::State::kEnded ? NextStep() : stop.get_next_poll_time();
    });
    ASSERT_EQ(stop.get_result().error_code, 0);
    ASSERT_EQ(read_thread_status(*process, target.get_pid()).value().tracer_id, 0) << "in round " << index;
  }
}

// The stall timer can expire at any instruction of the tracer, also in the runtime of ThreadSanitizer.
TEST(TracerTest, StallTimerDoesNotBlockTheTracer) {
  const Target target = start_target("sleep");
  const auto process = Process::open(target.get_pid()).value();
  ASSERT_TRUE(process->try_send_signal(SIGSTOP));
  ASSERT_TRUE(target.wait_for_state('T'));
  std::optional<BlockedContext> context;
  ASSERT_TRUE(wait_until(kTestTimeout, [&] {
    return (context = read_blocked_context(*process, target.get_pid())).has_value();
  }));
  ThreadStop stop({.process = process,
                   .thread_id = target.get_pid(),
                   .expected_context = context,
                   .max_pause = std::chrono::hours(1)});
  ASSERT_TRUE(wait_until(kTestTimeout, [&] { return stop.poll_state() == ThreadStop::State::kStopped; }));
  const pid_t tracer_id = read_thread_status(*process, target.get_pid()).value().tracer_id;
  const auto tracer = Process::open_directory(tracer_id).value();
  for (const TimePoint end_time = Clock::now() + std::chrono::milliseconds(500); Clock::now() < end_time;)
    ASSERT_TRUE(tracer->try_send_signal(SIGALRM) && read_thread_status(*tracer, tracer_id));
  stop.release();
  EXPECT_TRUE(wait_until(kTestTimeout, [&] { return stop.poll_state() == ThreadStop::State::kEnded; }));
}

// The client of a read with a long timeout may have exited.
TEST(TracerTest, PausesEndBeforeTheDeadlineIfAThreadKeepsWaking) {
  const Target target(fmt::format("exec '{}' select", BLOCKING_PROGRAM));
  CaptureTarget capture_target(Process::open(target.get_pid()).value());
  const auto wake_thread = [&] {
    EXPECT_TRUE(kill(target.get_pid(), SIGSTOP) == 0 && kill(target.get_pid(), SIGCONT) == 0 &&
                target.wait_for_state('S'));
    return false;
  };
  ASSERT_TRUE(target.wait_until_settled());
  const auto list_threads = [&] { return std::vector{target.get_pid()}; };
  const Status status =
      run_while_paused(capture_target, list_threads, wake_thread, Clock::now() + std::chrono::hours(1));
  EXPECT_EQ(status.error().code, EAGAIN);
}

// A running thread can enter any call just before its interrupt.
class RestartTest : public testing::TestWithParam<std::pair<const char*, int>> {};

TEST_P(RestartTest, InterruptedCallEndsAtItsTimeout) {
  if (!arch::kCanRestartSystemCalls) GTEST_SKIP() << "the architecture cannot restart a call";
  const auto [name, system_call] = GetParam();
  Target target(fmt::format("exec '{}' timeout {}", BLOCKING_PROGRAM, name));
  const auto process = Process::open(target.get_pid()).value();
  std::optional<BlockedContext> context;
  ASSERT_TRUE(wait_until(kTestTimeout, [&, system_call = system_call] {
    context = read_blocked_context(*process, target.get_pid());
    return (context && context->system_call == system_call) || target.get_state() == 'Z';
  }));
  if (target.get_state() == 'Z' && system_call == SYS_io_uring_enter) GTEST_SKIP() << "no io_uring";
  ThreadStop stop({.process = process,
                   .thread_id = target.get_pid(),
                   .expected_context = context,
                   .max_pause = kTestTimeout});
  run_steps([&] {
    return stop.poll_state() != ThreadStop::State::kWaiting ? NextStep() : stop.get_next_poll_time();
  });
  ASSERT_EQ(stop.poll_state(), ThreadStop::State::kStopped);
  stop.release();
  EXPECT_EQ(target.read_number(), system_call == SYS_io_uring_enter ? ETIME : EAGAIN);
}

INSTANTIATE_TEST_SUITE_P(Calls, RestartTest,
                         testing::Values(std::pair{"preadv2", SYS_preadv2},
                                         std::pair{"pwritev2", SYS_pwritev2},
                                         std::pair{"sendfile", SYS_sendfile}, std::pair{"splice", SYS_splice},
                                         std::pair{"io_uring_enter", SYS_io_uring_enter}));

}  // namespace
}  // namespace tgfs::process
