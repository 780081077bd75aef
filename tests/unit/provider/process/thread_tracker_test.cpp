#include "provider/process/evidence/thread_tracker.h"

#include <gtest/gtest.h>

#include <bit>

namespace tgfs::process {
namespace {

using evidence::MemoryChange;

constexpr uint64_t kFirstCallSite = 0x1000;
constexpr uint64_t kSecondCallSite = 0x2000;

ThreadSample make_poll_sample(uint64_t call_site, double global_value) {
  ThreadSample sample{.lines = {"main", "PMPI_Test"}, .frame_indexes = {0, 1}, .is_complete = true};
  sample.frames = {{.instruction = call_site, .is_interpreted = true}, {.origin = CodeOrigin::kInstalled}};
  sample.registers.resize(unwind::kRegisterCount);
  sample.memory_words = {{0x8000, true, std::bit_cast<uint64_t>(global_value)}};
  return sample;
}

TEST(ThreadTrackerTest, SamplesAtAnotherPollAreNoMemoryChange) {
  ThreadTracker tracker;
  ThreadCounters counters{.loop = {.is_counting = true, .iteration_count = 100}};
  uint32_t round = 0;
  tracker.add_round(round,
                    std::vector{make_poll_sample(kFirstCallSite, 0), make_poll_sample(kSecondCallSite, 0)},
                    counters, std::nullopt);
  const auto add_round = [&](uint64_t call_site, double global_value) {
    counters.schedule.cpu_time += std::chrono::seconds(1);
    tracker.verify_memory(1, ++round);
    tracker.add_round(round, std::vector{make_poll_sample(call_site, global_value)}, counters, 1);
    return tracker.describe_thread(true).memory_change;
  };

  add_round(kFirstCallSite, 0);
  while (round < 8) EXPECT_EQ(add_round(kSecondCallSite, 0), MemoryChange::kPending);
  add_round(kFirstCallSite, 0);
  EXPECT_EQ(add_round(kSecondCallSite, 0), MemoryChange::kNone);
  EXPECT_EQ(add_round(kSecondCallSite, 0.1), MemoryChange::kOther);
}

TEST(ThreadTrackerTest, FirstRoundBetweenPollsIsNoProgress) {
  const auto get_activity = [](const std::string& first_function) {
    ThreadSample sample{.lines = {first_function}, .frame_indexes = {0}, .is_complete = true};
    sample.frames = {{.instruction = kSecondCallSite}};
    sample.registers.resize(unwind::kRegisterCount);
    ThreadTracker tracker;
    tracker.add_round(0, std::vector{sample}, {}, std::nullopt);
    for (uint32_t round = 1; round < 10; ++round)
      tracker.add_round(round, std::vector{make_poll_sample(kFirstCallSite, 0)}, {}, std::nullopt);
    return tracker.describe_thread(true).activity;
  };
  EXPECT_EQ(get_activity("main"), evidence::Activity::kRepeats);
  EXPECT_EQ(get_activity("compute_step"), evidence::Activity::kAdvances);
}

TEST(ThreadTrackerTest, ComputationBeforeTheFirstPollIsProgress) {
  const auto describe_thread = [](uint64_t computing_count, bool is_counting = true) {
    std::vector<ThreadSample> samples;
    for (uint64_t value = 0; value < computing_count; ++value) {
      samples.push_back({.lines = {"main"}, .frame_indexes = {0}, .is_complete = true});
      samples.back().frames = {{.instruction = kSecondCallSite}};
      samples.back().registers.resize(unwind::kRegisterCount, value);
    }
    ThreadTracker tracker;
    tracker.add_round(0, samples, {}, std::nullopt);
    for (uint32_t round = 1; round < 10; ++round)
      tracker.add_round(round, std::vector{make_poll_sample(kFirstCallSite, 0)},
                        {.loop = {.is_counting = is_counting, .iteration_count = is_counting ? 100U : 0U}},
                        std::nullopt);
    return tracker.describe_thread(true);
  };
  EXPECT_EQ(describe_thread(8, /*is_counting=*/false).activity, evidence::Activity::kAdvances);
  EXPECT_EQ(describe_thread(8).activity, evidence::Activity::kAdvances);
  EXPECT_EQ(describe_thread(32).memory_change, MemoryChange::kOther);
}

TEST(ThreadTrackerTest, RecurrenceMustSpanAComputation) {
  const auto describe_thread = [](double result, uint32_t memory_epoch) {
    ThreadTracker tracker;
    ThreadCounters counters{.loop = {.is_counting = true, .iteration_count = 100}};
    for (uint32_t round = 0; round < 8; ++round) {
      std::vector samples(round == 4 ? 32 : 4, make_poll_sample(kFirstCallSite, 0));
      for (uint64_t value = 0; ThreadSample & sample : samples) {
        sample.frames.front().variables = {{1, false, std::bit_cast<uint64_t>(round < 4 ? 0.3 : result)}};
        if (round != 4) continue;
        sample = {.lines = {"main"}, .frame_indexes = {0}, .is_complete = true};
        sample.frames = {{.instruction = kSecondCallSite}};
        sample.registers.resize(unwind::kRegisterCount, value++);
      }
      counters.schedule.cpu_time += std::chrono::seconds(1);
      const auto epoch = round < memory_epoch ? std::nullopt : std::optional(memory_epoch);
      tracker.verify_memory(epoch, round);
      tracker.add_round(round, samples, counters, epoch);
    }
    return tracker.describe_thread(true);
  };
  EXPECT_EQ(describe_thread(0.3, 2).memory_change, MemoryChange::kNone);
  EXPECT_NE(describe_thread(0.7, 2).activity, evidence::Activity::kRepeats);
  EXPECT_EQ(describe_thread(0.3, 5).memory_change, MemoryChange::kOther);
}

TEST(ThreadTrackerTest, SampleAtTheBreakpointHidesNoReturn) {
  ThreadSample in_call = make_poll_sample(kFirstCallSite, 0);
  in_call.lines.back() = "MPI_Barrier";
  in_call.frames.front().is_interpreted = false;
  ThreadSample at_breakpoint = in_call;
  at_breakpoint.lines.pop_back();
  at_breakpoint.frames.pop_back();
  at_breakpoint.frame_indexes.pop_back();
  at_breakpoint.registers[unwind::kProgramCounter] = kFirstCallSite;

  ThreadTracker tracker;
  tracker.add_round(0, std::vector{in_call}, {}, std::nullopt);
  ThreadCounters counters{.loop = {.is_counting = true, .iteration_count = 100}};
  counters.schedule.cpu_time = std::chrono::seconds(1);
  tracker.add_round(1, std::vector{at_breakpoint, in_call}, counters, std::nullopt);
  EXPECT_EQ(tracker.describe_thread(true).activity, evidence::Activity::kAdvances);
}

TEST(ThreadTrackerTest, SleepingLoopWithoutBreakpointsHasNoPendingProof) {
  ThreadSample sample = make_poll_sample(kFirstCallSite, 0);
  sample.lines.back() = sample.wait.system_call = "clock_nanosleep";
  sample.frames.back().origin = CodeOrigin::kSystem;
  sample.wait.kind = evidence::WaitKind::kSleep;
  for (const bool is_refused : {false, true}) {
    ThreadTracker tracker;
    for (uint32_t round = 0; round < 3; ++round) {
      tracker.add_round(round, std::vector{sample}, {.wake_count = round, .loop = {.is_refused = is_refused}},
                        std::nullopt);
    }
    const evidence::Thread thread = tracker.describe_thread(true);
    EXPECT_EQ(thread.may_have_deadline, is_refused);
    EXPECT_EQ(thread.memory_change, is_refused ? MemoryChange::kUnknown : MemoryChange::kPending);
  }
}

TEST(StateHistoryTest, CounterThatPassesTheUptimeIsNoClock) {
  const auto get_change = [](uint64_t step) {
    const TimePoint now = Clock::now();
    const auto uptime = static_cast<uint64_t>(now.time_since_epoch() / std::chrono::seconds(1));
    StateHistory history;
    history.add_sample(0, {.words = {{1, false, uptime - step}}, .time = now - std::chrono::seconds(5)});
    history.add_sample(1, {.words = {{1, false, uptime}}, .time = now});
    return history.get_change(false);
  };
  EXPECT_EQ(get_change(5), Change::kClocks);
  EXPECT_EQ(get_change(250), Change::kCounter);
}

TEST(StateHistoryTest, CachedTimeThatIsSetOrClearedIsAClock) {
  for (const bool is_cleared : {false, true}) {
    const TimePoint now = Clock::now();
    const auto uptime = static_cast<uint64_t>(now.time_since_epoch() / std::chrono::seconds(1));
    const StateSample cached{.words = {{1, true, uptime}, {2, true, 654321}}, .time = now};
    const StateSample empty{.words = {{1, true, 0}, {2, true, 0}}, .time = now};
    StateHistory history;
    history.add_sample(0, is_cleared ? cached : empty);
    history.add_sample(1, is_cleared ? empty : cached);
    EXPECT_EQ(history.get_change(false), Change::kClocks) << is_cleared;
  }
}

TEST(ThreadTrackerTest, WakesOfAThrottledWriterAreNoTransfer) {
  ThreadSample sample = make_poll_sample(kFirstCallSite, 0);
  sample.lines.back() = sample.wait.system_call = "write";
  sample.frames.back().origin = CodeOrigin::kSystem;
  sample.wait.kind = evidence::WaitKind::kFile;
  for (const bool is_throttled : {false, true}) {
    ThreadTracker tracker;
    for (uint32_t round = 0; round < 4; ++round)
      tracker.add_round(round, std::vector{sample}, {.wake_count = round, .is_throttled = is_throttled},
                        std::nullopt);
    EXPECT_EQ(tracker.describe_thread(true).moved_data,
              is_throttled ? evidence::Volume::kUnknown : evidence::Volume::kBulk);
  }
}

TEST(ThreadTrackerTest, WritebackDuringAFlushExcludesAProof) {
  ThreadSample sample = make_poll_sample(kFirstCallSite, 0);
  sample.lines.back() = sample.wait.system_call = "close";
  sample.frames.back().origin = CodeOrigin::kSystem;
  sample.wait.kind = evidence::WaitKind::kFile;
  for (const uint64_t bytes_per_round : {0, 1 << 20}) {
    ThreadTracker tracker;
    for (uint32_t round = 0; round < 4; ++round) {
      sample.wait.flushed_byte_count = (1 << 30) + round * bytes_per_round;
      tracker.add_round(round, std::vector{sample}, {}, std::nullopt);
    }
    EXPECT_EQ(tracker.describe_thread(true).moved_data,
              bytes_per_round > 0 ? evidence::Volume::kUnknown : evidence::Volume::kNone);
  }
}

}  // namespace
}  // namespace tgfs::process
