// Takes samples of the threads of one process: their frames, their values and their waits.
#pragma once

#include "provider/entry/file_query.h"
#include "provider/process/capture/python_capture.h"
#include "provider/process/evidence/memory_tracker.h"
#include "provider/process/evidence/thread_tracker.h"
#include "provider/process/evidence/wait_inspector.h"

namespace tgfs::process {

struct SampledThread {
  pid_t thread_id = 0;
  size_t index = 0;
  ThreadSample sample;
};

// Serves one read. The arguments outlive it.
class ThreadSampler {
 public:
  ThreadSampler(const Process& process, AddressSpace& address_space, ChannelScanner& channels,
                const PeerResolver& resolve_peer);

  void set_deadline(TimePoint deadline) { deadline_ = deadline; }
  // Neither stops a thread nor reads its stack. The samples have only a wait.
  std::vector<SampledThread> sample_waits();
  // Samples all threads, or with `thread_id`, that thread with all its registers. The frames have no lines.
  // `verifier` may be null.
  Result<std::vector<SampledThread>> sample_threads(const MemoryVerifier* verifier,
                                                    std::optional<pid_t> thread_id = {});
  // Returns the frames at which `timer` has fired, without any values, and arms it again.
  std::optional<ThreadSample> take_timer_sample(UserModeTimer& timer);
  // Returns the memory of the sampled threads that only a sample can compare, or that holds no state: the
  // inner parts of their stacks, and the number of their CPU.
  RangeSet list_thread_memory() const;
  const std::vector<pid_t>& get_thread_ids() const { return thread_ids_; }
  const python::Interpreter* find_interpreter() const { return python_.find_interpreter(); }

 private:
  void describe_wait(const std::optional<BlockedContext>& context, SampledThread& thread);
  std::vector<FrameSample> convert_frames(const unwind::Stack& stack,
                                          std::vector<FrameSample> python_frames) const;

  const Process& process_;
  AddressSpace& address_space_;
  TimePoint deadline_ = kNever;
  PythonCapture python_;
  std::vector<pid_t> thread_ids_;
  std::vector<pid_t> namespace_thread_ids_;
  InterpreterLock interpreter_lock_;
  WaitInspector waits_;
  RangeSet stack_addresses_;  // That the samples so far have covered.
  std::set<uint64_t> stack_pointers_;
};

// Sets the lines of the frames of samples, from the answers that have arrived. Does not block.
class FrameNamer {
 public:
  explicit FrameNamer(QueryContext& queries) : queries_(queries) {}

  void name_frames(ThreadSample& sample);

 private:
  QueryContext& queries_;
  std::map<std::pair<const unwind::CodeFile*, uint64_t>, std::vector<std::string>> lines_;
};

}  // namespace tgfs::process
