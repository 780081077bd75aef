// Runs a range of seeds of the deterministic simulator. See docs/testing.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "scale_run.h"
#include "simulator/random_run.h"

int main(int argc, char** argv) {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  tgfs::simulation::ScaleOptions scale;
  bool is_tracing = false;
  bool has_overload = false;
  CLI::App app("Runs the daemons' state machines under seeded faults, and checks every promise.");
  app.add_option("--seed", first_seed, "The first seed");
  app.add_option("--count", seed_count, "The number of consecutive seeds");
  app.add_flag("--trace", is_tracing, "Print every fault, message and result");
  app.add_flag("--overload", has_overload, "Add bursts of calls, which are queued, batched and pruned");
  app.add_option("--scale", scale.node_count, "Count the work of each operation on this many nodes instead");
  app.add_option("--machines", scale.machine_count, "The machines that the daemons of --scale share")
      ->check(CLI::PositiveNumber);
  app.add_flag("--shuffle", scale.is_shuffled, "Give the nodes of --scale their ranks in a random order");
  CLI11_PARSE(app, argc, argv);

  uint64_t failure_count = 0;
  std::map<std::string, uint64_t> totals;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const auto result = scale.node_count > 0 ? tgfs::simulation::run_at_scale(seed, scale)
                                             : tgfs::simulation::run_seed(seed, is_tracing, has_overload);
    for (const auto& [name, count] : result.counts) totals[name] += count;
    if (!result.violation) continue;
    ++failure_count;
    fmt::print("seed {}: {}\n", seed, *result.violation);
    std::fflush(stdout);
  }
  fmt::print("{} of {} seeds failed;", failure_count, seed_count);
  for (const auto& [name, count] : totals) fmt::print(" {}={}", name, count);
  fmt::print("\n");
  return failure_count == 0 ? 0 : 1;
}
