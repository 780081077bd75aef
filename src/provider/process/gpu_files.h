// The contents of `gpu`, `gpu_stack`, `nccl_id` and `nccl_status`.
#pragma once

#include "provider/entry/file_query.h"
#include "provider/gpu/debugger.h"
#include "provider/gpu/nvml.h"
#include "provider/process/evidence/descriptor_waits.h"

namespace tgfs::process {

// Thread-safe.
class GpuReader {
 public:
  // The members of one operation share one query of NVML.
  Result<std::string> read_devices(const Process& process, const ReadTimes& times);
  Result<std::string> read_kernel_stack(const Process& process, const ReadTimes& times);

 private:
  gpu::NvmlReader nvml_;
  SharedScan<Result<gpu::Inventory>> inventory_;
  gpu::KernelDebugger debugger_;
};

// Returns a line `PID@ADDRESS` for each address at which the process listens. NCCL names it by one of them.
Result<std::string> read_nccl_ids(const Process& process, const EvidenceSources& sources);

// Queries NCCL's RAS service if `process` is rank 0, so that a read of all ranks is one query. Connects only
// to an address whose every listener belongs to a rank of that job: all jobs of a user share the default
// port. The query can crash ranks that are creating a communicator (journal/nccl-status.md).
std::string read_nccl_status(const Process& process, const EvidenceSources& sources, TimePoint deadline);

}  // namespace tgfs::process
