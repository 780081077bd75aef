// The directory of one real process.
#pragma once

#include "provider/entry/entry.h"
#include "provider/process/breakpoints/breakpoint_manager.h"
#include "provider/process/capture/target.h"
#include "provider/process/command_retry.h"
#include "provider/process/control.h"
#include "provider/process/evidence/evidence_files.h"
#include "provider/process/gpu_files.h"
#include "provider/process/python_status.h"
#include "provider/process/status.h"

namespace tgfs::process {

// The state that all entries of a provider share.
struct ProviderState : std::enable_shared_from_this<ProviderState> {
  ProviderState(std::string name, std::string slurm_job)
      : node_name(std::move(name)),
        scanner({std::bind_front(probe_process, node_name)}, std::move(slurm_job),
                [this] { close_cached_files(modules); }) {}

  std::string node_name;
  ProcessScanner scanner;
  EventMonitor events;
  ProcessController controller{node_name, std::bind_front(&EventMonitor::publish_state, &events)};
  CommandRetrier command_retrier;
  CpuUsageTracker cpu_usage;
  ModuleCache modules;
  BreakpointManager breakpoints{controller, events, modules};
  PythonStatusReader python_status;
  ChannelScanner channels;
  ProgressTracker progress;
  GpuReader gpus;

  EvidenceSources get_evidence_sources() { return {scanner, modules, channels}; }
};
using StatePointer = std::shared_ptr<ProviderState>;
using QualifiedRankPointer = std::shared_ptr<const QualifiedRank>;
using Listing = std::vector<DirectoryEntry>;

// `children/` comes from `snapshot`, which saves a scan for each rank of a job, or from a new scan if it is
// null.
EntryPointer make_process_directory(StatePointer state, ProcessPointer process, SnapshotPointer snapshot,
                                    QualifiedRankPointer qualified_rank = nullptr);

}  // namespace tgfs::process
