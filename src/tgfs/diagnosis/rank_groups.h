// The ranks of a job by their state and position.
#pragma once

#include "tgfs/diagnosis/diagnosis.h"
#include "tgfs/diagnosis/rank_state.h"

namespace tgfs::diagnosis {

struct RankGroup {
  RangeSet ranks;
  Finding finding;  // Of its lowest rank. The chain is empty for ranks that exited.
  // Those of the ranks whose lock, pipe or socket has another rank as its peer.
  std::vector<std::pair<RangeSet, evidence::Wait>> peer_waits;

  bool has_exited() const { return finding.chain.empty(); }
  bool awaits_device() const {
    return finding.state == State::kCommunicates && finding.call && finding.call->awaits_device;
  }
  bool is_in_collective() const {
    return finding.call && finding.call->kind == evidence::CallKind::kCollective;
  }
};

// In ascending order of state, and then the ranks that exited. The result points into `observation`.
std::vector<RankGroup> group_ranks(const Observation& observation);

}  // namespace tgfs::diagnosis
