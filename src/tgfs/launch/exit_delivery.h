// Ends the daemons that the tree did not reach at the end of their session.
//
// Such a daemon cannot tell an ended session from a crashed front end, for whose successor it must wait.
#pragma once

#include <functional>
#include <vector>

#include "base/common/daemon_info.h"
#include "base/common/stop_policy.h"
#include "base/common/time.h"
#include "runtime/session/session_key.h"

namespace tgfs {

// Runs `retry` in a process `tgfs-down`, which outlives the caller, and says that it tries to end `names`.
Status start_background_retry(const std::vector<std::string>& names, Duration timeout,
                              const std::function<void()>& retry);

// Tells each of `daemons` to exit. If some neither do so nor refuse the connection within a second of the
// others, names them and leaves a process behind that keeps trying for `timeout`. Returns those.
Result<std::vector<DaemonIdentity>> deliver_exits(std::vector<DaemonIdentity> daemons, const SessionKey& key,
                                                  StopPolicy stop_policy, Duration timeout);

}  // namespace tgfs
