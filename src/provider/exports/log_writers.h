// Finds the descriptors through which this user's processes on this host can write to a file.
#pragma once

#include "provider/exports/inode.h"

namespace tgfs {

// Whether `link`, which is /proc/PID/fd/NUMBER, has `inode` open for writing. Waits for no file system.
bool is_writer_link(const std::string& link, const Inode& inode);

// Returns such a link. Reads every descriptor of the user, so it must not run on the event loop.
std::optional<std::string> find_writer_link(const Inode& inode);

}  // namespace tgfs
