// Where daemons keep their logs on a host that has no session directory.
#pragma once

#include <string>
#include <string_view>

#include "base/common/error.h"

namespace tgfs {

// Returns `/tmp/tgfs-logs-UID`.
std::string get_host_log_directory();
// Creates that directory. Returns EACCES if the name exists, and is not a private directory of this user.
Status create_host_log_directory();

// Returns `<directory>/<name>.log`.
std::string build_log_path(std::string_view directory, std::string_view name);

}  // namespace tgfs
