// `--user`: root acts as another user.
#pragma once

#include <string>

#include "base/common/error.h"

namespace tgfs {

// Irrevocably takes the identity and the groups of `user`, a name or a number, and replaces the environment
// with one that the user may see. Does nothing for the current user. Precedes every thread and file access.
Status switch_user(const std::string& user);

}  // namespace tgfs
