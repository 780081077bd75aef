// One seeded run: a random cluster, clients and faults, then recovery.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace tgfs::simulation {

struct RunResult {
  std::optional<std::string> violation;
  std::map<std::string, uint64_t> counts;  // Of events, operations, and members by outcome.
};

// `has_overload` adds bursts of calls with different selectors, and lowers the thresholds of admission and
// pruning to the size of the cluster.
RunResult run_seed(uint64_t seed, bool is_tracing, bool has_overload = false);

}  // namespace tgfs::simulation
