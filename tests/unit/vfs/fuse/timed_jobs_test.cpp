#include "vfs/fuse/timed_jobs.h"

#include <gmock/gmock.h>

#include <future>

namespace tgfs::fuse {
namespace {

TEST(TimedJobsTest, BlockedJobDelaysNoOtherAndEndsOnce) {
  const std::unique_ptr<EventLoop> loop = create_event_loop();
  TimedJobs jobs(*loop);
  std::promise<void> release;
  std::vector<std::string> names;
  const std::shared_future<void> released = release.get_future();
  const auto finish_last = [&] {
    names.emplace_back("last");
    loop->stop();
  };
  jobs.run_job([released] { released.wait(); }, std::chrono::milliseconds(10),
               [&] {
                 names.emplace_back("blocked");
                 jobs.run_job([] {}, std::chrono::hours(1),
                              [&] {
                                names.emplace_back("other");
                                release.set_value();
                                jobs.run_job([released] { released.wait(); }, std::chrono::hours(1),
                                             finish_last);
                              });
               });
  loop->run();
  EXPECT_THAT(names, testing::ElementsAre("blocked", "other", "last"));
}

}  // namespace
}  // namespace tgfs::fuse
