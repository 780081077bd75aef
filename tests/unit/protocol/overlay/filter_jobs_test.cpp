#include "protocol/overlay/filter_jobs.h"

#include <gmock/gmock.h>

#include "fake_environment.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class FilterJobsTest : public testing::Test {
 protected:
  void submit_job(const std::string& filter_name, Duration timeout) {
    jobs_.run_job<void>(
        filter_name, environment_.now + timeout, [] { return Status(); },
        [this](const Status& status) { codes_.push_back(status ? 0 : status.error().code); });
  }

  FakeEnvironment environment_;
  FilterJobs jobs_{environment_};
  std::vector<int> codes_;
};

TEST_F(FilterJobsTest, BusyFilterDelaysOnlyItsOwnJobs) {
  for (const Duration timeout : {1s, 1s, 1s, 1s, 1s, 9s}) submit_job("slow", timeout);
  EXPECT_EQ(environment_.jobs.size(), FilterJobs::kMaxRunningJobsPerFilter);
  submit_job("other", 1s);
  EXPECT_EQ(environment_.jobs.size(), FilterJobs::kMaxRunningJobsPerFilter + 1);
  environment_.now += 2s;
  while (!environment_.jobs.empty()) environment_.finish_job();
  EXPECT_THAT(codes_, ElementsAre(ETIMEDOUT, 0, 0, 0, 0, 0, 0));
}

TEST_F(FilterJobsTest, JobFailsAtOnceWithoutAPid) {
  environment_.thread_status = make_pid_limit_error("thread");
  submit_job("slow", 1s);
  EXPECT_THAT(codes_, ElementsAre(EAGAIN));
  EXPECT_TRUE(environment_.jobs.empty());
}

}  // namespace
}  // namespace tgfs
