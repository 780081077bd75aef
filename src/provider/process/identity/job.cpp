#include "provider/process/identity/job.h"

#include "base/common/text.h"
#include "provider/process/identity/role.h"

namespace tgfs::process {
namespace {

using Processes = ProcessTree::Processes;

// The ranks of a job made by hand start within this many clock ticks of each other.
constexpr uint64_t kMaxStartSpreadTicks = 500;

// Bounds the work that false variables can cause.
constexpr uint64_t kMaxLocalRankCount = 4096;

// A process that can be a rank.
struct Candidate {
  const Task* task = nullptr;
  const ProcessInfo* process = nullptr;

  uint32_t get_rank() const { return task->claim.rank; }
};
using Candidates = std::vector<Candidate>;

std::string describe_process(const ProcessInfo& process) {
  return fmt::format("PID {} ({})", process.pid, escape_control_characters(process.stat.command));
}

std::string describe_candidates(const Candidates& candidates) {
  constexpr size_t kMaxNamedCount = 8;
  std::vector<std::string> descriptions;
  for (const Candidate& candidate : candidates) {
    if (descriptions.size() < kMaxNamedCount) descriptions.push_back(describe_process(*candidate.process));
  }
  if (candidates.size() > kMaxNamedCount)
    descriptions.push_back(fmt::format("{} more", candidates.size() - kMaxNamedCount));
  return fmt::format("{}", fmt::join(descriptions, ", "));
}

class RankIdentifier {
 public:
  RankIdentifier(const ProcessTree& tree, const std::vector<const Task*>& tasks, const Job& previous)
      : tree_(tree), tasks_(tasks), previous_(previous) {}

  std::optional<Job> identify_all() && {
    if (!collect_candidates()) return std::nullopt;
    reject_candidates([&](const Candidate& candidate) { return is_orphan(candidate); });
    reject_candidates([&](const Candidate& candidate) { return is_unlike_other_ranks(candidate); });
    std::map<uint32_t, Candidates> candidates_by_rank;
    for (const Candidate& candidate : candidates_)
      candidates_by_rank[candidate.get_rank()].push_back(candidate);
    for (auto& [rank, candidates] : candidates_by_rank) decide_rank(rank, candidates);
    job_.is_listed = !candidates_.empty();
    add_exited_ranks(candidates_by_rank);
    add_unreadable_siblings();
    add_unseen_ranks();
    remember_processes();
    // `memory` keeps the exited ranks of the current run.
    if (!job_.memory.empty()) job_.description.run_id = job_.memory.begin()->second.root_key;
    return std::move(job_);
  }

 private:
  const RankMemory* find_memory(uint32_t rank) const {
    const auto found = previous_.memory.find(rank);
    return found == previous_.memory.end() ? nullptr : &found->second;
  }

  bool is_pinned(const Candidate& candidate) const {
    const RankMemory* memory = find_memory(candidate.get_rank());
    return memory != nullptr && memory->process_key == candidate.process->get_key();
  }

  template <typename Predicate>
  bool has_candidate(Predicate predicate) const {
    return std::ranges::any_of(candidates_, predicate);
  }

  // Whether a candidate for another rank than that of `candidate` satisfies `predicate`.
  template <typename Predicate>
  bool has_peer(const Candidate& candidate, Predicate predicate) const {
    return has_candidate(
        [&](const Candidate& peer) { return peer.get_rank() != candidate.get_rank() && predicate(peer); });
  }

  // A container can give all its processes a rank's variables. One that has entered it later, as with
  // `kubectl exec`, is that rank only if it communicates, and the container has not started a launcher with
  // them.
  bool has_only_container_claim(const Task& task, const ProcessInfo& candidate) const {
    return task.root->stat.parent_pid == 0 &&
           std::ranges::any_of(tree_.get_processes(), [&](const ProcessInfoPointer& other) {
             const bool is_launcher = other->launcher && other->launcher->launcher != Launcher::kTgfs;
             return other->get_key() < task.root->get_key() &&
                    std::ranges::count(other->initial_claims, task.claim) > 0 &&
                    (is_launcher || (!other->launcher && candidate.library == CommunicationLibrary::kNone));
           });
  }

  // Returns false if every task that its parent still has is a launcher.
  bool collect_candidates() {
    bool has_launching_task = false;
    bool has_working_task = false;
    for (const Task* task : tasks_) {
      const RankMemory* memory = find_memory(task->claim.rank);
      Processes processes = find_rank_candidates(tree_, *task, memory != nullptr ? memory->process_key : 0);
      const bool is_launcher = processes.front()->launcher.has_value();
      // A process that has entered a container has no parent there, and inherits the container's variables.
      if (is_launcher && processes.front()->launcher->launcher == Launcher::kTgfs &&
          (task->is_adopted() || task->root->stat.parent_pid == 0))
        continue;
      if (!is_launcher && has_only_container_claim(*task, *processes.front())) continue;
      const bool is_communicating = task->claim.launcher == Launcher::kTorchrun ||
                                    processes.front()->library == CommunicationLibrary::kMpi;
      const bool is_launching = is_launcher || (task->has_inner_job && !is_communicating);
      has_launching_task |= is_launching;
      max_attempt_ = std::max(max_attempt_, task->claim.attempt);
      has_working_task |= !is_launching && !task->is_adopted();
      // A task that launches another job stays a rank of a job whose other tasks don't.
      if (is_launcher) processes = {task->root};
      for (const ProcessInfo* process : processes) candidates_.push_back({task, process});
    }
    return !candidates_.empty() && (has_working_task || !has_launching_task);
  }

  // Decides for all candidates before it removes any, so that their order does not matter.
  template <typename Predicate>
  void reject_candidates(Predicate is_rejected) {
    Candidates kept;
    for (const Candidate& candidate : candidates_)
      (is_rejected(candidate) ? rejected_[candidate.get_rank()] : kept).push_back(candidate);
    candidates_ = std::move(kept);
  }

  bool is_former_worker(const ProcessInfo& process) const {
    const auto worker = previous_.worker_parents.find(process.get_key());
    return worker != previous_.worker_parents.end() && worker->second != process.stat.parent_pid;
  }

  bool is_orphan(const Candidate& candidate) const {
    const Task& task = *candidate.task;
    const ProcessInfo& root = *task.root;
    if (is_former_worker(root)) return true;
    // Each torchrun agent counts its own restarts, so only orphans and siblings are compared by attempt.
    if (task.claim.attempt < max_attempt_ && has_candidate([&](const Candidate& other) {
          return other.task->claim.attempt > task.claim.attempt &&
                 (task.is_adopted() || other.task->root->stat.parent_pid == root.stat.parent_pid);
        })) {
      return true;
    }
    if (!task.is_adopted() || is_pinned(candidate)) return false;
    if (task.claim.is_from_launcher &&
        (task.parentage == Parentage::kAdopted || task.claim.launcher != Launcher::kTorchrun)) {
      return true;
    }
    if (has_candidate([](const Candidate& other) { return other.task->parentage == Parentage::kLauncher; }))
      return true;
    if (!root.stat.is_forked || task.parentage != Parentage::kAdopted) return false;
    // It has its variables from the process that forked it, which has exited. That is a rank only in a job
    // whose ranks all became daemons, each with a session of its own.
    const bool is_daemon = root.stat.session_id == root.pid;
    return !is_daemon ||
           has_candidate([](const Candidate& other) { return !other.task->root->stat.is_forked; });
  }

  bool is_unlike_other_ranks(const Candidate& candidate) const {
    const ProcessInfo& process = *candidate.process;
    if (process.library == CommunicationLibrary::kMpi) return false;
    if (candidate.task->is_adopted() && !is_pinned(candidate) && resembles_worker(find_outermost(candidate)))
      return true;
    return process.access == Access::kReadable && process.library == CommunicationLibrary::kNone &&
           (is_wrapper_remainder(candidate) || has_launched_ranks(*candidate.task));
  }

  // Whether `task` is older than a rank of another job size. A container has given it the variables of its
  // launcher.
  bool has_launched_ranks(const Task& task) const {
    return std::ranges::any_of(previous_.memory, [&](const auto& entry) {
      const RankMemory& memory = entry.second;
      return memory.job_size != task.claim.job_size && memory.has_library &&
             task.root->get_key() < memory.root_key;
    });
  }

  // A candidate below another is an orphan only if that one is. Ancestors precede their descendants.
  const Candidate& find_outermost(const Candidate& candidate) const {
    return *std::ranges::find_if(candidates_, [&](const Candidate& other) {
      return &other == &candidate ||
             (other.task == candidate.task && tree_.is_ancestor(*other.process, *candidate.process));
    });
  }

  // A worker that called exec resembles the workers of other ranks, or at least no rank with a parent.
  bool resembles_worker(const Candidate& candidate) const {
    const ProcessInfo& process = *candidate.process;
    const auto has_parent = [](const Candidate& peer) { return !peer.task->is_adopted(); };
    if (is_pinned(candidate)) return false;
    if (has_peer(candidate, [&](const Candidate& peer) { return has_worker_like(peer, process); }))
      return true;
    return has_peer(candidate, has_parent) && !has_peer(candidate, [&](const Candidate& peer) {
             return has_parent(peer) && peer.process->signature == process.signature;
           });
  }

  bool has_worker_like(const Candidate& rank, const ProcessInfo& process) const {
    if (rank.process->signature == process.signature) return false;
    return std::ranges::any_of(tree_.list_descendants(rank.process->pid), [&](const ProcessInfo* worker) {
      return worker->signature == process.signature;
    });
  }

  // Whether the task's wrapper is before or after the program that it runs for the other ranks.
  bool is_wrapper_remainder(const Candidate& candidate) const {
    const ProcessInfo& process = *candidate.process;
    const ProcessInfo& root = *candidate.task->root;
    const bool is_program = process.kind == ProgramKind::kOther;
    const RankMemory* memory = find_memory(candidate.get_rank());
    if (memory != nullptr && memory->root_key == root.get_key() && memory->signature != process.signature &&
        !is_pinned(candidate) && !is_alive(memory->process_key)) {
      const bool is_newer = process.get_key() > memory->process_key;
      if (!is_program && (memory->has_library || process.kind == ProgramKind::kWrapper || !is_newer))
        return true;
      // A script may run utilities before its program.
      if ((!is_program || memory->kind == ProgramKind::kOther) &&
          has_peer(candidate,
                   [&](const Candidate& peer) { return peer.process->signature == memory->signature; }))
        return true;
    }
    return has_peer(candidate, [&](const Candidate& peer) {
      const ProcessInfo& other = *peer.process;
      if (peer.task->root->signature != root.signature || &other == peer.task->root) return false;
      if (other.signature == process.signature) return false;
      return other.library != CommunicationLibrary::kNone ||
             (!is_program && other.kind == ProgramKind::kOther);
    });
  }

  bool is_alive(uint64_t process_key) const {
    const ProcessInfo* process = tree_.find_by_key(process_key);
    return process != nullptr && !process->stat.is_zombie();
  }

  void decide_rank(uint32_t rank, Candidates& candidates) {
    narrow_candidates(candidates, [](const Candidate& candidate) { return !candidate.task->is_adopted(); });
    narrow_candidates(candidates, [](const Candidate& candidate) {
      return candidate.process->library != CommunicationLibrary::kNone;
    });
    // A launcher of an unknown name may have set a rank's variables in its own environment.
    narrow_candidates(candidates, [](const Candidate& candidate) {
      return std::ranges::count(candidate.task->root->added_claims, candidate.task->claim) == 0 ||
             candidate.task->claim.launcher <= Launcher::kTorch;
    });
    // A second process that runs the same program may be this rank of another job with the same name.
    if (const auto pinned =
            std::ranges::find_if(candidates, [&](const auto& other) { return is_pinned(other); });
        pinned != candidates.end()) {
      const Candidate winner = *pinned;
      narrow_candidates(candidates, [&](const Candidate& other) {
        if (other.process->signature == winner.process->signature) return true;
        // The choice of roles has weighed the pin against the descendants.
        if (tree_.is_ancestor(*winner.process, *other.process)) return true;
        return other.task != winner.task && !other.task->is_adopted();
      });
    }
    if (const Task* task = candidates.front().task; may_be_child_of_unreadable_rank(candidates.front()))
      candidates.insert(candidates.begin(), {task, tree_.find_parent(*task->root)});
    for (const Candidate& candidate : candidates)
      job_.description.size = std::max(job_.description.size, candidate.task->claim.job_size);
    if (candidates.size() > 1) {
      job_.add_absent_rank(rank, ENOTUNIQ, "is ambiguous: it can be " + describe_candidates(candidates));
      if (const RankMemory* memory = find_memory(rank)) job_.memory[rank] = *memory;
      return;
    }
    const auto& [task, process] = candidates.front();
    job_.rank_pids[rank] = process->pid;
    job_.memory[rank] = {process->get_key(),
                         task->root->get_key(),
                         process->signature,
                         process->kind,
                         process->library != CommunicationLibrary::kNone,
                         task->claim.job_size};
  }

  // The parent of a task's root may have the same variables, if they could not be read.
  bool may_be_child_of_unreadable_rank(const Candidate& candidate) const {
    const ProcessInfo* parent = tree_.find_parent(*candidate.task->root);
    if (parent == nullptr || parent->has_claims() || parent->launcher ||
        parent->kind == ProgramKind::kWrapper)
      return false;
    if (candidate.process->library == CommunicationLibrary::kMpi && !candidate.process->stat.is_forked)
      return false;
    // sshd is not dumpable either, but no launcher starts it, and its child has another session.
    const bool is_unreadable =
        parent->access == Access::kBlocked ||
        (parent->access == Access::kHidden &&
         (candidate.task->claim.is_from_launcher ||
          parent->stat.session_id == candidate.task->root->stat.session_id)) ||
        (parent->access == Access::kNotDumpable && candidate.task->parentage == Parentage::kLauncher);
    return is_unreadable && !has_peer(candidate, [&](const Candidate& peer) {
             return peer.task->root->stat.parent_pid == parent->pid;
           });
  }

  void add_exited_ranks(const std::map<uint32_t, Candidates>& present_ranks) {
    // If no rank of the previous result has survived, the present ranks are those of a new run.
    const bool is_same_run =
        present_ranks.empty() || std::ranges::any_of(previous_.memory, [&](const auto& entry) {
          return is_alive(entry.second.root_key);
        });
    const auto is_absent = [&](uint32_t rank) {
      return !present_ranks.contains(rank) && (job_.description.size == 0 || rank < job_.description.size);
    };
    for (const auto& [rank, memory] : previous_.memory) {
      if (!is_same_run || !is_absent(rank)) continue;
      job_.memory[rank] = memory;
      if (!rejected_.contains(rank))
        job_.add_absent_rank(rank, ESRCH,
                             fmt::format("has exited: it was PID {}", extract_pid(memory.process_key)));
    }
    for (const auto& [rank, candidates] : rejected_) {
      if (!is_absent(rank)) continue;
      job_.add_absent_rank(
          rank, ESRCH,
          "has exited or has not started; its variables remain only in " + describe_candidates(candidates));
    }
  }

  // A process that was never readable has no claim. Beside a rank, it may be one.
  void add_unreadable_siblings() {
    std::set<pid_t> visited_parents;
    for (const Candidate& candidate : candidates_) {
      const ProcessInfo& root = *candidate.task->root;
      if (!visited_parents.insert(root.stat.parent_pid).second) continue;
      for (const ProcessInfo* sibling : tree_.get_children(root.stat.parent_pid)) {
        const auto [first_start, last_start] = std::minmax(sibling->stat.start_ticks, root.stat.start_ticks);
        const bool is_related = candidate.task->parentage == Parentage::kLauncher ||
                                sibling->stat.start_ticks == 0 ||
                                last_start - first_start <= kMaxStartSpreadTicks;
        if (!is_related || sibling->has_claims() || sibling->launcher || sibling->stat.is_zombie()) continue;
        if (auto cause = explain_access(*sibling))
          job_.description.absent_ranks.push_back({std::nullopt, std::move(*cause)});
      }
    }
  }

  // A rank can exit before the first scan. The variables of another may show that it belonged to this node.
  void add_unseen_ranks() {
    if (candidates_.empty() || candidates_.front().task->parentage != Parentage::kLauncher) return;
    const Task& task = *candidates_.front().task;
    const auto local_ranks = task.root->local_ranks.find(task.claim.launcher);
    if (local_ranks == task.root->local_ranks.end() || local_ranks->second.size() > kMaxLocalRankCount)
      return;
    local_ranks->second.for_each([&](uint64_t rank) {
      const auto may_explain = [&](const AbsentRank& absent) { return !absent.rank || absent.rank == rank; };
      if (rank < task.claim.job_size && !job_.rank_pids.contains(rank) &&
          std::ranges::none_of(job_.description.absent_ranks, may_explain))
        job_.add_absent_rank(rank, ESRCH, "has exited or has not started");
    });
  }

  void remember_processes() {
    for (const Task* task : tasks_) {
      if (is_former_worker(*task->root))
        job_.worker_parents.insert(*previous_.worker_parents.find(task->root->get_key()));
      const auto rank = job_.rank_pids.find(task->claim.rank);
      if (rank == job_.rank_pids.end() || !task->member_pids.contains(rank->second)) continue;
      for (const ProcessInfo* worker : tree_.list_descendants(rank->second)) {
        if (task->member_pids.contains(worker->pid))
          job_.worker_parents[worker->get_key()] = worker->stat.parent_pid;
      }
    }
  }

  const ProcessTree& tree_;
  const std::vector<const Task*>& tasks_;
  const Job& previous_;
  Candidates candidates_;
  uint32_t max_attempt_ = 0;
  std::map<uint32_t, Candidates> rejected_;
  Job job_;
};

}  // namespace

std::optional<Error> explain_access(const ProcessInfo& process) {
  const auto explain = [&](int code, std::string_view state) {
    return Error{code, fmt::format("{} may be a rank, but {}", describe_process(process), state)};
  };
  if (process.is_not_dumpable()) return explain(EPERM, "it is not dumpable");
  if (process.access == Access::kBlocked) return explain(ETIMEDOUT, "reading its memory blocks");
  if (process.access == Access::kExiting) return explain(ESRCH, "it is exiting");
  return std::nullopt;
}

std::optional<Job> identify_ranks(const ProcessTree& tree, const std::vector<const Task*>& tasks,
                                  const Job& previous) {
  return RankIdentifier(tree, tasks, previous).identify_all();
}

}  // namespace tgfs::process
