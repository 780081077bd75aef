#include "provider/process/capture/tracer.h"

#include "fixture.h"

namespace tgfs::process {
namespace {

// A thread that is not in the expected context is abandoned, and only the exit of its tracer detaches it.
TEST(TracerTest, AbandonedThreadHasNoTracerAfterTheCall) {
  const Target target = start_target("sleep");
  ASSERT_TRUE(target.wait_for_state('S'));
  const auto process = Process::open(target.get_pid()).value();
  for (int index = 0; index < 500; ++index) {
    std::array targets{TraceTarget{.process = &*process, .thread_id = target.get_pid()}};
    run_with_threads_stopped(targets, [](size_t /*index*/) { ADD_FAILURE() << "the thread was stopped"; });
    ASSERT_EQ(targets[0].error_code, 0);
    ASSERT_EQ(read_thread_status(*process, target.get_pid()).value().tracer_id, 0) << "in round " << index;
  }
}

}  // namespace
}  // namespace tgfs::process
