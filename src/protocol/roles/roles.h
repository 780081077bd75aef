// The state machines of the three daemon roles.
//
// Every daemon listens. A relay or node server opens a link only to join, directly or through a relay; the
// front end plans the tree, and each parent connects to its children. When a relay fails, its parent connects
// to that relay's children.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/common/daemon_info.h"
#include "base/common/environment.h"
#include "base/common/stop_policy.h"
#include "protocol/front_end/group_service.h"
#include "protocol/front_end/load_limits.h"
#include "protocol/overlay/daemon_config.h"
#include "protocol/overlay/roster.h"
#include "provider/entry/entry.h"

namespace tgfs {

class Replicator;

struct NodeConfig {
  EntryPointer root;  // As ProcessProvider::end_stops. Optional.
  std::function<Result<std::vector<std::string>>(StopPolicy)> end_stops;
};

struct FrontEndConfig {
  uint64_t epoch = 1;  // Greater at each start of the session's front end.
  // Of the wall clock. It exceeds the operation numbers and generations of all earlier front ends, also of
  // those whose state is lost.
  uint64_t start_time_us = 0;
  uint32_t fan_out = 32;
  std::vector<std::string> expected_nodes;  // In the roster before they join. Neighbors should share a relay.
  bool has_fixed_port = false;              // So daemons of an earlier front end can reach this one.
  RosterRecord saved_record;                // The last one of a session at this address that has not ended.
  // What the previous front end passed to `save_roster`. If it is complete, this one takes its daemons back.
  std::string saved_roster;
  std::function<Status(const RosterUpdate& update)> save_roster;  // Optional. Runs on any thread.
  int64_t max_unrecorded_node_count = -1;                         // See Roster.
  std::function<Status(const DaemonIdentity&)> check_join;        // Optional. An error refuses the daemon.
  ParallelRunner run_tasks = run_serially;                        // For large results.
  LoadLimits load_limits;
  // Optional. Runs when another front end has taken over the session, or may have the journal that this one
  // lacks. The front end then exits with ESTALE.
  std::function<void(const ContactReport& report)> on_successor;
};

class FrontEnd : public StateMachine, public SessionService {
 public:
  virtual GroupService& get_group_service() = 0;
  virtual Replicator& get_replicator() = 0;
};

// `environment` outlives the state machine.
Result<std::unique_ptr<FrontEnd>> create_front_end(Environment& environment, DaemonConfig config,
                                                   FrontEndConfig front_end_config);
std::unique_ptr<StateMachine> create_relay(Environment& environment, DaemonConfig config);
std::unique_ptr<StateMachine> create_node_server(Environment& environment, DaemonConfig config,
                                                 NodeConfig node_config);

}  // namespace tgfs
