// Runs agents on many hosts as one Slurm job step.
#pragma once

#include "tgfs/launch/agent_protocol.h"

namespace tgfs {

inline constexpr Duration kStateQueryTimeout = std::chrono::seconds(10);

struct SlurmJob {
  std::string id;  // The plain number that `srun --jobid` takes, also for an element of an array.
  HostList hosts;
  std::vector<HostList> components;  // As RemoteSettings::slurm_components. No host is in two.
  std::string start_time;            // In seconds since 1970. Each run of a requeued job has another.
};

// Returns an error unless `job` is running.
Result<SlurmJob> query_slurm_job(const std::string& job, Duration timeout);

// Returns a state such as `RUNNING`, or ENOENT if Slurm does not know `job`.
Result<std::string> query_job_state(const std::string& job);

enum class AllocationState : uint8_t { kActive, kSuspended, kEnded };

// Returns kActive also if Slurm does not answer.
AllocationState query_allocation_state(const std::string& job);

// As launch_with_ssh. srun stays, as a process of the session, until the daemons exit.
Status launch_with_srun(const SessionDirectory& session, const AgentRequest& request,
                        const ReportHandler& on_report);

}  // namespace tgfs
