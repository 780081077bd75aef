// What every role derives from its options before it starts: the key, the addresses and the log.
#pragma once

#include <memory>
#include <optional>

#include "protocol/roles/roles.h"
#include "runtime/session/session_directory.h"
#include "runtime/transport/socket_address.h"
#include "runtime/transport/tls_context.h"
#include "runtime/transport/worker_pool.h"
#include "tgfsd/options.h"
#include "tgfsd/process_setup.h"

namespace tgfs {

struct DaemonSettings {
  DaemonConfig config;  // Its identity has no PID, address or incarnation yet.
  SocketAddress listen_address;
  Duration join_timeout{};
  WorkerPoolLimits worker_limits;
  uint64_t memory_budget_bytes = 0;  // 0 selects the default of the daemon's role.
  std::shared_ptr<const TlsContext> tls_context;
  std::string key_file;                       // Absolute. Empty unless --key-file names a file.
  DaemonLog* log = nullptr;                   // Null in a simulation's supervisor.
  std::string log_directory;                  // Empty unless the log is in a directory of tgfs.
  std::optional<SessionDirectory> session;    // The daemon ends when this is deleted.
  std::shared_ptr<SessionLock> session_lock;  // Only for the front end.
  // Optional. As DaemonConfig::on_join.
  std::function<void(const DaemonIdentity&, uint64_t replaced_incarnation)> on_admission;
  // Optional. Runs after the event loop has ended.
  std::function<void(const Status& exit_status)> on_exit;
};

// How often a daemon checks whether its session directory still exists.
inline constexpr auto kSessionCheckInterval = std::chrono::seconds(2);

Result<DaemonSettings> load_settings(const DaemonOptions& options, Startup& startup);

}  // namespace tgfs
