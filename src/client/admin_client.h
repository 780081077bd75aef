// Administration of a running session through its front end's client socket.
#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/common/daemon_info.h"
#include "base/common/error.h"
#include "base/common/stop_policy.h"
#include "base/common/time.h"

namespace tgfs {

class Connection;

// A call that exceeds its `timeout` returns ETIMEDOUT. Calls continue at a successor of the front end, except
// for `shut_down`.
class AdminClient {
 public:
  static constexpr Duration kDefaultTimeout = std::chrono::seconds(5);

  // Returns ECONNREFUSED if no front end runs in `session_directory`.
  static Result<AdminClient> connect(const std::string& session_directory);

  // Returns the front end, then every daemon of the roster.
  Result<std::vector<DaemonStatus>> get_topology(Duration timeout = kDefaultTimeout);
  Result<Counters> get_counters(Duration timeout = kDefaultTimeout);
  // Takes the daemons of the set `names` off the roster.
  Status remove_daemons(const std::string& names, Duration timeout = kDefaultTimeout);
  // Ends the session, and waits until the front end has closed the connection.
  Result<ShutdownReport> shut_down(StopPolicy stop_policy, Duration timeout = std::chrono::seconds(30));

 private:
  AdminClient(std::shared_ptr<Connection> connection, std::string session_directory)
      : connection_(std::move(connection)), session_directory_(std::move(session_directory)) {}

  std::shared_ptr<Connection> connection_;
  std::string session_directory_;
};

}  // namespace tgfs
