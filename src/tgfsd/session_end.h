// The end of a session that no `tgfs down` of this host directs.
#pragma once

#include "runtime/session/session_directory.h"

namespace tgfs {

inline constexpr Duration kSessionEndTimeout = std::chrono::seconds(20);

// Ends the session as the client of the non-blocking `stream`. Blocks for up to kSessionEndTimeout.
Status request_session_end(FileDescriptor stream);

// Ends the mounts and clears the directory of a session that has ended, unless a command of this host has
// ended it, which may still need the state.
void clear_ended_session(const SessionDirectory& session);

}  // namespace tgfs
