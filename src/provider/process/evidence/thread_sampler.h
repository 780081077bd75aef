// Takes samples of the threads of one process: their frames, their values and their waits.
#pragma once

#include "base/sets/range_set.h"
#include "provider/entry/file_query.h"
#include "provider/process/capture/python_capture.h"
#include "provider/process/evidence/thread_tracker.h"
#include "provider/process/evidence/wait_inspector.h"

namespace tgfs::process {

// Serves one read. The arguments outlive it. Each sample adds to `thread_addresses` the memory that
// changes whenever its thread runs.
class ThreadSampler {
 public:
  ThreadSampler(const Process& process, AddressSpace& address_space, const EvidenceSources& sources,
                RangeSet& thread_addresses)
      : address_space_(address_space),
        sources_(sources),
        python_(address_space),
        waits_(process, address_space.get_memory(), python_, sources_),
        thread_addresses_(thread_addresses) {}

  // Samples all threads, or only `thread_id`. The frames have no lines.
  Result<std::vector<ThreadSample>> sample_threads(TimePoint deadline, std::optional<pid_t> thread_id = {});
  const std::vector<pid_t>& get_thread_ids() const { return waits_.get_thread_ids(); }
  const python::Interpreter* find_interpreter() const { return python_.find_interpreter(); }

 private:
  std::vector<FrameSample> convert_frames(const unwind::Stack& stack,
                                          std::vector<FrameSample> python_frames) const;

  AddressSpace& address_space_;
  EvidenceSources sources_;
  PythonCapture python_;
  WaitInspector waits_;
  RangeSet& thread_addresses_;
  std::optional<bool> has_mpi_library_;
};

// Sets the lines of `sample` from the answers that have arrived. Does not block.
void name_frames(ThreadSample& sample, QueryContext& queries);

}  // namespace tgfs::process
