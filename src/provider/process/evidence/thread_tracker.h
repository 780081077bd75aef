// Derives the facts about a thread from its samples. Does no I/O.
#pragma once

#include <set>
#include <span>

#include "base/evidence/calls.h"
#include "provider/process/capture/thread_state.h"
#include "provider/process/evidence/descriptor_waits.h"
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
  int64_t bytecode_offset = 0;
  bool is_mpi_library = false;       // Or a library that MPI uses, such as PMIx or UCX.
  std::vector<StateWord> variables;  // Of an interpreted frame.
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
  bool has_shared_mpi_library = false;  // Of the process. No function of its executable is then MPI's own.
  bool is_dispatching = false;  // It is in the interpreter's loop itself, and in no function below that.
  // For the main thread of Python in a wait without a timeout: SIGINT need not end the process.
  bool may_survive_interrupt = false;
  MeasuredWait wait;
  double delay_seconds = 0;  // As in StateSample.
  uint64_t stack_address = 0;
  std::vector<uint64_t> stack_words;
  std::vector<uint64_t> registers;  // All of them, if the thread was running.

  size_t count_bytes() const;
};

// The cumulative counters of a thread.
struct ThreadCounters {
  SchedulerCounters schedule;
  uint64_t wake_count = 0;  // Its voluntary context switches.
  uint64_t read_byte_count = 0;
  uint64_t written_byte_count = 0;
  uint64_t storage_byte_count = 0;   // In whole pages, also of mapped files and asynchronous I/O.
  uint64_t transfer_call_count = 0;  // The returns of reads and writes, also of interrupted ones.
  uint64_t caught_signals = 0;
  bool is_throttled = false;  // It sleeps at the limit of dirty pages, and wakes periodically.
};

// A monitor reads, and a heartbeat sends, more than a retry loop. Where they may be the cause, this many
// bytes count as one.
inline constexpr uint64_t kBackgroundByteWeight = 128;

// Returns kBulk for more bytes in `duration` than the messages of a retry loop have.
evidence::Volume classify_volume(uint64_t byte_count, Duration duration);

// What the rest of the process tells about one of its threads.
struct ThreadContext {
  bool is_main = false;   // It is the main thread of the rank.
  bool is_alone = false;  // No other thread of the program has run, and can have changed its variables.
  std::vector<ValueHistory::Counter> global_counters;
};

class ThreadTracker {
 public:
  // `samples` is not empty.
  void add_round(uint32_t round, std::span<const ThreadSample> samples, const ThreadCounters& counters);
  // For a round without samples, if the thread has not run since its first round.
  void add_idle_round() {
    ++round_count_;
    last_time_ = Clock::now();
  }

  evidence::Thread describe_thread(const ThreadContext& context) const;
  bool has_run() const { return running_count_ > 0 || counters_.wake_count > first_counters_.wake_count; }
  bool has_polled() const { return !poll_frame_.empty(); }
  uint64_t get_wake_count() const { return counters_.wake_count - first_counters_.wake_count; }
  bool is_in_call() const { return blocking_call_count_ == sample_count_ && !has_polled(); }
  // Whether it mostly waits, and only for child processes.
  bool awaits_only_children() const {
    return child_wait_count_ > 0 && child_wait_count_ + running_count_ == sample_count_ && !is_busy() &&
           blocking_call_count_ == 0 && !has_polled();
  }
  bool is_interpreting() const { return is_interpreting_; }
  bool is_library_thread() const { return shown_thread_.is_library_thread; }
  // Whether an MPI library has started it for its own purposes.
  bool is_mpi_service() const { return is_mpi_service_; }
  // Whether it has not run since its first round, and the object of its wait cannot grow while it sleeps.
  bool is_unchanged(const SchedulerCounters& schedule) const {
    return !has_run() && schedule.run_count > 0 && schedule == first_counters_.schedule &&
           (is_library_thread() || (last_wait_.byte_count == 0 && last_wait_.queued_byte_count == 0 &&
                                    last_wait_.kind != evidence::WaitKind::kFile));
  }
  // Returns 0 until it has a sample.
  size_t count_bytes() const;

 private:
  void add_sample(uint32_t round, const ThreadSample& sample);
  void record_transfer(const ThreadSample& sample, const ThreadCounters& counters);
  evidence::Activity classify_activity(const ThreadContext& context) const;
  bool is_busy() const { return 2 * computing_round_count_ > round_count_; }

  uint32_t round_count_ = 0;
  double computing_round_count_ = 0;   // Each round adds the part of its samples that computed.
  uint32_t transfer_round_count_ = 0;  // In which one call moved data that no counter shows.
  uint64_t awaited_byte_count_ = 0;    // The growth of MeasuredWait::byte_count.
  TimePoint first_time_;
  TimePoint last_time_;
  TimePoint timer_expiry_ = kNever;  // Of the first wait that was seen.
  ThreadCounters first_counters_;
  ThreadCounters counters_;
  MeasuredWait last_wait_;
  evidence::Thread shown_thread_;
  std::string poll_frame_;       // The call with which it was last seen to poll.
  std::string one_sided_frame_;  // Its last one-sided call.
  std::set<std::string> locations_;
  RecurrenceHistory computations_;
  ValueHistory waits_;

  // Counts of samples.
  uint64_t sample_count_ = 0;
  uint64_t running_count_ = 0;
  uint64_t stopped_count_ = 0;
  uint64_t child_wait_count_ = 0;
  uint64_t gil_count_ = 0;
  uint64_t computing_count_ = 0;  // Running outside any wait.
  uint64_t blocking_call_count_ = 0;
  uint64_t copying_count_ = 0;  // In a call that moves data at that instant.

  std::optional<uint64_t> first_position_;
  std::set<uint64_t> first_wait_positions_;  // Of the first round with a wait.
  std::set<int64_t> bytecode_offsets_;       // Of the innermost frame. Two at most.
  uint32_t first_wait_round_ = 0;
  uint32_t return_round_ = 0;  // The last one with a wait at one of those positions.
  uint32_t last_round_ = 0;
  bool has_other_position_ = false;
  bool has_awaited_rank_ = false;  // In a call that returns only after another rank or a device has acted.
  bool has_only_polled_ = true;    // In all waits so far.
  bool has_dispatched_ = false;    // As ThreadSample::is_dispatching.
  bool was_resumed_ = false;       // After a round in which it was stopped.
  bool has_finished_computation_ = false;  // It has only computed, and then waited without a timeout.
  bool is_interpreting_ = false;           // In its last sample.
  bool is_mpi_service_ = false;
};

}  // namespace tgfs::process
