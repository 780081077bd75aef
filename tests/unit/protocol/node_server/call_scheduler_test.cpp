#include "protocol/node_server/call_scheduler.h"

#include <gmock/gmock.h>

#include <deque>

#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Runs blocking work only on request.
class ManualEnvironment : public Environment {
 public:
  struct Job {
    std::function<void()> work;
    std::function<void()> on_done;
  };

  TimePoint get_time() override { return time; }
  void set_wakeup(TimePoint /*time*/) override {}
  LinkId open_link(const std::string& /*address*/) override { return kNoLink; }
  void send_message(LinkId /*link*/, std::string_view /*message*/) override {}
  void close_link(LinkId /*link*/) override {}
  void request_exit(Status /*status*/) override {}
  void run_blocking(std::function<void()> work, std::function<void()> on_done) override {
    jobs.push_back({std::move(work), std::move(on_done)});
  }

  void run_job(size_t index) {
    jobs.at(index).work();
    jobs.at(index).on_done();
  }

  TimePoint time;
  std::deque<Job> jobs;
};

// The call with index 1 cannot be completed together with the others.
class ThreeCalls : public CallBatch {
 public:
  size_t get_count() const override { return 3; }
  uint64_t get_ordering_key(size_t index) const override { return index; }
  bool can_prepare_call(size_t /*index*/) const override { return true; }

  Result<Bytes> run_call(size_t /*index*/, Blocking blocking) override {
    return blocking == Blocking::kForbidden ? make_would_block_error() : complete_call("alone");
  }

  std::vector<PreparedCall> prepare_calls(std::span<const size_t> indexes,
                                          const std::atomic<bool>& /*is_canceled*/) override {
    std::vector<PreparedCall> calls;
    for (const size_t index : indexes)
      calls.push_back(index == 1 ? PreparedCall() : [this] { return complete_call("joint"); });
    return calls;
  }

  int completion_count = 0;

 private:
  Result<Bytes> complete_call(std::string content) {
    ++completion_count;
    return make_bytes(std::move(content));
  }
};

class CallSchedulerTest : public testing::Test {
 protected:
  void SetUp() override { start_batch(); }

  void start_batch(Duration timeout = 1s) {
    results_.clear();
    scheduler_.run_batch(calls_, environment_.time + timeout, [this](const CallScheduler::Results& results) {
      results_.clear();
      for (const auto& result : results)
        results_.emplace_back(result ? result->view : get_error_name(result.error().code));
    });
  }

  void advance_to_wakeup() {
    environment_.time = scheduler_.get_wakeup();
    scheduler_.advance_time();
  }

  ManualEnvironment environment_;
  CallScheduler scheduler_{environment_, [] {}};
  std::shared_ptr<ThreeCalls> calls_ = std::make_shared<ThreeCalls>();
  std::vector<std::string> results_;
};

TEST_F(CallSchedulerTest, RunsPreparedCallsInOneJob) {
  ASSERT_EQ(environment_.jobs.size(), 1);
  environment_.run_job(0);
  environment_.run_job(1);
  EXPECT_THAT(results_, ElementsAre("joint", "alone", "joint"));
}

TEST_F(CallSchedulerTest, BlockedJobCostsOnlyTheCallThatBlocks) {
  advance_to_wakeup();
  ASSERT_EQ(environment_.jobs.size(), 4);
  environment_.run_job(1);
  environment_.run_job(2);
  advance_to_wakeup();
  EXPECT_THAT(results_, ElementsAre("alone", "alone", "ETIMEDOUT"));

  // The blocked call gets no second thread, and does not join the next job.
  environment_.time += 1s;
  start_batch();
  environment_.run_job(4);
  environment_.run_job(5);
  EXPECT_EQ(environment_.jobs.size(), 6);
  EXPECT_THAT(results_, ElementsAre("joint", "alone", get_error_name(kNotStartedCode)));

  environment_.run_job(0);
  EXPECT_EQ(calls_->completion_count, 4);
}

class BlockedCallTest : public CallSchedulerTest {
 protected:
  void SetUp() override {
    start_batch();
    wait_for_results();
  }

  Duration wait_for_results() {
    const TimePoint start_time = environment_.time;
    while (results_.empty()) advance_to_wakeup();
    return environment_.time - start_time;
  }
};

TEST_F(BlockedCallTest, BatchWithALongerTimeoutAwaitsTheCalls) {
  environment_.time += 1min;
  start_batch(5s);
  environment_.time += 4s;
  scheduler_.advance_time();
  for (size_t index = 0; index < environment_.jobs.size(); ++index) environment_.run_job(index);
  EXPECT_THAT(results_, ElementsAre("alone", "alone", "alone"));
}

TEST_F(BlockedCallTest, CallsAreAwaitedOnceForEachTimeout) {
  for (const Duration expected_time : {5s, 0s}) {
    start_batch(5s);
    EXPECT_EQ(wait_for_results(), expected_time);
    EXPECT_THAT(results_, testing::Each(get_error_name(kNotStartedCode)));
  }
  for (size_t index = 0; index < environment_.jobs.size(); ++index) environment_.run_job(index);
  EXPECT_EQ(calls_->completion_count, 3);
}

TEST_F(CallSchedulerTest, DoesNotRepeatCallsThatTheJobHasCompleted) {
  environment_.jobs[0].work();
  advance_to_wakeup();
  ASSERT_EQ(environment_.jobs.size(), 1);
  environment_.jobs[0].on_done();
  environment_.run_job(1);
  EXPECT_THAT(results_, ElementsAre("joint", "alone", "joint"));
  EXPECT_EQ(calls_->completion_count, 3);
}

}  // namespace
}  // namespace tgfs
