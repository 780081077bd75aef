// Capture of the stacks or registers of a process's threads, without changing what the process does.
#pragma once

#include <list>

#include "provider/process/capture/address_space.h"
#include "provider/process/capture/thread_snapshot.h"

namespace tgfs::process {

struct CapturedThread {
  size_t index = 0;  // In Process::list_threads.
  ThreadSnapshot snapshot;
  unwind::Stack stack;
};

enum class ThreadSelection : uint8_t { kMain, kAll };

struct CaptureOptions {
  // Captures only this thread, whatever the selection. It is stopped if it runs, or sleeps in a call that the
  // kernel resumes exactly, so that all its registers are known.
  std::optional<pid_t> thread_id;
  bool keeps_registers = false;  // Those of each frame, and the vector registers.
  bool forbids_stop = false;     // Fails with EPERM instead.
  // Stopped threads resume together once all are unwound, and possibly just after the capture has finished. A
  // resumed thread would take the CPU of the caller for a time slice.
  bool defers_release = false;
  TimePoint deadline = kNever;
};

// Returns false to have the thread captured again.
using ThreadVisitor = std::function<Result<bool>(CapturedThread&)>;

// Advances in steps, so that one thread can capture many processes together.
class ProcessCapture {
 public:
  // `address_space` and `hook` outlive this object. `visit` may change `hook`. It gets the threads in any
  // order, except for those that have exited.
  ProcessCapture(AddressSpace& address_space, ThreadSelection selection, const SnapshotHook& hook,
                 CaptureOptions options, ThreadVisitor visit);
  ProcessCapture(const ProcessCapture&) = delete;
  ~ProcessCapture();

  NextStep advance();
  // After a success, `visit` has accepted at least one thread. ESRCH can also mean that an execve has
  // replaced the address space.
  Status get_status() const;

 private:
  struct ThreadTask;

  NextStep advance_task(ThreadTask& task);
  // Returns whether the task has its final result.
  bool unwind_snapshot(ThreadTask& task);

  AddressSpace& address_space_;
  const SnapshotHook& hook_;
  const CaptureOptions options_;
  const ThreadVisitor visit_;
  const bool has_all_threads_;
  std::vector<pid_t> thread_ids_;
  size_t started_count_ = 0;
  size_t visited_count_ = 0;
  std::list<ThreadTask> tasks_;
  Status status_;
};

// At least one thread, in the order of their indexes.
using CaptureResult = Result<std::vector<CapturedThread>>;

// `is_acceptable` is an optional ThreadVisitor.
CaptureResult capture_threads(AddressSpace& address_space, ThreadSelection selection,
                              const SnapshotHook& hook = {}, const CaptureOptions& options = {},
                              const ThreadVisitor& is_acceptable = {});

// Calls `read` until it has returned true while none of the threads from the preceding `list_threads` has
// run. Sleeping threads are not woken, and the others are stopped. EAGAIN means that no attempt has
// succeeded.
Status run_while_paused(CaptureTarget& target, absl::FunctionRef<std::vector<pid_t>()> list_threads,
                        absl::FunctionRef<bool()> read, TimePoint deadline);

// Returns only the registers that /proc shows if a stop would change the thread's system call.
Result<std::vector<arch::NamedRegister>> capture_registers(CaptureTarget& target, TimePoint deadline);

}  // namespace tgfs::process
