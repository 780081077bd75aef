// `tgfs remove`.
#pragma once

#include <string>

#include "runtime/session/session_directory.h"

namespace tgfs {

// Takes the daemons of the set `names` off the roster. After an unfinished `tgfs down`, gives up their
// confirmation instead. The caller holds the launch lock.
Status remove_daemons(const SessionDirectory& session, const std::string& names);

}  // namespace tgfs
