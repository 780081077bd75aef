// A node server below the tracing anchor inherits the context of the job that has started the anchor. It must
// still act as one that its caller had started.
#pragma once

#include <sys/types.h>

#include <span>
#include <string>

#include "provider/exports/exports.h"

namespace tgfs {

// Returns why the anchor cannot run this node server: it would run another release, export other files, or
// find others at `session_paths`.
Status check_anchor_context(pid_t anchor_pid, std::span<const Export> exports,
                            std::span<const std::string> session_paths);

// Returns `NAME=VALUE` with this process's umask and soft resource limits.
std::string format_settings_variable();
// Applies that variable, as far as the hard limits allow.
void apply_settings_variable();

}  // namespace tgfs
