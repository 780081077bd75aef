// What remains to be done after the front end of a session has shut down. `tgfs down` saves it, so that a
// later command can finish the work.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/common/daemon_info.h"
#include "base/common/stop_policy.h"
#include "runtime/session/session_directory.h"

namespace tgfs {

// Stands for the nodes of a session whose roster is not available.
inline constexpr const char* kUnknownNodes = "unknown_nodes";

struct ShutdownRecord {
  StopPolicy stop_policy = StopPolicy::kResumeProven;
  std::vector<std::string> login_hosts;        // Where an agent has yet to end the daemons.
  std::vector<std::string> unconfirmed_nodes;  // They may have stopped processes.
  std::vector<std::string> removed_nodes;      // Those of `unconfirmed_nodes` that the user has given up.
  std::vector<DaemonIdentity> unconfirmed_daemons;  // No relay confirms.
  std::vector<std::string> unresolved_nodes;  // They have confirmed, but `down --resume` has work there.

  TGFS_FIELDS(stop_policy, login_hosts, unconfirmed_nodes, removed_nodes, unconfirmed_daemons,
              unresolved_nodes)
};

inline Status save_shutdown_record(const SessionDirectory& session, const ShutdownRecord& record) {
  return session.save_state(SavedState::kShutdownRecord, encode_value(record));
}

inline std::optional<ShutdownRecord> load_shutdown_record(const SessionDirectory& session) {
  auto record = session.load_state(SavedState::kShutdownRecord).and_then(decode_value<ShutdownRecord>);
  return record ? std::optional(std::move(*record)) : std::nullopt;
}

}  // namespace tgfs
