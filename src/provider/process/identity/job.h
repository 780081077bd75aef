// One job's ranks on this node, and the decision among the tasks that claim each.
#pragma once

#include "provider/entry/entry.h"
#include "provider/process/identity/tasks.h"

namespace tgfs::process {

// What a later decision needs to know about a rank. It outlives the rank's process.
struct RankMemory {
  uint64_t process_key = 0;
  uint64_t root_key = 0;  // Of its task.
  uint64_t signature = 0;
  ProgramKind kind = ProgramKind::kOther;
  bool has_library = false;  // See CommunicationLibrary.
  uint32_t job_size = 0;
};

struct Job {
  // Invariant: a rank that a task claims is in exactly one of `rank_pids` and `description.absent_ranks`.
  std::map<uint32_t, pid_t> rank_pids;
  JobRanks description;
  std::set<std::string> aliases;
  std::string slurm_job;
  // False if only orphans remain. The name then still resolves, so that the causes reach a reader.
  bool is_listed = false;

  std::map<uint32_t, RankMemory> memory;
  // By process key, the parent that each descendant of a rank had. With another parent, it is an orphan.
  std::map<uint64_t, pid_t> worker_parents;

  // `cause` continues the words "rank N".
  void add_absent_rank(uint32_t rank, int code, std::string_view cause) {
    rank_pids.erase(rank);
    description.absent_ranks.push_back({rank, {code, fmt::format("rank {} {}", rank, cause)}});
  }
};

// `tasks` claim ranks of one job. `previous` is the last result for that job. Returns nothing if the tasks
// only launch other jobs.
std::optional<Job> identify_ranks(const ProcessTree& tree, const std::vector<const Task*>& tasks,
                                  const Job& previous);

// Returns why `process` has no claim although it may be a rank, or nothing if it was readable.
std::optional<Error> explain_access(const ProcessInfo& process);

}  // namespace tgfs::process
