// Capture of the stacks or registers of a process's threads, without changing what the process does.
#pragma once

#include "provider/entry/file_query.h"
#include "provider/process/capture/address_space.h"
#include "provider/process/capture/thread_snapshot.h"

namespace tgfs::process {

struct CapturedThread {
  size_t index = 0;  // In Process::list_threads.
  ThreadSnapshot snapshot;
  unwind::Stack stack;
};

enum class ThreadSelection : uint8_t { kMain, kAll };

struct IndexedThread {
  size_t index = 0;  // In Process::list_threads. 0 if only this thread is selected.
  pid_t id = 0;
};

// `thread_id` selects only that thread, whatever the selection. Does not block.
Result<std::vector<IndexedThread>> select_threads(CaptureTarget& target, ThreadSelection selection,
                                                  std::optional<pid_t> thread_id);

// Returns false to have the thread captured again.
using ThreadVisitor = std::function<Result<bool>(CapturedThread&)>;

// `visit` may change `hook`. It gets the threads in any order, except for those that have exited, and has
// accepted at least one after a success. ESRCH can also mean that an execve has replaced the address space.
StepTask<Status> visit_threads(AddressSpace& address_space, std::vector<IndexedThread> threads,
                               const SnapshotHook& hook, CaptureOptions options, ThreadVisitor visit);

// At least one thread, in the order of their indexes.
using CaptureResult = Result<std::vector<CapturedThread>>;

// `is_acceptable` is an optional ThreadVisitor.
CaptureResult capture_threads(AddressSpace& address_space, ThreadSelection selection,
                              const SnapshotHook& hook = {}, const CaptureOptions& options = {},
                              const ThreadVisitor& is_acceptable = {});

// Calls `read` until it has returned true while none of the threads from the preceding `list_threads` has
// run. Running threads are stopped, as are those that keep waking in restartable calls. EAGAIN means that no
// attempt has succeeded, and ECANCELED that the read was abandoned.
Status run_while_paused(CaptureTarget& target, absl::FunctionRef<std::vector<pid_t>()> list_threads,
                        absl::FunctionRef<bool()> read, const ReadTimes& times);

// The content of `registers`. A sleeping thread has only those that /proc shows.
Result<std::string> read_registers(CaptureTarget& target, pid_t thread_id, TimePoint deadline);

}  // namespace tgfs::process
