#include "provider/process/evidence/thread_tracker.h"

#include <gtest/gtest.h>

#include <bit>
#include <csignal>

namespace tgfs::process {
namespace {

using evidence::Activity;
using evidence::HiddenWaker;
using evidence::WaitKind;

constexpr uint64_t kFirstCallSite = 0x1000;
constexpr uint64_t kSecondCallSite = 0x2000;
const ThreadContext kContext{.is_main = true, .is_alone = true};

ThreadSample make_call_sample(const std::string& call, uint64_t call_site, uint64_t variable = 0) {
  ThreadSample sample{.lines = {"main", call}, .frame_indexes = {0, 1}, .is_complete = true};
  sample.frames = {{.instruction = call_site, .is_interpreted = true, .variables = {{1, variable}}},
                   {.origin = CodeOrigin::kInstalled}};
  sample.registers.resize(unwind::kRegisterCount);
  return sample;
}

ThreadSample make_blocked_sample(const std::string& system_call, WaitKind kind, uint64_t variable = 0) {
  ThreadSample sample = make_call_sample(system_call, kFirstCallSite, variable);
  sample.frames.back().origin = CodeOrigin::kSystem;
  sample.wait = {{.kind = kind, .system_call = system_call}};
  if (kind == WaitKind::kSleep) sample.wait.timeout_ms = 100;
  return sample;
}

ThreadSample make_computing_sample(uint64_t value) {
  ThreadSample sample{.lines = {"main"}, .frame_indexes = {0}, .is_complete = true};
  sample.frames = {{.instruction = kSecondCallSite}};
  sample.registers.resize(unwind::kRegisterCount);
  sample.registers[1] = value;
  return sample;
}

ThreadSample make_interpreting_sample(bool is_dispatching) {
  ThreadSample sample = make_computing_sample(0);
  sample.frames[0].is_interpreted = true;
  sample.is_dispatching = is_dispatching;
  return sample;
}

uint64_t get_result_bits(uint32_t step) { return std::bit_cast<uint64_t>(1e6 / (step + 1.7)); }

// `make_sample` gets the round, and the index of the sample among all. The thread wakes in each round.
evidence::Thread track_thread(uint32_t samples_per_round,
                              const std::function<ThreadSample(uint32_t, uint32_t)>& make_sample,
                              ThreadCounters counters = {}) {
  ThreadTracker tracker;
  for (uint32_t round = 0, index = 0; round < 10; ++round, ++counters.wake_count) {
    std::vector<ThreadSample> samples;
    while (samples.size() < samples_per_round) {
      samples.push_back(make_sample(round, index++));
      samples.back().time = TimePoint() + round * std::chrono::milliseconds(300);
    }
    tracker.add_round(round, samples, counters);
  }
  return tracker.describe_thread(kContext);
}

TEST(ThreadTrackerTest, ActivityOfEachKindOfLoop) {
  using MakeSample = std::function<ThreadSample(uint32_t, uint32_t)>;
  const std::initializer_list<std::tuple<const char*, uint32_t, MakeSample, Activity>> rows = {
      {"one call", 4, [](auto, auto) { return make_call_sample("PMPI_Recv", kFirstCallSite); },
       Activity::kIdle},
      {"calls with a counter", 4,
       [](auto round, auto) { return make_call_sample("PMPI_Recv", kFirstCallSite, round); },
       Activity::kAdvances},
      {"two calls", 4,
       [](auto round, auto) { return make_call_sample("PMPI_Recv", kFirstCallSite + round % 2); },
       Activity::kAdvances},
      {"two polls", 4,
       [](auto round, auto) { return make_call_sample("PMPI_Test", kFirstCallSite + round % 2); },
       Activity::kRepeats},
      {"lock and unlock of a window", 4,
       [](auto, auto index) {
         return make_call_sample(index % 2 == 0 ? "PMPI_Win_lock" : "PMPI_Win_unlock",
                                 kFirstCallSite + index % 2);
       },
       Activity::kRepeats},
      {"requests to a store between sleeps", 1,
       [](auto round, auto) {
         return round == 0 ? make_call_sample("c10d::TCPStore::add", kSecondCallSite)
                           : make_blocked_sample("nanosleep", WaitKind::kSleep);
       },
       Activity::kRepeats},
      {"empty loop of an interpreter", 32, [](auto, auto) { return make_interpreting_sample(true); },
       Activity::kRepeats},
      {"built-in function", 32, [](auto, auto) { return make_interpreting_sample(false); },
       Activity::kAdvances},
      {"polls with an index", 4,
       [](auto, auto index) { return make_call_sample("PMPI_Test", kFirstCallSite, 100 + index * 7 % 24); },
       Activity::kRepeats},
      {"counted polls", 4,
       [](auto, auto index) { return make_call_sample("PMPI_Test", kFirstCallSite, index); },
       Activity::kChanges},
      {"polls with results", 4,
       [](auto, auto index) { return make_call_sample("PMPI_Test", kFirstCallSite, get_result_bits(index)); },
       Activity::kAdvances},
      {"first round between polls", 4,
       [](auto round, auto) {
         return round == 0 ? make_computing_sample(0) : make_call_sample("PMPI_Test", kFirstCallSite);
       },
       Activity::kRepeats},
      {"counted sleeps", 1,
       [](auto round, auto) { return make_blocked_sample("nanosleep", WaitKind::kSleep, round); },
       Activity::kChanges},
      {"sleeps with results", 1,
       [](auto round, auto) {
         return make_blocked_sample("nanosleep", WaitKind::kSleep, get_result_bits(round));
       },
       Activity::kAdvances},
      {"counted events", 1,
       [](auto round, auto) { return make_blocked_sample("read", WaitKind::kPipe, round); },
       Activity::kAdvances},
      {"cycle", 32, [](auto, auto index) { return make_computing_sample(get_result_bits(index % 5)); },
       Activity::kRepeats},
      {"generator", 32,
       [](auto, auto index) {
         ThreadSample sample = make_computing_sample(get_result_bits(index % 2 * index));
         sample.frames[0].instruction += index % 2;
         return sample;
       },
       Activity::kAdvances},
      {"counting spin", 32, [](auto, auto index) { return make_computing_sample(index); },
       Activity::kChanges},
      {"computation", 32, [](auto, auto index) { return make_computing_sample(get_result_bits(index)); },
       Activity::kAdvances}};
  for (const auto& [name, sample_count, make_sample, activity] : rows)
    EXPECT_EQ(track_thread(sample_count, make_sample).activity, activity) << name;
}

TEST(ThreadTrackerTest, ManySamplesOfOneRoundDoNotMakeAThreadBusy) {
  ThreadTracker tracker;
  tracker.add_round(0, std::vector(32, make_computing_sample(0)), {});
  for (const uint32_t round : {1, 2})
    tracker.add_round(round, std::vector{make_blocked_sample("read", WaitKind::kPipe)}, {});
  EXPECT_EQ(tracker.describe_thread(kContext).activity, Activity::kRepeats);
}

TEST(ThreadTrackerTest, CpuTimeAfterAStopIsProgress) {
  ThreadTracker tracker;
  tracker.add_round(0, std::vector{make_blocked_sample("", WaitKind::kStopped)}, {});
  tracker.add_round(1, std::vector{make_computing_sample(0)}, {.schedule = {std::chrono::milliseconds(20)}});
  EXPECT_EQ(tracker.describe_thread(kContext).activity, Activity::kAdvances);
}

TEST(ThreadTrackerTest, EndOfAComputationIsProgress) {
  ThreadTracker tracker;
  tracker.add_round(0, std::vector{make_computing_sample(0)}, {});
  tracker.add_round(1, std::vector{make_blocked_sample("pause", WaitKind::kSignal)},
                    {.schedule = {std::chrono::seconds(1)}});
  EXPECT_EQ(tracker.describe_thread(kContext).activity, Activity::kAdvances);
}

TEST(ThreadTrackerTest, CallNeedsAFrameOfTheSharedLibrary) {
  for (const bool is_wrapper : {false, true}) {
    ThreadSample sample = make_call_sample("MPI_Send", kFirstCallSite);
    sample.has_shared_mpi_library = true;
    sample.frames.back().is_mpi_library = !is_wrapper;
    const evidence::Thread thread = track_thread(4, [&](auto, auto) { return sample; });
    EXPECT_EQ(thread.activity == Activity::kIdle, !is_wrapper);
    EXPECT_EQ(thread.program_frame_count, is_wrapper ? 2 : 0);
  }
}

TEST(ThreadTrackerTest, OnlyTheSignalOfAnEventEndsACall) {
  for (const int number : {SIGALRM, SIGPROF, SIGIO, SIGUSR1}) {
    const auto make_sample = [](auto, auto) { return make_call_sample("PMPI_Wait", kFirstCallSite); };
    EXPECT_EQ(track_thread(4, make_sample, {.caught_signals = get_signal_bit(number)}).hidden_waker,
              number == SIGUSR1 ? HiddenWaker::kNone : HiddenWaker::kSignalHandler);
  }
}

TEST(ThreadTrackerTest, WakesOfAThrottledWriterAreNoTransfer) {
  for (const bool is_throttled : {false, true}) {
    const auto make_sample = [](auto, auto) { return make_blocked_sample("write", WaitKind::kFile); };
    EXPECT_EQ(track_thread(1, make_sample, {.is_throttled = is_throttled}).moved_data,
              is_throttled ? evidence::Volume::kNone : evidence::Volume::kBulk);
  }
}

TEST(ThreadTrackerTest, ConditionHasHiddenWakersUnlessItIsPrivateAndNoSignalIsHandled) {
  const auto find_waker = [](bool is_private, int signal_number, bool may_survive_interrupt) {
    ThreadSample sample = make_blocked_sample("futex", WaitKind::kCondition);
    sample.may_survive_interrupt = may_survive_interrupt;
    sample.wait.is_private_futex = is_private;
    return track_thread(1, [&](auto, auto) { return sample; },
                        {.caught_signals = get_signal_bit(signal_number)})
        .hidden_waker;
  };
  EXPECT_EQ(find_waker(true, SIGSEGV, true), HiddenWaker::kNone);
  EXPECT_EQ(find_waker(true, SIGUSR1, false), HiddenWaker::kSignalHandler);
  EXPECT_EQ(find_waker(true, SIGINT, true), HiddenWaker::kSignalHandler);
  EXPECT_EQ(find_waker(true, SIGINT, false), HiddenWaker::kNone);
  EXPECT_EQ(find_waker(false, SIGINT, false), HiddenWaker::kSharedMemory);
}

}  // namespace
}  // namespace tgfs::process
