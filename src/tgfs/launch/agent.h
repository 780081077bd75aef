// `tgfs agent`: starts or ends a session's daemons on one host (launch/agent_protocol.h).
#pragma once

#include <string>

#include "base/common/error.h"

namespace tgfs {

Status run_agent();

std::string get_relay_name(const std::string& host);

// Explains how Yama restricts stack reads on this host. Empty if it does not.
std::string explain_ptrace_restriction();

}  // namespace tgfs
