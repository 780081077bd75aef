// The end of a session.
#pragma once

#include "base/common/stop_policy.h"
#include "protocol/front_end/group_service.h"

namespace tgfs {

class SessionControl : public SessionService {
 public:
  // As shut_down, with every policy and the unresolved stops.
  virtual void end_session(StopPolicy stop_policy, Callback<ShutdownReport> on_done) = 0;
};

}  // namespace tgfs
