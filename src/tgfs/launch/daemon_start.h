// Starts `tgfsd` on this host.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tgfs/launch/launch_plan.h"
#include "tgfs/launch/subprocess.h"

namespace tgfs {

// A `tgfsd --detach` that has not yet reported its outcome.
class StartingDaemon {
 public:
  // Runs the `tgfsd` beside this program, as a process of the session `tag`, with `input` on standard input.
  StartingDaemon(const std::string& tag, std::vector<std::string> arguments, std::string_view input = {},
                 const char* program_name = "tgfsd");

  void send_input(std::string_view input);
  // Returns the address that the daemon reported, or its error message. It can be called again.
  Result<std::string> wait_until_ready(TimePoint deadline);

 private:
  Result<std::unique_ptr<Subprocess>> process_;
  std::string address_;
  std::vector<std::string> messages_;
};

// Starts one daemon, or a simulation, and returns the address that it reported.
Result<std::string> start_daemon(const std::string& tag, const DaemonOptions& options);
// The same for `daemon`, which was started with `options`.
Result<std::string> wait_for_daemon(StartingDaemon& daemon, const DaemonOptions& options);
// A remote front end then needs start_forwarder.
Result<std::string> start_front_end(const SessionDirectory& session, const LaunchPlan& plan);
// The same, with the forwarder, for a session that has daemons. Fails without their key, because a new one
// would end them. Without a roster, the front end becomes the standby of the session's other one.
Result<std::string> restart_front_end(const SessionDirectory& session, const LaunchPlan& plan);

}  // namespace tgfs
