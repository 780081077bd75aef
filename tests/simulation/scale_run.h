// Counts the work of a large simulated session.
#pragma once

#include <cstdint>

#include "simulator/random_run.h"

namespace tgfs::simulation {

// Prints the messages, bytes and front-end CPU time of each phase, with 32 ranks a node in 40 scattered
// classes.
RunResult run_at_scale(uint64_t seed, uint32_t node_count, uint32_t machine_count);

}  // namespace tgfs::simulation
