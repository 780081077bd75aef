// The provider of this machine's real processes (module tgfs_process).
#pragma once

#include <memory>
#include <string>

#include "provider/entry/entry.h"
#include "provider/process/stop_record.h"

namespace tgfs {

class RealProcessProvider : public ProcessProvider {
 public:
  // Adopts the processes that a killed provider has left in `record`, and records later stops for the next
  // one.
  virtual void attach_stop_record(process::StopRecord record) = 0;
};

// Presents the current user's processes as `proc/PID/` and `jobs/JOB/RANK/`. `node_name` appears in `status`.
// A nonempty `slurm_job` leaves out the jobs that belong to another Slurm job.
// Does no I/O and starts no thread. Entries may outlive the provider.
//
// Reads use ptrace on the calling thread, so no other thread may wait for an unspecified child
// (`waitpid(-1)`).
std::unique_ptr<RealProcessProvider> create_real_process_provider(std::string node_name,
                                                                  std::string slurm_job = {});

}  // namespace tgfs
