// Wrappers such as `script`, `nsenter` and `runuser` stop themselves when their child stops, and then await a
// SIGCONT of their own. Takes no mutex.
#pragma once

#include "provider/process/process.h"

namespace tgfs::process {

bool has_stopped_parent(const Process& process);

// Sends SIGCONT to the process, and to its successive parents while they rest in their own call that sent
// SIGSTOP.
Status resume_with_wrappers(const Process& process);

}  // namespace tgfs::process
