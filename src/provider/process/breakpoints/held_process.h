// The breakpoints of one process and the leases of their hits, within run_breakpoint_holder.
#pragma once

#include "provider/process/breakpoints/breakpoint_holder.h"
#include "provider/process/breakpoints/register_set.h"
#include "provider/process/stop_poll_filter.h"

namespace tgfs::process {

// For each address, the device, inode and offset of its file, or zeros if it is not mapped.
using CodeOrigins = std::vector<std::array<uint64_t, 3>>;

class HeldProcess {
 public:
  // `epoll_descriptor` is as for RegisterSet.
  HeldProcess(ProcessId id, std::shared_ptr<Process> process, const StopHolder& server, int epoll_descriptor);

  Status apply_request(const HolderRequest& request);
  TimePoint get_poll_time() const { return poll_time_; }
  // Returns whether it is still needed. `last_pid` is the ID that the kernel has last given to a thread, or
  // empty if that is unknown.
  bool poll_process(bool has_event, const std::string& last_pid);
  bool has_unrecorded_hit() { return !registers_.collect_hits().empty(); }
  void remove_breakpoints();
  // Follows `remove_breakpoints`. The threads of unrecorded hits have until `deadline` to stop.
  void end_holds(TimePoint deadline);
  void send_report(HolderReport report) const;

 private:
  struct ActiveBreakpoint : Breakpoint {
    TimePoint expiry = kNever;
    TimePoint hold_expiry = kNever;  // kNever unless it holds the process.
    std::optional<CodeOrigins> origins;

    // If nobody has released or renewed its hold, each further hit would only delay the job.
    bool has_expired(TimePoint time) const { return std::min(expiry, hold_expiry) <= time; }
  };
  enum class HitOutcome : uint8_t { kHeld, kUnclaimed, kNotStopped };

  // Returns its state.
  char observe_main_thread();
  std::set<uint64_t> list_addresses() const;
  Status check_limits() const;
  Status update_registers();
  // Ends all breakpoints if one cannot be in every thread.
  void update_or_end_breakpoints();
  void end_breakpoints(absl::FunctionRef<bool(const ActiveBreakpoint&)> should_end);
  void end_unmapped_breakpoints();

  // Invariant: each hit whose thread stops gets a lease or a SIGCONT, and no other stop gets either.
  void record_hits();
  HitOutcome hold_process(const Hit& hit);
  // Resumes the process unless it has another holder. Returns false if `checks_state` has prevented that.
  bool cancel_hit(const Hit& hit, bool checks_state);
  Result<TableResult> apply_hit(const Hit& hit, LeaseOwner owner, TimePoint expiry, bool checks_state);
  void poll_leases();
  // For a hit that this process does not live to record.
  void arm_resumption(bool is_armed);

  const std::shared_ptr<Process> process_;
  const StopHolder server_;
  std::string path_;
  WatchedProcess leases_;
  bool has_leases_ = false;
  bool has_had_fault_handler_ = false;
  TimePoint poll_time_;
  TimePoint mapping_check_time_;
  StopPollFilter poll_filter_;
  std::array<std::string, 2> last_pids_;  // At the previous two polls, the later first.
  bool is_only_waiting_ = false;          // Only a stop, a new thread or an expiry needs a poll.
  ResumeAtExit low_resumption_;
  ResumeAtExit high_resumption_;
  std::vector<ActiveBreakpoint> breakpoints_;
  RegisterSet registers_;
};

}  // namespace tgfs::process
