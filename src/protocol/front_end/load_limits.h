// The thresholds of a front end's admission and pruning. The deterministic simulator lowers them, so
// that its small sessions take the paths of large ones.
#pragma once

#include <cstdint>

namespace tgfs {

struct LoadLimits {
  // The operations in flight of one lane ask at most this many nodes in total, or twice the session's.
  uint64_t min_window_size = 4096;
  // An operation that asks at most this many nodes, or a sixteenth of the session's, is in a small lane.
  uint64_t max_small_node_count = 128;
  // Up to this many nodes, one level of the tree asks them all, so an open is not pruned.
  uint64_t max_unpruned_node_count = 32;
};

}  // namespace tgfs
