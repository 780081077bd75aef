// The start of a node server below the tracing anchor (runtime/anchor/protocol.h).
#pragma once

#include <optional>

#include <string>
#include <vector>

#include "tgfsd/options.h"

namespace tgfs {

// If the ranks of this host have an anchor, has it run the node server with `arguments`, and returns that
// one's exit status. Returns nothing if this process should be the node server itself, and sets `warning` if
// it cannot use an anchor.
std::optional<int> run_below_anchor(std::vector<std::string> arguments, const DaemonOptions& options,
                                    std::string& warning);

// The anchor's job can have a private /tmp, in which `tgfs down` would find no stop. Does nothing without an
// anchor. Follows a node server's `--detach`, and precedes its readiness, until which the caller waits.
void share_stops_with_caller();

}  // namespace tgfs
