// Ends a session, whatever state its daemons are in.
#pragma once

#include <string>

#include "base/common/stop_policy.h"
#include "runtime/session/session_directory.h"

namespace tgfs {

// Each field is a folded set of names.
struct StopOutcome {
  std::string unconfirmed_nodes;  // Real nodes where processes that the session stopped may still be stopped.
  std::string pending_nodes;      // Those of them that were not reached, for which the session's state stays.
  std::string unreached_daemons;
  std::string
      unreached_front_ends;  // Their hosts. The state stays for them too, but a new session may replace it.
  std::string unresolved_paths;  // As in ShutdownReport.
  std::string unresolved_nodes;
};

// Ends every daemon and removes the mount. Clears the session's state unless a node is pending or unresolved;
// a further call then continues the work. The caller holds the launch lock.
Result<StopOutcome> stop_session(const SessionDirectory& session, StopPolicy stop_policy);

// The same for a session that the caller has just started. The processes that it has taken over stay stopped,
// and the directory then keeps the ID by which `down` finds them.
Result<StopOutcome> undo_launch(const SessionDirectory& session);

// The same for a session that a new one replaces, which takes over the stopped processes that remain. The
// directory keeps the ID. Returns EBUSY if a node is pending.
Status end_previous_session(const SessionDirectory& session);

// Returns EBUSY if `session` is a copy of a directory whose front end runs on this host.
Status check_not_copy(const SessionDirectory& session);

// Ends what remains on this host of sessions whose directory at this path was deleted or emptied. Returns
// whether there were any.
Result<bool> end_deleted_sessions(const SessionDirectory& session, StopPolicy stop_policy);

// Names the commands that end a session which has `pending_nodes`.
std::string explain_pending_nodes(const std::string& pending_nodes);

// Names the processes that stay stopped, and the command that resumes them.
std::string explain_unresolved_stops(const StopOutcome& outcome);

// Removes the mount that a dead front end of `session` left.
Status remove_stale_mount(const SessionDirectory& session);

}  // namespace tgfs
