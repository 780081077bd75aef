// What the end of a session does with the processes that it has stopped.
#pragma once

#include <cerrno>
#include <cstdint>
#include <string>
#include <vector>

#include "base/common/daemon_info.h"

namespace tgfs {

// The session's leases end under each policy.
enum class StopPolicy : uint8_t {
  kLeaveStopped,    // `down --leave-stopped`: no session resumes them by itself.
  kResumeProven,    // `down`: resumes those whose stop is proven to be the session's, and names the unproven.
  kResumeUnproven,  // `down --resume`: resumes the unproven ones too.
  kKeepHolders,     // Only a node server ends. Its successor or `down` finds the holders in the stop table.
};

// Of a node's failure at a shutdown. Its message has one of ShutdownReport::unresolved_paths on each line.
inline constexpr int kUnresolvedStopCode = EOWNERDEAD;

struct ShutdownReport {
  // Folded sets of names.
  std::string unconfirmed_nodes;
  std::string unresolved_nodes;
  std::vector<std::string> unresolved_paths;  // Of the processes whose stop may be another program's.
  std::vector<DaemonIdentity> removed_nodes;  // Those that had joined.
  std::string standby_address;                // Empty without a standby.

  TGFS_FIELDS(unconfirmed_nodes, unresolved_nodes, unresolved_paths, removed_nodes, standby_address)
};

}  // namespace tgfs
