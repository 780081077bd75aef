// Waits for the first failure of each job of `tgfs watch`, while the caller samples them for stalls.
#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>

#include "tgfs/stacks/options.h"
#include "tgfs/stacks/report.h"
#include "tgfs/stacks/watch_outcome.h"

namespace tgfs::stacks {

struct CrashOptions {
  bool holds_crashes = false;    // `--crash`
  Duration hold_duration{};      // After the report.
  bool awaits_hold_end = false;  // The session ends with the watch, and its holds with it.
};

// Such a thread may be blocked in a read, so the process must then exit without static destructors.
bool has_started_crash_threads();

// Each job has a thread with its own connection, because a read of `events` blocks.
class CrashMonitor {
 public:
  CrashMonitor(std::string session_directory, CrashOptions options);
  CrashMonitor(const CrashMonitor&) = delete;
  // Ends the breakpoints and holds through `session` of `add_job`, and does not wait for a pending read.
  ~CrashMonitor();

  // Starts a process that renews the breakpoints, and clears them if this one is killed. Must precede
  // `add_job`.
  Status start_cleanup_process(client::Session& session);
  // Does nothing while `options.job` is being monitored. `session` outlives this object.
  void add_job(client::Session& session, const Options& options);
  // Returns true as soon as a job has ended or a report is ready, and false at `time`.
  bool wait_until(TimePoint time);
  // With `holds_crashes`, returns the report of the first failure once that is ready.
  std::optional<Report> take_report();
  // Waits until each job has been seen to end, or for a moment. Returns nothing if a reachable rank's exit
  // has yet to be read.
  std::optional<WatchOutcome> get_outcome();

  struct SharedState;

 private:
  std::shared_ptr<SharedState> state_;
  client::Session* session_ = nullptr;
};

}  // namespace tgfs::stacks
