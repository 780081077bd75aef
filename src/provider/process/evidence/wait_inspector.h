// What a blocked thread waits for, from its system call and the objects that the arguments name.
#pragma once

#include "provider/process/capture/python_capture.h"
#include "provider/process/evidence/call_types.h"
#include "provider/process/evidence/descriptor_waits.h"

namespace tgfs::process {

// Returns the address of the head of the thread's robust mutexes.
std::optional<uint64_t> find_robust_list(pid_t thread_id);

// Serves one read of one process, and stops no thread.
class WaitInspector {
 public:
  // The arguments outlive it.
  WaitInspector(const Process& process, unwind::Memory& memory, PythonCapture& python,
                const EvidenceSources& sources)
      : process_(process), memory_(memory), python_(python), sources_(sources) {}

  const std::vector<pid_t>& get_thread_ids() const { return thread_ids_; }
  // `context` is empty for a running thread.
  MeasuredWait describe_wait(pid_t thread_id, const std::optional<BlockedContext>& context) const;

 private:
  MeasuredWait describe_arguments(pid_t thread_id, Shape shape,
                                  const std::array<uint64_t, 6>& arguments) const;
  // For a call that moves data between two descriptors. `state` is the thread's.
  MeasuredWait describe_transfer(pid_t thread_id, char state, int source, int destination) const;
  evidence::Wait describe_futex(pid_t thread_id, const std::array<uint64_t, 6>& arguments) const;
  // `namespace_id` is a thread's ID as the process itself sees it.
  evidence::Peer find_lock_owner(pid_t namespace_id) const;

  const Process& process_;
  unwind::Memory& memory_;
  PythonCapture& python_;
  const EvidenceSources& sources_;
  const std::vector<pid_t> thread_ids_ = process_.list_threads().value_or(std::vector<pid_t>());
  const std::optional<python::Gil> gil_ = python_.read_gil();
};

}  // namespace tgfs::process
