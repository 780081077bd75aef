// Forks daemons, collects their readiness and reaps them.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "tgfsd/joining_daemon.h"

namespace tgfs {

using AddressesByName = std::map<std::string, std::string>;

class Supervisor {
 public:
  virtual ~Supervisor() = default;

  // Runs `run_daemon`, which must not return, in a new process.
  virtual Status fork_daemon(const std::string& name,
                             const std::function<void(ReadinessCallback)>& run_daemon) = 0;
  // Waits until at most `max_starting_count` daemons are not ready. Fails if one fails, or on a request to
  // stop.
  virtual Status wait_for_readiness(size_t max_starting_count) = 0;
  // Returns the daemons that have become ready since the previous call.
  virtual AddressesByName take_addresses() = 0;
};

// Calls `start_daemons` and, if it succeeds, `on_ready`. Returns the status of `start_daemons` when no daemon
// is left. A failure to start or a request to stop ends all daemons. The requests are SIGTERM, SIGINT and the
// deletion of `session`, which may be null.
//
// The process must be single-threaded. If it is killed, its daemons get SIGTERM.
Status run_supervisor(const SessionDirectory* session,
                      const std::function<Status(Supervisor&)>& start_daemons,
                      const std::function<void()>& on_ready);

}  // namespace tgfs
