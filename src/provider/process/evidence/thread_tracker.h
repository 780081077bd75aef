// Derives the facts about a thread from its samples. Does no I/O.
#pragma once

#include <set>
#include <span>

#include "base/evidence/calls.h"
#include "base/sets/range_set.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/evidence/computation_detector.h"
#include "provider/process/evidence/counter_detector.h"
#include "provider/process/evidence/descriptor_waits.h"
#include "provider/process/evidence/loop_probe.h"
#include "provider/process/evidence/poll_cycle.h"
#include "provider/process/evidence/state_history.h"

namespace tgfs::process {

enum class CodeOrigin : uint8_t {
  kProgram,        // Also generated code.
  kInstalled,      // A library or package that the user did not write.
  kSystem,         // The C library, or the runtime or standard library of a language.
  kThreadRuntime,  // OpenMP or TBB, whose threads spin while they wait.
};

struct FrameSample {
  unwind::Frame frame;
  CodeOrigin origin = CodeOrigin::kProgram;
  uint64_t instruction = 0;
  bool is_interpreted = false;
  bool is_event_loop = false;         // It runs coroutines, whose variables are on no stack while they wait.
  std::vector<StateWord> variables;   // Of an interpreted frame.
  std::vector<StateWord> references;  // The identities of the shared objects among its variables.
  std::string package;                // The top-level name of its installed Python package.
  bool names_clock = false;           // The code of that package's function has the name of a clock.
  bool is_awaited_at_exit = false;    // It is the start of a Python thread that is no daemon.
};

struct ThreadSample {
  pid_t thread_id = 0;
  uint32_t thread_index = 0;
  TimePoint time;
  std::vector<FrameSample> frames;  // Outermost first.
  // The names of the frames and of their inlined calls, and the index in `frames` of each.
  std::vector<std::string> lines;
  std::vector<size_t> frame_indexes;
  bool is_complete = false;
  MeasuredWait wait;
  uint64_t stack_address = 0;
  std::vector<uint64_t> stack_words;
  std::vector<uint64_t> registers;      // All of them, if the thread was running.
  std::vector<StateWord> memory_words;  // As MemoryVerifier::read_volatile_words.
  uint64_t returned_frame_digest = 0;   // Of the memory below the stack pointer. Only with a MemoryVerifier.
};

// The cumulative counters of a thread.
struct ThreadCounters {
  SchedulerCounters schedule;
  int64_t wake_count = 0;  // Its voluntary context switches, without those that tgfs caused.
  uint64_t read_byte_count = 0;
  uint64_t written_byte_count = 0;
  uint64_t storage_byte_count = 0;    // In whole pages, also of mapped files and asynchronous I/O.
  uint64_t transfer_call_count = 0;   // The returns of reads and writes, also of interrupted ones.
  bool may_have_timer = false;        // A timer whose expiry is not visible may signal it.
  bool catches_user_signal = false;   // SIGUSR1, SIGUSR2, SIGTERM or a real-time signal.
  bool is_throttled = false;          // It sleeps at the limit of dirty pages, and wakes periodically.
  bool may_have_cpu_timer = false;    // It catches SIGVTALRM or SIGPROF.
  bool can_reach_clock_read = false;  // That no breakpoint counts.
  LoopCounts loop;
};

// Returns kBulk for more bytes in `duration` than the messages of a retry loop or a heartbeat have.
evidence::Volume classify_volume(uint64_t byte_count, Duration duration);

class ThreadTracker {
 public:
  // `samples` is not empty. `memory_epoch` is that of the MemoryVerifier when they were taken.
  void add_round(uint32_t round, std::span<const ThreadSample> samples, const ThreadCounters& counters,
                 std::optional<uint32_t> memory_epoch);
  // For a round without samples, if the thread has not run since its first round.
  void add_idle_round() {
    ++round_count_;
    last_time_ = Clock::now();
  }
  // Records that only volatile memory has changed from the start of `memory_epoch` to that of `round`.
  void verify_memory(std::optional<uint32_t> memory_epoch, uint32_t round);

  // With `is_alone`, no other thread of the program has run, and can have changed this thread's variables.
  evidence::Thread describe_thread(bool is_alone) const;
  // Whether its frames repeat, or only count polls, so that the rest of the memory decides what it does.
  bool needs_memory_verification() const;
  // Returns nothing if samples suffice.
  std::optional<ProbeRequest> make_probe_request() const;
  bool has_run() const { return running_count_ > 0 || counters_.wake_count > first_counters_.wake_count; }
  bool has_polled() const { return !poll_frame_.empty(); }
  bool is_spinning_in_call() const { return is_in_call() && running_count_ > 0; }
  // Whether it polls and reads a clock, which both the program and the library may do.
  bool has_unattributed_clock_reads() const {
    return has_polled() && counters_.loop.clock_read_count > 0 && !may_have_deadline();
  }
  bool is_spinning_in_loop() const {
    return !is_in_call() && !has_polled() && !mostly_sleeps() && needs_memory_verification();
  }
  // Whether it may poll in an inner loop, so that only a few of many samples have the same index.
  bool is_cycling() const;
  bool is_library_thread() const { return shown_thread_.is_library_thread; }
  // Whether it has not run since its first round, and the object of its wait cannot grow while it sleeps.
  bool is_unchanged(const SchedulerCounters& schedule) const {
    return !has_run() && schedule.run_count > 0 && schedule == first_counters_.schedule &&
           !last_wait_.socket_option &&
           (is_library_thread() || (last_wait_.byte_count == 0 && last_wait_.queued_byte_count == 0 &&
                                    last_wait_.kind != evidence::WaitKind::kFile));
  }
  // Returns the sampled stack if its frames have changed although the thread has not run. They then hold the
  // state of another thread.
  RangeSet get_shared_stack_addresses() const;
  size_t count_bytes() const {
    return frame_history_.count_bytes() + full_history_.count_bytes() + poll_cycle_.count_bytes() +
           computation_.count_bytes() + package_counters_.count_bytes();
  }

 private:
  // Appends the sample's position to `computing_positions` unless it is in a wait or poll.
  void add_sample(uint32_t round, const ThreadSample& sample, std::vector<uint64_t>& computing_positions);
  void record_transfer(const ThreadSample& sample, const ThreadCounters& counters);
  evidence::Activity classify_activity(bool is_alone) const;
  bool is_busy() const { return 2 * computing_count_ > sample_count_; }
  bool is_in_call() const { return blocking_call_count_ == sample_count_; }
  bool is_polling() const { return has_polled() && blocking_call_count_ == 0 && !is_busy(); }
  bool has_inner_loop() const {
    return is_polling() && !mostly_sleeps() && frame_history_.has_other_change();
  }
  bool mostly_sleeps() const { return 2 * running_count_ < sample_count_; }
  bool may_have_deadline() const;
  // Returns kUnknown if the last samples may only be at other indexes of an inner loop than the first one.
  Change get_recent_change(const StateHistory& history) const;
  // Returns kNone for clocks that a library or the thread has read, and kCounter for times that it computes.
  Change get_change(const StateHistory& history) const;

  uint32_t round_count_ = 0;
  uint32_t transfer_round_count_ = 0;  // In which data moved within one call.
  bool has_unexplained_wake_ = false;  // Within one call, by data or by a timer.
  uint64_t flushed_byte_count_ = 0;  // By any process of the node, while this thread waited for a writeback.
  TimePoint first_time_;
  TimePoint last_time_;
  TimePoint timer_expiry_ = kNever;  // Of the first wait that was seen.
  ThreadCounters first_counters_;
  ThreadCounters counters_;
  MeasuredWait last_wait_;
  evidence::Thread shown_thread_;
  std::string poll_frame_;  // The call with which it was last seen to poll.
  std::set<std::string> locations_;
  StateHistory frame_history_;
  Range stack_range_{};  // Of the last sample.
  PollCycle poll_cycle_;
  ComputationDetector computation_;
  CounterDetector package_counters_;

  // The same with all other state of the process, in one epoch of its memory.
  StateHistory full_history_;
  std::optional<uint32_t> memory_epoch_;
  ThreadCounters epoch_counters_;                  // At its start.
  std::map<uint32_t, Change> unverified_changes_;  // By round.
  Change verified_change_ = Change::kUnknown;

  // Counts of samples.
  uint64_t sample_count_ = 0;
  uint64_t running_count_ = 0;
  uint64_t stopped_count_ = 0;
  uint64_t computing_count_ = 0;  // Running outside any wait.
  uint64_t blocking_call_count_ = 0;
  uint64_t copying_count_ = 0;  // In a call that moves data at that instant.

  // The next instruction after its last call into a communication library, wait and sample. 0 if there was
  // none.
  uint64_t return_address_ = 0;
  uint64_t wake_address_ = 0;
  uint64_t sample_address_ = 0;

  std::optional<uint64_t> first_position_;
  bool has_other_position_ = false;
  bool is_interpreting_ = false;           // In its last sample.
  bool has_used_cpu_ = false;              // In one round, more than its stops cost.
  bool has_computed_before_poll_ = false;  // In all rounds before its first poll.
  bool has_read_clock_ = false;
  bool has_unknown_call_timeout_ = false;
  bool has_package_deadline_ = false;  // The package that renews its wait may read a clock in between.
  bool has_guessed_wait_ = false;
  bool has_counter_ = false;  // Beside the index of its inner loop.
  bool has_unknown_registers_ = false;
  bool needs_probed_registers_ = false;  // It sleeps, and no stop has revealed its registers.
  bool is_in_library_wait_ = true;  // In every sample, a package waits with a timeout for a parent or child.
};

}  // namespace tgfs::process
