// Ancestry: where each rank's variables enter the process tree.
#pragma once

#include <set>

#include "provider/process/identity/process_tree.h"

namespace tgfs::process {

enum class Parentage : uint8_t {
  kLauncher,      // The claim's launcher is the nearest launcher above it.
  kOriginal,      // It has the parent that started it, as far as is known.
  kMaybeAdopted,  // Its parent is exiting, or is an init process, which may also have started it.
  kAdopted,       // Its parent has exited.
};

// The processes that share one claim by inheritance: a rank with its wrappers and workers, or an orphan.
struct Task {
  RankClaim claim;
  const ProcessInfo* root = nullptr;  // The outermost process with the claim.
  std::set<pid_t> member_pids;        // `root` and its descendants, without those of other tasks.
  Parentage parentage = Parentage::kOriginal;
  const ProcessInfo* launcher = nullptr;  // The nearest launcher above `root`, if any.
  bool has_inner_job = false;             // A descendant is a task of another job.
  bool is_superseded = false;             // Descendants are the ranks of a job with this job's name.

  bool is_adopted() const { return parentage >= Parentage::kMaybeAdopted; }
};

// Returns the tasks in the order of their roots' start.
std::vector<Task> find_tasks(const ProcessTree& tree);

}  // namespace tgfs::process
