#include "provider/process/capture/sleeping_stacks.h"

#include "provider/process/capture/thread_capture.h"

namespace tgfs::process {
namespace {

constexpr size_t kMaxFrameCount = 256;  // Bounds the memory of a record.

}  // namespace

SleepingStacks::Lookup SleepingStacks::find_stack(const Process& process, InterpreterView view) {
  Lookup lookup{.key = {process.get_key(), view}};
  const auto record = records_.find_value(lookup.key);
  if (record && !record->was_sleeping) return lookup;  // A spinning thread costs no further system call.
  // The thread's CPU time, its time in a run queue, and how often it was given a CPU. The last grows before
  // the thread executes anything. All are 0 in a kernel that keeps no scheduler statistics.
  lookup.counters = process.read_thread_file(process.get_pid(), ThreadFile::kSchedulerCounters).value_or("");
  if (lookup.counters.ends_with(" 0\n")) lookup.counters.clear();
  if (record && !lookup.counters.empty() && record->counters == lookup.counters)
    lookup.threads = record->threads;
  return lookup;
}

void SleepingStacks::store_stack(Lookup lookup, const ThreadsPointer& threads) {
  const CapturedThread& thread = threads->front();
  Record record{.was_sleeping = thread.snapshot.blocked_context.has_value()};
  // The next capture may complete a truncated stack.
  if (record.was_sleeping && thread.stack.is_complete && thread.stack.frames.size() <= kMaxFrameCount) {
    record.counters = std::move(lookup.counters);
    record.threads = threads;
  }
  records_.store_value(lookup.key, std::make_shared<const Record>(std::move(record)));
}

}  // namespace tgfs::process
