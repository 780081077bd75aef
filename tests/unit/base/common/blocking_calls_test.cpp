#include "base/common/blocking_calls.h"

#include <gtest/gtest.h>

#include <atomic>

namespace tgfs {
namespace {

constexpr auto kShortTimeout = std::chrono::milliseconds(20);
constexpr auto kTestTimeout = std::chrono::seconds(20);

class BlockingCallsTest : public testing::Test {
 protected:
  std::function<int()> make_blocked_function() {
    return [released = released_, started_count = started_count_] {
      ++*started_count;
      return released.get();
    };
  }

  std::promise<int> release_;
  std::shared_future<int> released_ = release_.get_future().share();
  std::shared_ptr<std::atomic<int>> started_count_ = std::make_shared<std::atomic<int>>();
};

TEST_F(BlockingCallsTest, BlockedCallsDoNotHoldUpOtherKeys) {
  BlockingCalls<int, int> calls;
  for (int key = 0; key < 100; ++key) calls.start_call(key, make_blocked_function());
  EXPECT_EQ(calls.run_call(100, kTestTimeout, [] { return 7; }), 7);
  release_.set_value(0);
}

TEST_F(BlockingCallsTest, RunsOneCallForEachKey) {
  BlockingCalls<int, int> calls;
  EXPECT_EQ(calls.run_call(1, kShortTimeout, make_blocked_function()), std::nullopt);
  const auto joined = calls.start_call(1, [] { return 8; });
  release_.set_value(7);
  EXPECT_EQ(joined.wait_for_result(kTestTimeout), 7);
  EXPECT_EQ(calls.run_call(1, kTestTimeout, [] { return 9; }), 9);
}

TEST_F(BlockingCallsTest, BoundsBlockedThreads) {
  ThreadPool threads({.max_thread_count = 3});
  BlockingCalls<int, int> calls(threads);
  for (int key = 0; key < 10; ++key) calls.start_call(key, make_blocked_function());
  const auto queued = calls.start_call(10, [] { return 7; });
  EXPECT_EQ(queued.wait_for_result(kShortTimeout), std::nullopt);
  EXPECT_LE(*started_count_, 3);
  release_.set_value(0);
  EXPECT_EQ(queued.wait_for_result(kTestTimeout), 7);
}

}  // namespace
}  // namespace tgfs
