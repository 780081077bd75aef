#include "provider/process/capture/tracer.h"

#include "base/common/polling_round.h"
#include "fixture.h"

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

}  // namespace
}  // namespace tgfs::process
