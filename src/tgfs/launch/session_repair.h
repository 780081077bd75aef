// Compares what a session should run besides its tree with what runs, and starts the difference.
//
// `tgfs status` reports the difference, and each `tgfs up` repairs it, whether the session is new, recovered
// or running. Dead node servers and relays are only reported.
#pragma once

#include "tgfs/launch/health.h"
#include "tgfs/launch/launch_record.h"

namespace tgfs {

struct MissingDaemon {
  std::string name;
  std::string role;  // As `tgfsd --role`.
  std::string host;
  std::string reason;
  std::string mount_point;  // Empty for the standby.
};

// `counters` are those of the session's front end. A remote client has no `session`.
std::vector<MissingDaemon> find_missing_daemons(const Result<SessionDirectory>& session,
                                                const Counters& counters);
// Whether a session that has a process in this directory lacks a daemon. A paused front end shows none,
// unless it is on another host.
bool has_missing_daemons(const SessionDirectory& session);

// Restarts the front end behind a running forwarder, if it does not answer and has no process.
Status start_missing_front_end(const SessionDirectory& session, const LaunchPlan& plan);

// Idempotent. Returns the cause for each daemon that is still missing.
Result<MessagesByName> start_missing_daemons(const SessionDirectory& session, const LaunchPlan& plan);

}  // namespace tgfs
