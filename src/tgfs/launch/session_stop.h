// Ends a session, whatever state its daemons are in.
#pragma once

#include <string>

#include "client/admin_client.h"
#include "runtime/session/session_directory.h"

namespace tgfs {

// Ends every daemon, removes the mount and clears the session's state. Returns the folded names of the real
// nodes that once joined and did not confirm: processes that they stopped may still be stopped.
Result<std::string> stop_session(const SessionDirectory& session, bool should_resume);

// Takes the daemons of the set `names` off the roster, and records the nodes among them for `stop_session`.
Status remove_daemons(const SessionDirectory& session, AdminClient& client, const std::string& names);

// Removes the mount that a dead front end of `session` left.
Status remove_stale_mount(const SessionDirectory& session);

}  // namespace tgfs
