// The commands `break` and `clear`, and the events of their hits. See docs/events.md.
#pragma once

#include "provider/process/breakpoints/breakpoint_holder.h"
#include "provider/process/capture/target.h"
#include "provider/process/control.h"
#include "provider/process/events/event_monitor.h"

namespace tgfs::process {

// The node server's side of run_breakpoint_holder. Thread-safe.
class BreakpointManager {
 public:
  // The arguments outlive it.
  BreakpointManager(ProcessController& controller, EventMonitor& events, ModuleCache& modules)
      : controller_(controller), events_(events), modules_(modules) {}
  ~BreakpointManager() { end_breakpoints(); }

  // Has no effect while `queries` lacks an answer. `path` is as in TableRequest.
  Status set_breakpoint(const Process& process, Breakpoint breakpoint, std::string path,
                        QueryContext& queries);
  // An empty `location` or `lease_name` matches any.
  Status clear_breakpoints(const Process& process, std::string_view location, std::string_view lease_name);
  // Returns once none can stop a process. Later ones are refused.
  void end_breakpoints();

 private:
  Status send_request(const Process& process, Breakpoint breakpoint, std::string path);
  // Requires `mutex_`.
  Status start_holder();

  // Also continues the holder if it is stopped, because only it can give a hit its lease.
  void read_reports(const FileDescriptor& socket);
  void handle_hit(const HolderReport& report);

  ProcessController& controller_;
  EventMonitor& events_;
  ModuleCache& modules_;
  std::mutex mutex_;  // Held during each request.
  bool is_shut_down_ = false;
  std::atomic<pid_t> holder_pid_ = 0;
  FileDescriptor socket_;
  uint64_t request_count_ = 0;
  std::vector<std::jthread> readers_;  // Each ends with its holder.
};

}  // namespace tgfs::process
