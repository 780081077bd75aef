#include "base/common/step_task.h"

#include <gmock/gmock.h>

namespace tgfs {
namespace {

TEST(StepTaskTest, FinishesRunningTasksAfterAnErrorAndStartsNoOthers) {
  std::string events;
  const auto run_task = [&](size_t index) -> StepTask<Status> {
    events += fmt::format("+{}", index);
    for (size_t step = 0; step <= 2 * index; ++step) co_yield kImmediately;
    events += fmt::format("-{}", index);
    co_return index == 0 ? Status() : make_error(EIO, "task {}", index);
  };
  EXPECT_EQ(run_concurrently(5, 2, run_task).take_result().error().message, "task 1");
  EXPECT_EQ(events, "+0+1-0+2-1-2");
}

TEST(StepTaskTest, DestructionReleasesTheVariablesOfAnUnfinishedTask) {
  std::weak_ptr<int> observed;
  const auto run_task = [&]() -> StepTask<Status> {
    const auto value = std::make_shared<int>();
    observed = value;
    co_yield kNever;
    co_return {};
  };
  {
    auto task = run_task();
    EXPECT_EQ(task.advance(), kNever);
    EXPECT_FALSE(observed.expired());
  }
  EXPECT_TRUE(observed.expired());
}

}  // namespace
}  // namespace tgfs
