// The pods of `--kubernetes`.
#pragma once

#include "tgfs/launch/allocation.h"

namespace tgfs {

// Returns `kubectl_command` with the options that select its current cluster, and `namespace_name` or else
// its current namespace, whatever the user makes current later.
Result<std::string> pin_kubectl_command(const std::string& kubectl_command, const std::string& namespace_name,
                                        Duration timeout);

// As query_running_job. Ready pods come first, and pending ones last.
Result<RunningJob> query_pods(const Allocation& allocation, Duration timeout);

}  // namespace tgfs
