#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <filesystem>
#include <latch>
#include <thread>

#include "base/common/event_log.h"
#include "base/common/file_descriptor.h"
#include "loop_test_support.h"
#include "runtime/transport/worker_pool.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;

auto count_threads() { return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}); }

// ThreadSanitizer starts a thread of its own with the program's first one.
auto count_initial_threads() {
  pid_t thread_id = 0;
  std::thread([&] { thread_id = gettid(); }).join();
  while (std::filesystem::exists(fmt::format("/proc/self/task/{}", thread_id))) std::this_thread::yield();
  return count_threads();
}

TEST(EventLoop, CallbackCanDestroyItsWatchAndKeepItsCaptures) {
  const auto loop = create_event_loop();
  const FileDescriptor event(eventfd(1, 0));
  std::string output;
  std::unique_ptr<DescriptorWatch> watch;
  watch = loop->watch_descriptor(event.get(), [&, text = std::string(100, 'x')](bool, bool) {
    watch.reset();
    output += text;
  });
  ASSERT_TRUE(run_until(*loop, [&] { return !watch; }));
  run_for(*loop, 5ms);
  EXPECT_EQ(output, std::string(100, 'x'));
}

TEST(EventLoop, LogsALongStep) {
  struct TextLog final : EventLog {
    void append_event(std::string_view message) override { text += message; }
    std::string get_text() override { return text; }
    std::string text;
  } log;
  const auto loop = create_event_loop();
  const auto timer = loop->create_timer([&] {
    std::this_thread::sleep_for(60ms);
    loop->stop();
  });
  timer->set_expiry(Clock::now());
  event_log = &log;
  loop->run();
  event_log = nullptr;
  EXPECT_TRUE(log.text.starts_with("a step of the event loop took ")) << log.text;
  EXPECT_TRUE(log.text.ends_with(" ms, for a timer")) << log.text;
}

TEST(EventLoop, WatchRetriesAFailedRegistration) {
  const auto loop = create_event_loop();
  const FileDescriptor descriptor(open("/dev/null", O_RDONLY));  // epoll_ctl refuses it.
  bool is_ready = false;
  const auto watch = loop->watch_descriptor(descriptor.get(), [&](bool, bool) { is_ready = true; });
  const FileDescriptor event(eventfd(1, 0));
  ASSERT_EQ(dup2(event.get(), descriptor.get()), descriptor.get());
  EXPECT_TRUE(run_until(*loop, [&] { return is_ready; }));
}

TEST(EventLoop, TimerUsesOnlyItsLastExpiry) {
  const auto loop = create_event_loop();
  std::vector<TimePoint> call_times;
  const auto record_call = [&] { call_times.push_back(Clock::now()); };
  const auto timer = loop->create_timer(record_call);
  const auto canceled_timer = loop->create_timer(record_call);
  const TimePoint start = Clock::now();
  timer->set_expiry(start);
  timer->set_expiry(start + 20ms);
  canceled_timer->set_expiry(start);
  canceled_timer->set_expiry(kNever);
  ASSERT_TRUE(run_until(*loop, [&] { return !call_times.empty(); }));
  ASSERT_EQ(call_times.size(), 1);
  EXPECT_GE(call_times[0], start + 20ms);
}

TEST(WorkerPool, StalledJobsDoNotBlockOthersAndIdleThreadsEnd) {
  constexpr int kStalledJobCount = 100;
  const auto initial_thread_count = count_initial_threads();
  const auto loop = create_event_loop();
  WorkerPool pool(*loop, {.idle_timeout = 10ms});
  std::latch release(1);
  int done_count = 0;
  const auto on_done = [&, loop_thread = std::this_thread::get_id()] {
    EXPECT_EQ(std::this_thread::get_id(), loop_thread);
    ++done_count;
  };
  for (int index = 0; index < kStalledJobCount; ++index) pool.submit_job([&] { release.wait(); }, on_done);
  pool.submit_job([] {}, on_done);
  EXPECT_TRUE(run_until(*loop, [&] { return done_count == 1; }));
  release.count_down();
  EXPECT_TRUE(run_until(*loop, [&] { return done_count == kStalledJobCount + 1; }));
  EXPECT_TRUE(run_until(*loop, [&] { return count_threads() <= initial_thread_count; }));
}

TEST(WorkerPool, BurstSharesFewThreads) {
  const auto initial_thread_count = count_initial_threads();
  const auto loop = create_event_loop();
  WorkerPool pool(*loop, {.burst_thread_count = 3, .stall_interval = 1h, .idle_timeout = 1h});
  int done_count = 0;
  for (int index = 0; index < 32; ++index) {
    pool.submit_job([] { std::this_thread::sleep_for(1ms); }, [&] { ++done_count; });
  }
  ASSERT_TRUE(run_until(*loop, [&] { return done_count == 32; }));
  EXPECT_LE(count_threads(), initial_thread_count + 3 + 1);  // One more thread waits for a stall.
}

}  // namespace
}  // namespace tgfs
