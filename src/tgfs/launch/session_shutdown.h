// One pass that ends what remains of a session, on every host.
#pragma once

#include "tgfs/launch/launch_record.h"
#include "tgfs/launch/session_stop.h"

namespace tgfs {

// As stop_session, but leaves the ID in the directory.
Result<StopOutcome> run_shutdown(const SessionDirectory& session, StopPolicy stop_policy);

// Returns the daemons of the saved roster that are not simulated.
std::vector<DaemonIdentity> load_real_daemons(const SessionDirectory& session, const LaunchPlan& plan);

// Takes over this host's stopped processes from the directory's previous session. Idempotent.
Status adopt_previous_stops(const LaunchRecord& record);

}  // namespace tgfs
