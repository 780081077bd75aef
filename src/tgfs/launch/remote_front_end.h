// Front ends on other hosts than that of `tgfs up`: a standby, and the primary of a session whose hosts this
// one cannot reach, such as pods.
//
// An agent starts each of them. For a remote primary, a forwarder takes its position in this host's session
// directory (tgfsd/forwarder_daemon.h).
#pragma once

#include "tgfs/launch/health.h"
#include "tgfs/launch/launch_record.h"

namespace tgfs {

// Returns the LaunchRecord::origin of `session`.
std::string format_origin(const SessionDirectory& session);

// As start_front_end. Takes back the front end of the record, if there is one. Returns EALREADY if the host
// has another front end of the record's origin.
Result<std::string> start_remote_front_end(const SessionDirectory& session, const LaunchPlan& plan);
// Connects the session directory, and the mount, to the front ends of the record.
Status start_forwarder(const SessionDirectory& session, const LaunchPlan& plan);

// Starts the standby of `plan` for the front end at `address`, on the host that does not have that one.
// Returns the cause of a failure that leaves the session usable.
Result<MessagesByName> start_standby(const SessionDirectory& session, const LaunchPlan& plan,
                                     const std::string& address);

// For a directory without a roster: starts its front end as the standby of `peer`, which it first restarts if
// necessary, or as the primary if `peer` has no roster either. Returns ESHUTDOWN if the session has ended
// there.
Result<std::string> start_as_standby(const SessionDirectory& session, const LaunchPlan& plan,
                                     const RemoteFrontEnd& peer);

// For a directory without a session: asks the standby's host of `plan` for a session that has lost this
// directory. If there is one, restores its ID, key and record. Returns the cause if that host does not
// answer.
Result<MessagesByName> restore_from_standby(const SessionDirectory& session, const LaunchPlan& plan);

// The same for the hosts of a remote front end. Returns whether it has restored a session.
Result<bool> restore_from_front_end(const SessionDirectory& session, const LaunchPlan& plan);

// Returns whether the host of `address` refuses connections to it within `timeout`.
bool wait_until_port_closes(const std::string& address, Duration timeout);

// Ends `front_end` and the session's mounts on its host, and clears its directory. It keeps a copy of
// `record` there if `should_keep_record` is true.
Status stop_remote_front_end(const SessionDirectory& session, const LaunchRecord& record,
                             const RemoteFrontEnd& front_end, bool should_keep_record, Duration timeout);

// The body of `tgfs forward`: a tunnel (tunnel_control.h) to the front ends of the record.
void run_forwarding_tunnel(const SessionDirectory& session);

}  // namespace tgfs
