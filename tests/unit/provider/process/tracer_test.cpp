#include "provider/process/capture/tracer.h"

#include <sys/syscall.h>

#include <csignal>

#include "base/common/polling_round.h"
#include "fixture.h"
#include "provider/process/capture/thread_capture.h"

namespace tgfs::process {
namespace {

// A sleeping thread is abandoned, and only the exit of its tracer detaches it.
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
  const Status status = run_while_paused(capture_target, list_threads, wake_thread,
                                         {.deadline = Clock::now() + std::chrono::hours(1)});
  EXPECT_EQ(status.error().code, EAGAIN);
}

TEST(TracerTest, PausesEndWhenTheReadIsAbandoned) {
  const Target target = start_target("spin");
  CaptureTarget capture_target(Process::open(target.get_pid()).value());
  const auto abandonment = std::make_shared<std::atomic<bool>>();
  const auto abandon_read = [&] {
    EXPECT_FALSE(abandonment->exchange(true));
    return false;
  };
  const auto list_threads = [&] { return std::vector{target.get_pid()}; };
  const Status status =
      run_while_paused(capture_target, list_threads, abandon_read, {.abandonment = abandonment});
  EXPECT_EQ(status.error().code, ECANCELED);
}

// The signal wakes the other thread, because the main thread is stopped.
class BystanderTest : public testing::TestWithParam<std::pair<const char*, int>> {};

TEST_P(BystanderTest, IgnoredSignalDuringAStopEndsNoCall) {
  if (!arch::kCanAlwaysCompleteCalls) GTEST_SKIP() << "the kernel may not show the call's first argument";
  const auto [name, error_code] = GetParam();
  Target target(fmt::format("exec '{}' timeout {}", BLOCKING_PROGRAM, name));
  const auto process = Process::open(target.get_pid()).value();
  const std::vector<pid_t> thread_ids = process->list_threads().value();
  ASSERT_TRUE(wait_until(kTestTimeout, [&] {
    const auto context = read_blocked_context(*process, thread_ids.back());
    return (context && context->system_call != SYS_futex) || !process->has_thread(thread_ids.back());
  }));
  if (!process->has_thread(thread_ids.back()) && error_code == ETIME) GTEST_SKIP() << "no io_uring";
  ThreadStop stop({.process = process,
                   .thread_id = target.get_pid(),
                   .bystander_ids = thread_ids,
                   .max_pause = kTestTimeout});
  run_steps([&] {
    return stop.poll_state() != ThreadStop::State::kWaiting ? NextStep() : stop.get_next_poll_time();
  });
  ASSERT_EQ(stop.poll_state(), ThreadStop::State::kStopped);
  ASSERT_EQ(kill(target.get_pid(), SIGWINCH), 0);
  stop.release();
  EXPECT_EQ(target.read_number(), error_code);
}

INSTANTIATE_TEST_SUITE_P(Calls, BystanderTest,
                         testing::Values(std::pair{"preadv2", EAGAIN}, std::pair{"pwritev2", EAGAIN},
                                         std::pair{"sendfile", EAGAIN}, std::pair{"splice", EAGAIN},
                                         std::pair{"io_uring_enter", ETIME}));

}  // namespace
}  // namespace tgfs::process
