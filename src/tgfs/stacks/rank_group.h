// The files `status` and `events` of a fixed set of processes, for `tgfs watch`.
#pragma once

#include <memory>

#include "client/client.h"
#include "tgfs/stacks/failure_tracker.h"
#include "tgfs/stacks/options.h"

namespace tgfs::stacks {

// A member that is in none of the first three sets did not answer.
struct RankStates {
  RangeSet live_ranks;
  RangeSet exited_ranks;
  RangeSet stale_ranks;    // Its node server has restarted, or it is a wrapper that has started its program.
  RangeSet command_ranks;  // Those of `live_ranks` that may be only one of the commands of a script.
  RangeSet program_ranks;  // Those that are known to be more. An exiting process can be in neither set.
  RangeSet absent_ranks;   // No members, although their node has answered.
  RangeSet unreachable_ranks;  // No members, and possibly on a node that did not answer.
  bool is_complete = true;
  bool has_remainder = false;  // The wrapper or an orphan of an absent rank still runs.
};

// The events of a member that is in neither of the last two sets are lost.
struct EventBatch {
  std::vector<RankEvent> events;
  RangeSet members;
  RangeSet ok_ranks;
  RangeSet unreachable_ranks;  // A node that returns still has their events.
};

class RankGroup {
 public:
  virtual ~RankGroup() = default;

  virtual Result<RankStates> read_states() = 0;
  // A rank that has exited since the creation of this object becomes no member of `events`.
  virtual Status open_events() = 0;
  // Waits for an event, for a change of the reachable members, or for about the timeout.
  virtual Result<EventBatch> read_events() = 0;
};

// Has the current ranks of `options`. The arguments outlive the result.
Result<std::unique_ptr<RankGroup>> open_rank_group(client::Session& session, const Options& options,
                                                   RankNames& names);

// Whether the error of a call says only that the session is busy or briefly unreachable.
bool is_transient_failure(int code);

// Whether `message` is the cause of an absent rank whose wrapper or orphan still runs.
bool describes_remainder(std::string_view message);

}  // namespace tgfs::stacks
