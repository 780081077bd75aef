// The one table of launchers: their variables, their programs and the names of their jobs.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/sets/name_set.h"

namespace tgfs::process {

// If one process introduces the variables of several launchers, the first in this order names the job.
enum class Launcher : uint8_t {
  kTorchrun,
  kTorch,  // PyTorch's variables without torchrun.
  kOpenMpi,
  kIntelMpi,
  kHydra,
  kFlux,
  kPals,
  kSlurm,
  kPmi,
  kJax,   // Only without another claim.
  kTgfs,  // Starts no ranks, and is no rank.
};

// The rank that a process's variables name. Wrappers and workers inherit it, so it does not prove that the
// process is that rank.
struct RankClaim {
  Launcher launcher = Launcher::kPmi;
  std::string job_name;    // Equal on every host. Empty for kHydra, whose job only the proxy knows.
  std::string short_name;  // `job_name` without the suffix that distinguishes it from other jobs.
  uint32_t rank = 0;
  uint32_t job_size = 0;  // 0 if unknown.
  uint32_t attempt = 0;
  bool is_from_launcher = false;  // A variable is set that only the real launcher sets.
  bool has_loopback_address = false;
  std::string spawn_node_name;  // This node, if MPICH's MPI_Comm_spawn has started the rank.

  bool operator==(const RankClaim&) const = default;
};

struct EnvironmentClaims {
  std::vector<RankClaim> claims;             // In the order of Launcher.
  std::string slurm_job;                     // Of a heterogeneous job, the ID of its first component.
  std::map<Launcher, RangeSet> local_ranks;  // Of each claim's job, the ranks that this node is known to run.
};

// `environment` has the format of /proc/PID/environ. `node_name` distinguishes jobs that are confined to one
// host and have no other unique name.
EnvironmentClaims parse_rank_claims(std::string_view environment, std::string_view node_name);

struct LauncherProgram {
  Launcher launcher = Launcher::kPmi;
  std::string job_name;  // Only of MPICH's proxy.
};

// Returns nothing unless the process starts ranks. `command` is the kernel's name for it.
std::optional<LauncherProgram> find_launcher_program(std::string_view command,
                                                     std::span<const std::string> arguments);

}  // namespace tgfs::process
