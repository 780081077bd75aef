// The provider of this machine's real processes (module tgfs_process).
#pragma once

#include <memory>
#include <string>

#include "provider/entry/entry.h"
#include "provider/process/stop_table.h"

namespace tgfs {

class RealProcessProvider : public ProcessProvider {
 public:
  // Sets the session and the incarnation under which the stop table records later holders.
  virtual void set_stop_identity(const StopHolder& identity) = 0;
};

// Presents the current user's processes as `proc/PID/` and `jobs/JOB/RANK/`. `node_name` appears in `status`.
// A nonempty `slurm_job` leaves out the jobs that belong to another Slurm job.
// Starts no thread. Entries may outlive the provider.
//
// Reads use ptrace on the calling thread, so no other thread may wait for an unspecified child
// (`waitpid(-1)`).
std::unique_ptr<RealProcessProvider> create_real_process_provider(std::string node_name,
                                                                  std::string slurm_job = {});

}  // namespace tgfs
