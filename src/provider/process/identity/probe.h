// Collection of the information about one process.
#pragma once

#include <functional>

#include "provider/process/identity/process_tree.h"

namespace tgfs::process {

// Reads only /proc/PID/status, which never blocks. The result has no start time, and is null after an exit.
ProcessInfoPointer read_basic_info(pid_t pid, Access access);

// `previous` is the last information with this PID, or null. Any step can block for as long as the process
// holds a lock on its memory, so `publish` receives the information after each. Returns ESRCH if the process
// has exited.
Status probe_process(pid_t pid, const ProcessInfoPointer& previous, std::string_view node_name,
                     const std::function<void(const ProcessInfo&)>& publish);

}  // namespace tgfs::process
