// Derives what a thread does from its samples. Does no I/O.
#pragma once

#include <map>
#include <span>

#include "base/evidence/calls.h"
#include "base/evidence/evidence.h"
#include "provider/process/evidence/state_history.h"
#include "provider/unwind/stack.h"

namespace tgfs::process {

struct FrameSample {
  unwind::Frame frame;
  std::vector<std::string> lines;  // Its function, and then the calls that are inlined into it.
  uint64_t function = 0;           // A digest that identifies the function.
  uint64_t instruction = 0;
  bool is_system = false;     // In the C library or the runtime of a language.
  bool is_installed = false;  // In another library or package, which the user did not write.
  bool is_interpreted = false;
  bool tests_condition = false;  // Its code tests for a file, a server or a lock.
  bool is_event_loop = false;    // It runs coroutines, whose variables are on no stack while they wait.
  // The keys need only differ within the frame. No other thread can change a register.
  std::vector<std::pair<uint64_t, uint64_t>> registers;
  std::vector<std::pair<uint64_t, uint64_t>> variables;
  std::vector<std::pair<uint64_t, uint64_t>> data;  // Those variables that are strings or containers.
};

struct ThreadSample {
  std::vector<FrameSample> frames;  // Outermost first.
  evidence::Wait wait;
  bool has_all_registers = false;
};

// The cumulative counters of a thread.
struct ThreadCounters {
  uint64_t cpu_time_ns = 0;
  uint64_t wake_count = 0;  // Its voluntary context switches, without those that sampling caused.
  uint64_t read_byte_count = 0;
  uint64_t written_byte_count = 0;
  uint64_t received_byte_count = 0;  // Of the sockets that it waits for.
};

// What the rest of the process did during the observation.
struct ProcessActivity {
  uint64_t duration_ns = 0;
  size_t novel_page_count = 0;
  bool has_other_active_thread = false;  // It may have changed the variables and pages.
  bool is_child = false;
  bool is_main_thread = false;
  bool has_traffic = false;
  bool has_library_change = false;  // In the variables of an MPI library.
};

class ThreadTracker {
 public:
  // `samples` is not empty.
  void add_round(std::span<const ThreadSample> samples, const ThreadCounters& counters);

  // Whether the thread has code of the program on its stack, and has run.
  bool is_active_program_thread() const;
  // Whether the thread's activity may depend on ProcessActivity::novel_page_count.
  bool needs_pages() const {
    return sample_count_ == 0 || (blocking_call_count_ < sample_count_ && is_active_program_thread()) ||
           round_count_ == 1;
  }
  evidence::Thread describe_thread(const ProcessActivity& process) const;

 private:
  // The samples with the same visible frames and kind of wait.
  struct Situation {
    evidence::Thread thread;
    uint64_t sample_count = 0;
    uint32_t round_count = 0;
    uint32_t last_round = 0;
    bool is_in_call = false;
  };

  void add_sample(const ThreadSample& sample);
  void record_state(const ThreadSample& sample, size_t frame_count, bool is_in_blocking_call);
  evidence::Activity classify_activity(const ProcessActivity& process) const;
  evidence::Activity classify_blocking_calls(const ProcessActivity& process) const;
  evidence::Activity classify_busy_loop(const ProcessActivity& process) const;
  evidence::Activity classify_sleeping_loop(const ProcessActivity& process) const;
  bool is_busy(const ProcessActivity& process) const;
  // Whether it sleeps between calls of a communication library that are too brief to be sampled.
  bool is_sleeping_poller(const ProcessActivity& process) const;
  bool has_moved_data(const ProcessActivity& process) const;
  bool has_run() const;
  bool has_recurred() const;

  uint32_t round_count_ = 0;
  ThreadCounters first_counters_;
  ThreadCounters last_counters_;
  uint32_t receiving_round_count_ = 0;
  uint32_t stopped_round_count_ = 0;  // Up to the last round, without a gap.
  std::map<std::string, Situation> situations_;
  StateHistory history_;
  StateHistory data_history_;
  StateHistory register_history_;  // Only of the samples in blocking calls.

  // Counts of samples.
  uint64_t sample_count_ = 0;
  uint64_t blocking_call_count_ = 0;
  uint64_t poll_call_count_ = 0;
  uint64_t transfer_count_ = 0;
  uint64_t clock_count_ = 0;
  uint64_t computing_count_ = 0;  // Runnable outside any call.
  uint64_t timed_wait_count_ = 0;
  uint64_t untimed_wait_count_ = 0;
  uint64_t gil_wait_count_ = 0;
  uint32_t running_round_count_ = 0;
  bool is_interpreted_ = false;
  bool tests_condition_ = false;
  bool has_hidden_state_ = false;  // In registers or coroutines that no sample shows.
};

}  // namespace tgfs::process
