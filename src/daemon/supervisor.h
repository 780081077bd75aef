// Forks daemons, collects their readiness and reaps them.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "daemon/joining_daemon.h"

namespace tgfs {

// The process must be single-threaded. If it is killed, its children get SIGTERM.
class Supervisor {
 public:
  // The deletion of `session`, which may be null, is a request to stop, like SIGTERM.
  static Result<Supervisor> create(const SessionDirectory* session);

  // Runs `run_daemon`, which must not return, in a new process.
  Status fork_daemon(const std::string& name, const std::function<void(ReadinessCallback)>& run_daemon);
  // Waits until at most `max_starting_count` daemons are not ready. Fails if one fails, or on a request to
  // stop.
  Status wait_for_readiness(size_t max_starting_count);
  // Returns when no daemon is left, or on a request to stop.
  void wait_for_exits();
  // Ends the remaining daemons and reaps them.
  void end_daemons();

 private:
  Supervisor() = default;

  void handle_events(Duration timeout);
  void read_reports();
  void reap_daemons();
  void record_failure(Error error);

  const SessionDirectory* session_ = nullptr;
  FileDescriptor signal_descriptor_;
  FileDescriptor report_receiver_;
  FileDescriptor report_sender_;
  std::set<pid_t> running_pids_;
  std::set<pid_t> starting_pids_;
  Status status_;  // The first failure to start, or request to stop.
};

}  // namespace tgfs
