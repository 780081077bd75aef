// `tgfs remove`, and the list of removed daemons that it keeps for `tgfs down`.
#pragma once

#include <string>
#include <vector>

#include "base/common/daemon_info.h"
#include "runtime/session/session_directory.h"

namespace tgfs {

// Takes the daemons of the set `names` off the roster. After an unfinished `tgfs down`, gives up their
// confirmation instead. The caller holds the launch lock.
Status remove_daemons(const SessionDirectory& session, const std::string& names);

// Returns the name, role, address and incarnation of each removed daemon that had joined.
std::vector<DaemonIdentity> load_removed_daemons(const SessionDirectory& session);

}  // namespace tgfs
