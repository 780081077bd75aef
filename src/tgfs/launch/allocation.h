// The hosts that a scheduler has given to a job.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/common/codec.h"
#include "base/common/time.h"
#include "tgfs/launch/host_list.h"

namespace tgfs {

inline constexpr Duration kStateQueryTimeout = std::chrono::seconds(10);

enum class Scheduler : uint8_t { kNone, kSlurm, kKubernetes, kFlux, kPbs, kLsf };

struct Allocation {
  Scheduler scheduler = Scheduler::kNone;
  std::string id;  // The job's ID, or the label selector of its pods.
  // The shell command line of `kubectl` or `flux`. It names the cluster, so that `tgfs down` reaches the same
  // one from another environment.
  std::string client_command;
  std::string container;  // Kubernetes: the value of `--container`.

  bool operator==(const Allocation&) const = default;
  TGFS_FIELDS(scheduler, id, client_command, container)
};

// For each host, the shell words that replace `{host}` in a launcher's template.
using HostTargets = std::vector<std::pair<std::string, std::string>>;

struct RunningJob {
  std::string id;  // In the form that the scheduler's launcher takes.
  HostList hosts;
  // The template of the scheduler's own launcher. Empty if it has none that forwards standard input.
  std::string launcher_command;
  HostTargets targets;      // Empty if the launcher takes the hosts' names.
  HostList finished_hosts;  // Pods that match, and have ended or are terminating. They are not in `hosts`.
  std::vector<HostList> components;  // As RemoteSettings::slurm_components. No host is in two.
  std::string start_time;            // Slurm: each run of a requeued job has another.
  std::string client_command;        // If set, replaces that of the Allocation.
  bool has_host_processes = false;   // As RemoteSettings::has_host_processes.
};

// Returns ENOENT if the job has ended or never existed, and another error unless it is running.
Result<RunningJob> query_running_job(const Allocation& allocation, Duration timeout);

enum class AllocationState : uint8_t { kActive, kSuspended, kEnded };

// Returns kActive also if the scheduler does not respond.
AllocationState query_allocation_state(const Allocation& allocation);

// Returns the option of `tgfs up`, such as "--slurm-job".
const char* get_scheduler_option(Scheduler scheduler);
// Returns a text such as "Slurm job 4711".
std::string describe_allocation(const Allocation& allocation);

// Returns `command` behind an `env` that sets `variable` to its current value, if it has one.
std::string pin_variable(const char* variable, const std::string& command);

}  // namespace tgfs
