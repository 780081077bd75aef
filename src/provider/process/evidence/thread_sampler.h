// Takes samples of the threads of one process: their frames, their values and their waits.
#pragma once

#include "provider/entry/file_query.h"
#include "provider/process/capture/python_capture.h"
#include "provider/process/evidence/memory_tracker.h"
#include "provider/process/evidence/thread_tracker.h"
#include "provider/process/evidence/wait_inspector.h"

namespace tgfs::process {

// Serves one read. The arguments outlive it. Each sample adds to `thread_memory`.
class ThreadSampler {
 public:
  ThreadSampler(const Process& process, AddressSpace& address_space, const EvidenceSources& sources,
                ThreadMemory& thread_memory)
      : address_space_(address_space),
        sources_(sources),
        python_(address_space),
        waits_(process, address_space.get_memory(), python_, sources_),
        thread_memory_(thread_memory) {}

  // Samples all threads, or with `thread_id`, that thread with all its registers. The frames have no lines.
  // `verifier` may be null.
  Result<std::vector<ThreadSample>> sample_threads(const MemoryVerifier* verifier, TimePoint deadline,
                                                   std::optional<pid_t> thread_id = {});
  const std::vector<pid_t>& get_thread_ids() const { return waits_.get_thread_ids(); }
  const python::Interpreter* find_interpreter() const { return python_.find_interpreter(); }

 private:
  std::vector<FrameSample> convert_frames(const unwind::Stack& stack,
                                          std::vector<FrameSample> python_frames) const;

  AddressSpace& address_space_;
  EvidenceSources sources_;
  PythonCapture python_;
  WaitInspector waits_;
  ThreadMemory& thread_memory_;
};

CodeOrigin classify_native_file(const unwind::LoadedFile& file);

// Sets the lines of `sample` from the answers that have arrived. Does not block.
void name_frames(ThreadSample& sample, QueryContext& queries);

}  // namespace tgfs::process
