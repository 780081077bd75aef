// Starts a session, or continues one whose front end has crashed.
#pragma once

#include <optional>

#include "runtime/session/session_key.h"
#include "tgfs/command/command.h"
#include "tgfs/launch/launch_plan.h"
#include "tgfs/launch/launch_record.h"

namespace tgfs {

struct StartRequest {
  LaunchPlan plan;
  LaunchRecord record;                     // Without the plan and the tags.
  std::string key_file;                    // The absolute path from which `key` was read.
  std::optional<SessionKey> key;           // Default: a new key.
  std::vector<std::string> given_options;  // The names of those on the command line.
};

// Returns EBUSY if the session is running.
Status check_no_front_end(const SessionDirectory& session);

// Prints a summary, and names the daemons that are not up. After an error, nothing that it started remains.
Result<ExitStatus> start_session(const SessionDirectory& session, StartRequest request);

}  // namespace tgfs
