// The information about all processes, kept current with as few reads as possible.
#pragma once

#include "provider/process/identity/probe.h"
#include "provider/process/identity/process_lister.h"

namespace tgfs::process {

// How a table examines a process.
struct ProcessReader {
  std::function<Status(pid_t, const ProcessInfoPointer&, const InfoPublisher&)> probe;  // As probe_process.
  std::function<bool(pid_t)> is_own = is_presented_process;
};

// The next refresh notices every start, and the exec or exit of a process with claims. Any other change takes
// CPU time, so a process is read again only if its CPU clock has advanced, and the longer it has been
// unchanged, the more rarely. Not thread-safe.
class ProcessTable {
 public:
  explicit ProcessTable(ProcessReader reader) : reader_(std::move(reader)) {}

  // Returns whether the information may have changed. A process whose read blocks keeps what was read so far.
  // With kForbidden, returns EWOULDBLOCK unless the current user's processes are unchanged.
  Result<bool> refresh_entries(Blocking blocking);
  ProcessTree build_tree();
  // Names the processes that were identified as ranks in `tree`. They are polled less, or not at all.
  void set_ranks(const ProcessTree& tree, const std::map<pid_t, ProcessPointer>& ranks);

 private:
  struct PendingProbe;

  enum class Polling : uint8_t {
    kRegular,
    kBackoff,  // A rank that no change of its own can make a wrapper.
    kOnDemand  // A launcher, or a rank by its initial variables alone: only if another process changes.
  };

  struct CacheEntry {
    uint64_t inode = 0;
    bool is_own = false;
    bool is_unprivileged = false;  // Of another user than root and the current one.
    bool is_due = true;
    Polling polling = Polling::kRegular;
    bool is_ignored = false;  // A kernel thread, or a process that has exited or that /proc does not list.
    std::optional<Duration> cpu_time;  // Before the last read.
    TimePoint read_time;
    TimePoint poll_time;    // Of the last check of an unprivileged process's CPU time.
    TimePoint change_time;  // When it started, or last gained or lost a parent or child.
    ProcessInfoPointer info;
    std::shared_ptr<PendingProbe> probe;
  };

  Status refresh_listing();
  void mark_changed(pid_t pid, TimePoint change_time);
  void mark_active_processes();
  void start_read(pid_t pid, CacheEntry& entry);  // Afterward, only a process of the current user is due.
  bool start_probes();                            // Returns whether it started one.
  Status finish_probes();
  // Returns false unless /proc hides the process, and it belongs to the current user.
  bool mark_hidden(pid_t pid, CacheEntry& entry);
  void add_hidden_relatives(std::vector<ProcessInfoPointer>& processes);
  void set_info(pid_t pid, CacheEntry& entry, std::optional<ProcessInfo> info);

  const ProcessReader reader_;
  std::map<pid_t, CacheEntry> entries_;
  std::set<pid_t> exited_pids_;           // Since the last start of probes.
  std::set<pid_t> hidden_relative_pids_;  // In the last tree.
  bool has_changed_ = true;
  bool has_job_changed_ = false;  // A process with claims was read again.
  TimePoint now_;
  Duration max_foreign_age_{};  // In this refresh, of the information about other users' processes.
  ProcessLister lister_;
};

}  // namespace tgfs::process
