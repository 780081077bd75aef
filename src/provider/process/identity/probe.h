// Collection of the evidence about one process.
#pragma once

#include <functional>

#include "provider/process/identity/evidence.h"

namespace tgfs::process {

// Reads only /proc/PID/status, which never blocks. The result has no start time, and is null after an exit.
EvidencePointer read_basic_evidence(pid_t pid, Access access);

// `previous` is the last evidence with this PID, or null. Any step can block for as long as the process holds
// a lock on its memory, so `publish` receives the evidence after each. Returns ESRCH if the process has
// exited.
Status probe_process(pid_t pid, const EvidencePointer& previous, std::string_view node_name,
                     const std::function<void(const ProcessEvidence&)>& publish);

}  // namespace tgfs::process
