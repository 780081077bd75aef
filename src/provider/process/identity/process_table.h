// The information about all processes, kept current with as few reads as possible.
#pragma once

#include <atomic>

#include "base/common/blocking_calls.h"
#include "provider/process/identity/process_tree.h"

namespace tgfs::process {

// The next refresh notices every start, and the exec or exit of a process with claims. Any other change takes
// CPU time, so a process is read again only if its CPU clock has advanced, and the longer it has been
// unchanged, the more rarely. Not thread-safe.
class ProcessTable {
 public:
  explicit ProcessTable(std::string node_name) : node_name_(std::move(node_name)) {}

  // Returns whether the information may have changed. A process whose read blocks keeps what was read so far.
  // With kForbidden, returns EWOULDBLOCK unless nothing has changed.
  Result<bool> refresh_entries(Blocking blocking);
  ProcessTree build_tree();
  // Names the processes that were identified as ranks in `tree`. They are polled less, or not at all.
  void set_ranks(const ProcessTree& tree, const std::map<pid_t, ProcessPointer>& ranks);
  // Returns the inode number of /proc/PID, which a later process with that PID does not have.
  uint64_t get_inode(pid_t pid) const { return entries_.at(pid).inode; }

 private:
  // What a probe's thread shares with the cache.
  struct ProbeOutput {
    std::mutex mutex;
    ProcessInfoPointer info;
    std::atomic<pid_t> thread_id = 0;
  };

  enum class Polling : uint8_t {
    kRegular,
    kBackoff,  // A rank that no change of its own can make a wrapper.
    kOnDemand  // A launcher, or a rank by its initial variables alone: only if another process changes.
  };

  struct CacheEntry {
    uint64_t inode = 0;
    bool is_own = false;
    bool is_due = true;
    Polling polling = Polling::kRegular;
    bool is_ignored = false;           // A kernel thread, or a process that has exited.
    std::optional<Duration> cpu_time;  // Before the last read.
    TimePoint read_time;
    TimePoint change_time;  // When it started, or last gained or lost a parent or child.
    ProcessInfoPointer info;
    std::shared_ptr<ProbeOutput> output;
    std::optional<PendingCall<Status>> probe;
  };

  Status refresh_listing();
  void mark_changed(pid_t pid, TimePoint change_time);
  void mark_active_processes();
  void start_read(pid_t pid, CacheEntry& entry);  // Afterward, only a process of the current user is due.
  void start_probes();
  Status finish_probes();
  void set_info(pid_t pid, CacheEntry& entry, ProcessInfoPointer info);
  static std::optional<Status> wait_for_probe(const CacheEntry& entry);

  const std::string node_name_;
  std::map<pid_t, CacheEntry> entries_;
  bool has_changed_ = true;
  bool has_job_changed_ = false;  // A process with claims was read again.
  TimePoint now_;
  PolledFile load_average_file_;
  uint64_t last_allocated_pid_ = 0;
  TimePoint listing_expiry_time_;
  BlockingCalls<std::pair<pid_t, uint64_t>, Status> probes_;  // By PID and inode number.
};

}  // namespace tgfs::process
