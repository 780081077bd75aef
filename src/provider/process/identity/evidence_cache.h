// The evidence about all processes, kept current with as few reads as possible.
#pragma once

#include <atomic>

#include "base/common/blocking_calls.h"
#include "provider/process/identity/evidence.h"

namespace tgfs::process {

// A process that starts or exits is noticed at the next refresh. Any other change takes CPU time, so a
// process is read again only if its CPU clock has advanced, and the longer it has been unchanged, the more
// rarely. Not thread-safe.
class EvidenceCache {
 public:
  explicit EvidenceCache(std::string node_name) : node_name_(std::move(node_name)) {}

  // Returns whether the evidence may have changed. A process whose read blocks keeps what was read so far.
  Result<bool> refresh_evidence();
  ProcessTree build_tree();
  // Returns the inode number of /proc/PID, which a later process with that PID does not have.
  uint64_t get_inode(pid_t pid) const { return entries_.at(pid).inode; }

 private:
  // What a probe's thread shares with the cache.
  struct ProbeOutput {
    std::mutex mutex;
    EvidencePointer evidence;
    std::atomic<pid_t> thread_id = 0;
  };

  struct CacheEntry {
    uint64_t inode = 0;
    bool is_own = false;
    bool is_due = true;
    std::optional<Duration> cpu_time;  // Before the last read.
    TimePoint read_time;
    TimePoint change_time;  // When it appeared, or last gained or lost a parent or child.
    EvidencePointer evidence;
    std::shared_ptr<ProbeOutput> output;
    std::optional<PendingCall<Status>> probe;
  };

  Status refresh_listing();
  void mark_changed(pid_t pid);
  void mark_relatives_changed(pid_t pid, pid_t parent_pid);
  void mark_active_processes();
  void start_probes();
  Status finish_probes();
  void set_evidence(pid_t pid, CacheEntry& entry, EvidencePointer evidence);
  static std::optional<Status> wait_for_probe(const CacheEntry& entry);

  const std::string node_name_;
  std::map<pid_t, CacheEntry> entries_;
  bool has_changed_ = true;
  TimePoint now_;
  FileDescriptor load_average_file_;
  uint64_t last_allocated_pid_ = 0;
  TimePoint listing_expiry_time_;
  BlockingCalls<std::pair<pid_t, uint64_t>, Status> probes_;  // By PID and inode number.
};

}  // namespace tgfs::process
