#include <gtest/gtest.h>

#include "base/common/time.h"
#include "provider/process/process.h"

namespace tgfs::process {
namespace {

TEST(ExecRetryTest, OutlastsOneExec) {
  const auto process = Process::open(getpid()).value();
  const TimePoint end_time = Clock::now() + std::chrono::milliseconds(20);
  EXPECT_TRUE(retry_after_exec(*process, [&]() -> Result<Bytes> {
    if (Clock::now() < end_time) return make_exited_error();
    return make_bytes(std::string("content"));
  }));
}

}  // namespace
}  // namespace tgfs::process
