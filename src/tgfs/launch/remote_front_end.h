// Front ends on other hosts than that of `tgfs up`: a standby, and the primary of a session whose hosts this
// one cannot reach, such as pods.
//
// An agent starts each of them. For a remote primary, a forwarder takes its position in this host's session
// directory (tgfsd/forwarder_daemon.h).
#pragma once

#include <set>

#include "tgfs/launch/health.h"
#include "tgfs/launch/launch_record.h"

namespace tgfs {

// As start_front_end. Takes back the front end of the record, if there is one.
Result<std::string> start_remote_front_end(const SessionDirectory& session, const LaunchPlan& plan);
// Connects the session directory, and the mount, to the front ends of the record.
Status start_forwarder(const SessionDirectory& session, const LaunchPlan& plan);

// Starts the standby of `plan`, if it has one, for the front end at `address`. Returns the cause of a failure
// that leaves the session usable.
Result<MessagesByName> start_standby(const SessionDirectory& session, const LaunchPlan& plan,
                                     const std::string& address);

// Ends the front ends of `record` that the shutdown has missed, and clears their directories. `visited_hosts`
// have had a login of this shutdown.
Status stop_remote_front_ends(const SessionDirectory& session, const LaunchRecord& record,
                              const std::set<std::string>& visited_hosts);

// The body of `tgfs forward`: a tunnel (tunnel_control.h) to the front ends of the record.
void run_forwarding_tunnel(const SessionDirectory& session);

}  // namespace tgfs
