#include "provider/process/identity/tasks.h"

#include <algorithm>
#include <deque>

namespace tgfs::process {
namespace {

bool contains_claim(const std::vector<RankClaim>& claims, const RankClaim& claim) {
  return std::ranges::count(claims, claim) != 0;
}

bool has_claim(const ProcessInfo& process, const RankClaim& claim) {
  return contains_claim(process.initial_claims, claim) || contains_claim(process.added_claims, claim);
}

bool has_other_rank(const ProcessInfo& process, const RankClaim& claim) {
  const auto is_other_rank = [&](const RankClaim& other) {
    return other.launcher == claim.launcher && other.job_name == claim.job_name && other.rank != claim.rank;
  };
  return std::ranges::any_of(process.initial_claims, is_other_rank) ||
         std::ranges::any_of(process.added_claims, is_other_rank);
}

// What a process inherits from its ancestors.
struct Inheritance {
  std::vector<RankClaim> claims;
  Task* task = nullptr;        // The task that the process belongs to unless it has a new claim.
  Task* outer_task = nullptr;  // The nearest task above it, also across a launcher.
  const ProcessInfo* launcher = nullptr;
};

class TaskFinder {
 public:
  explicit TaskFinder(const ProcessTree& tree) : tree_(tree) {}

  std::vector<Task> find_all() && {
    for (const ProcessInfoPointer& process : tree_.get_processes()) {
      if (tree_.find_parent(*process) == nullptr) pending_.emplace_back(process.get(), Inheritance{});
    }
    for (; !pending_.empty(); pending_.pop_front())
      visit_process(*pending_.front().first, pending_.front().second);
    std::vector<Task> tasks(std::make_move_iterator(tasks_.begin()), std::make_move_iterator(tasks_.end()));
    std::ranges::sort(tasks, {}, [](const Task& task) { return task.root->get_key(); });
    return tasks;
  }

 private:
  void visit_process(const ProcessInfo& process, Inheritance& inherited) {
    if (auto claim = choose_new_claim(process, inherited)) {
      if (Task* outer = inherited.outer_task; outer != nullptr) {
        const bool is_same_name = outer->claim.short_name == claim->short_name;
        const bool is_same_job = outer->claim.launcher == claim->launcher && is_same_name &&
                                 outer->claim.job_size == claim->job_size;
        outer->has_inner_job |= !is_same_job;
        outer->is_superseded |= is_same_name && (!is_same_job || outer->claim.rank == claim->rank);
      }
      const Parentage parentage = find_parentage(process, *claim, inherited.launcher);
      inherited.task = inherited.outer_task =
          &tasks_.emplace_back(Task{std::move(*claim), &process, {}, parentage, inherited.launcher});
    }
    if (inherited.task != nullptr) inherited.task->member_pids.insert(process.pid);
    for (const auto* claims : {&process.initial_claims, &process.added_claims}) {
      for (const RankClaim& claim : *claims) {
        if (!contains_claim(inherited.claims, claim)) inherited.claims.push_back(claim);
      }
    }
    if (process.launcher && !is_part_of_launcher(process)) {
      inherited.task = nullptr;
      inherited.launcher = &process;
    }
    for (const ProcessInfo* child : tree_.get_children(process.pid)) {
      Inheritance& passed = pending_.emplace_back(child, inherited).second;
      std::erase_if(passed.claims, [&](const RankClaim& claim) { return is_sibling_rank(*child, claim); });
    }
  }

  // A launcher's child has its name between fork and exec.
  bool is_part_of_launcher(const ProcessInfo& process) const {
    const ProcessInfo* parent = tree_.find_parent(process);
    return process.stat.is_forked && parent != nullptr && parent->launcher;
  }

  // A parent that sets the variables in its own environment for each rank that it starts keeps those of one
  // rank. The child with that claim is then one of several alike, and not a worker of the parent.
  bool is_sibling_rank(const ProcessInfo& child, const RankClaim& claim) const {
    if (!has_claim(child, claim) || has_other_rank(child, claim)) return false;
    if (!has_claim(*tree_.find_parent(child), claim)) return false;
    const auto& siblings = tree_.get_children(child.stat.parent_pid);
    const auto is_alike = [&](const ProcessInfo* sibling) {
      return sibling->signature == child.signature && sibling->stat.is_forked == child.stat.is_forked;
    };
    return std::ranges::any_of(siblings, [&](const ProcessInfo* sibling) {
      return is_alike(sibling) && has_other_rank(*sibling, claim);
    });
  }

  // Returns the claim that makes `process` the root of a task.
  std::optional<RankClaim> choose_new_claim(const ProcessInfo& process, const Inheritance& inherited) const {
    for (const auto* claims : {&process.initial_claims, &process.added_claims}) {
      std::vector<RankClaim> new_claims;
      for (const RankClaim& claim : *claims) {
        if (is_new_claim(process, claim, inherited)) new_claims.push_back(claim);
      }
      if (new_claims.empty()) continue;
      RankClaim claim = *std::ranges::min_element(new_claims, {}, [&](const RankClaim& candidate) {
        return std::tuple(new_claims.size() > 1 && is_shared_with_sibling(process, candidate),
                          candidate.launcher > Launcher::kTorch,
                          !is_started_by(inherited.launcher, candidate));
      });
      if (claim.launcher == Launcher::kHydra)
        claim.job_name = claim.short_name = inherited.launcher->launcher->job_name;
      return claim;
    }
    return std::nullopt;
  }

  static bool is_started_by(const ProcessInfo* launcher, const RankClaim& claim) {
    const Launcher expected = claim.launcher == Launcher::kIntelMpi ? Launcher::kHydra : claim.launcher;
    return launcher != nullptr && launcher->launcher->launcher == expected;
  }

  bool is_new_claim(const ProcessInfo& process, const RankClaim& claim, const Inheritance& inherited) const {
    // Other launchers set PMI_RANK too, so it counts as MPICH's only directly below a proxy.
    if (claim.launcher == Launcher::kHydra) {
      return inherited.task == nullptr && inherited.launcher != nullptr && !process.launcher.has_value() &&
             !inherited.launcher->launcher->job_name.empty();
    }
    if (contains_claim(inherited.claims, claim)) return false;
    if (inherited.task == nullptr) return true;
    // The program below a wrapper is the wrapper's rank whatever it sets later, unless it is one of several.
    const ProcessInfo& parent = *tree_.find_parent(process);
    const bool is_wrapped = parent.kind == ProgramKind::kWrapper;
    const auto is_other_rank = [&](const ProcessInfo* sibling) {
      return sibling != &process && has_other_rank(*sibling, claim);
    };
    if ((is_wrapped || !process.is_worker()) && !contains_claim(process.initial_claims, claim))
      return std::ranges::any_of(tree_.get_children(process.stat.parent_pid), is_other_rank);
    if (is_wrapped || claim.launcher != Launcher::kTorch) return true;
    // A program that copies its rank to PyTorch's variables stays in its launcher's job. Otherwise the job
    // would be split between the ranks that have done so and those that have not.
    const RankClaim& outer = inherited.task->claim;
    return outer.launcher == Launcher::kTorch || outer.rank != claim.rank || outer.job_size != claim.job_size;
  }

  // As when RANK is exported to all tasks of a step.
  bool is_shared_with_sibling(const ProcessInfo& process, const RankClaim& claim) const {
    return std::ranges::any_of(tree_.get_children(process.stat.parent_pid), [&](const ProcessInfo* sibling) {
      return contains_claim(sibling->initial_claims, claim) && !sibling->stat.is_zombie() &&
             sibling->initial_claims.size() == process.initial_claims.size() &&
             sibling->initial_claims != process.initial_claims;
    });
  }

  Parentage find_parentage(const ProcessInfo& root, const RankClaim& claim,
                           const ProcessInfo* launcher) const {
    const ProcessInfo* parent = tree_.find_parent(root);
    // This comes first, because a launcher adopts orphans if it is the init process of a container.
    if (parent != nullptr && is_adopted_by(root, *parent)) return Parentage::kAdopted;
    // A parent that is first read during its exit shows no claims, though it may be the rank.
    if (parent != nullptr && parent->access == Access::kExiting && !parent->launcher)
      return Parentage::kMaybeAdopted;
    if (is_started_by(launcher, claim)) return Parentage::kLauncher;
    const bool has_init_parent =
        root.stat.parent_pid == 1 || (parent != nullptr && parent->stat.command == "systemd");
    return has_init_parent ? Parentage::kMaybeAdopted : Parentage::kOriginal;
  }

  // A child stays in its parent's session unless it starts its own, and has its parent's address space layout
  // until it calls exec.
  static bool is_adopted_by(const ProcessInfo& child, const ProcessInfo& parent) {
    if (child.stat.session_id != child.pid && child.stat.session_id != parent.stat.session_id) return true;
    if (parent.access == Access::kHidden && child.stat.session_id == parent.stat.session_id) return false;
    return child.stat.is_forked && child.access == Access::kReadable &&
           child.stat.environment_address != parent.stat.environment_address;
  }

  const ProcessTree& tree_;
  std::deque<std::pair<const ProcessInfo*, Inheritance>> pending_;
  std::deque<Task> tasks_;  // Inheritance points into it.
};

}  // namespace

std::vector<Task> find_tasks(const ProcessTree& tree) { return TaskFinder(tree).find_all(); }

}  // namespace tgfs::process
