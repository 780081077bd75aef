// Collection of the information about one process.
#pragma once

#include <functional>

#include "provider/process/identity/process_tree.h"

namespace tgfs::process {

// Reads only /proc/PID/status, which never blocks. The result has no start time, and is empty after an exit.
std::optional<ProcessInfo> read_basic_info(pid_t pid, Access access);

// Returns nothing unless the process exists and /proc hides it. The result has no parent and no start time.
std::optional<ProcessInfo> read_hidden_info(pid_t pid);

using InfoPublisher = std::function<void(const ProcessInfo&)>;

// `previous` is the last information with this PID, or null. Any step can block for as long as the process
// holds a lock on its memory, so `publish` receives the information after each. The last is of one program,
// even if the process calls exec or exits meanwhile. Returns ESRCH if the process no longer exists.
Status probe_process(std::string_view node_name, pid_t pid, const ProcessInfoPointer& previous,
                     const InfoPublisher& publish);

}  // namespace tgfs::process
