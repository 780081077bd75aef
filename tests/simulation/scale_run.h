// Counts the work of a large simulated session.
#pragma once

#include <cstdint>

#include "simulator/random_run.h"

namespace tgfs::simulation {

struct ScaleOptions {
  uint32_t node_count = 0;
  uint32_t machine_count = 100;
  bool is_shuffled = false;  // As in ModelOptions.
};

// Prints the messages, bytes and front-end CPU time of each phase, with 32 ranks a node in 40 scattered
// classes.
RunResult run_at_scale(uint64_t seed, const ScaleOptions& options);

}  // namespace tgfs::simulation
