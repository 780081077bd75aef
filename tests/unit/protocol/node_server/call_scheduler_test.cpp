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

class ThreeCalls : public CallBatch {
 public:
  size_t get_count() const override { return 3; }
  uint64_t get_ordering_key(size_t index) const override { return index; }

  Result<Bytes> run_call(size_t /*index*/, Blocking blocking) override {
    return blocking == Blocking::kForbidden ? make_would_block_error() : complete_call("alone");
  }

  // Each call takes two steps.
  CallSteps take_steps() override {
    if (!on_step) return {};
    return {[this, is_started = false]() mutable -> StepResult {
      on_step();
      if (!std::exchange(is_started, true)) return TimePoint();
      return complete_call("steps");
    }};
  }

  std::function<void()> on_step;  // Without it, the calls have no steps.
  int completion_count = 0;

 private:
  Result<Bytes> complete_call(std::string content) {
    ++completion_count;
    return make_bytes(std::move(content));
  }
};

class CallSchedulerTest : public testing::Test {
 protected:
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

TEST_F(CallSchedulerTest, OneThreadStartsAllCallsBeforeItCompletesOne) {
  std::vector<int> completion_counts;
  calls_->on_step = [&] { completion_counts.push_back(calls_->completion_count); };
  start_batch();
  environment_.run_job(0);
  EXPECT_THAT(completion_counts, ElementsAre(0, 0, 0, 0, 1, 2));
  EXPECT_THAT(results_, ElementsAre("steps", "steps", "steps"));
  EXPECT_EQ(environment_.jobs.size(), 1);
  EXPECT_EQ(scheduler_.get_wakeup(), kNever);
}

TEST_F(CallSchedulerTest, BlockedStepCostsOnlyItsOwnCall) {
  int step_count = 0;
  calls_->on_step = [&] {
    // The second step of the second call blocks for as long as this function runs.
    if (++step_count != 5) return;
    advance_to_wakeup();
    EXPECT_LE(environment_.time, TimePoint(5ms));
    environment_.run_job(1);
    while (results_.empty()) advance_to_wakeup();
    EXPECT_THAT(results_, ElementsAre("steps", "ETIMEDOUT", "steps"));

    // The blocked call gets no second thread, and does not join the next pass.
    environment_.time += 1s;
    start_batch();
    environment_.run_job(2);
  };
  start_batch();
  environment_.run_job(0);
  EXPECT_THAT(results_, ElementsAre("steps", get_error_name(kNotStartedCode), "steps"));
  EXPECT_EQ(environment_.jobs.size(), 3);
  EXPECT_EQ(calls_->completion_count, 5);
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

}  // namespace
}  // namespace tgfs
