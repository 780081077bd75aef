// Starts a session, continues one whose front end has crashed, or repairs a running one.
#pragma once

#include <optional>

#include "runtime/session/session_key.h"
#include "tgfs/command/command.h"
#include "tgfs/launch/launch_plan.h"
#include "tgfs/launch/launch_record.h"

namespace tgfs {

struct StartRequest {
  LaunchPlan plan;
  LaunchRecord record;                     // Without the plan and the IDs.
  std::string key_file;                    // The absolute path from which `key` was read.
  std::optional<SessionKey> key;           // Default: a new key.
  std::vector<std::string> given_options;  // The names of those on the command line.
};

// Returns EBUSY if the session is running.
Status check_no_front_end(const SessionDirectory& session);

// Whether `tgfs up` has work in a running session. `standby_option` is the value of `--standby`.
bool needs_repair(const SessionDirectory& session, const std::string& standby_option);

// Prints a summary, and names the daemons that are not up. After an error, nothing that it started remains.
Result<ExitStatus> start_session(const SessionDirectory& session, StartRequest request);

}  // namespace tgfs
