#include "provider/process/identity/role.h"

namespace tgfs::process {
namespace {

using Processes = ProcessTree::Processes;

// In clock ticks, of which Linux has 100 a second.
constexpr uint64_t kMaxWrapperCpuTicks = 200;
constexpr uint64_t kMaxWrapperStartupTicks = 20;

std::string_view get_file_name(std::string_view path) { return path.substr(path.rfind('/') + 1); }

// Whether the command line of `parent` ends with that of `child`, as in `bwrap --bind / / ./solver -n 4`, or
// with the arguments of an interpreter, as in `uv run train.py`.
bool has_forwarded_arguments(const ProcessEvidence& parent, const ProcessEvidence& child) {
  const auto& outer = parent.arguments;
  const auto& inner = child.arguments;
  if (inner.empty() || outer.size() < inner.size() || parent.signature == child.signature) return false;
  const auto is_same_name = [](std::string_view left, std::string_view right) {
    return get_file_name(left) == get_file_name(right);
  };
  if (!std::equal(inner.rbegin(), inner.rend() - 1, outer.rbegin(), is_same_name)) return false;
  if (outer.size() > inner.size() && is_same_name(outer[outer.size() - inner.size()], inner[0])) return true;
  const bool has_script =
      inner.size() > 1 && !inner[1].starts_with('-') && child.stat.command.starts_with("python");
  return has_script && (outer.size() > inner.size() || !is_same_name(outer[0], inner[0]));
}

// Ranks of one program may have different arguments, but an interpreter runs any program.
uint64_t get_program_key(const ProcessEvidence& process) {
  const std::string& command = process.stat.command;
  const bool is_interpreter = command.starts_with("python") || command.starts_with("perl");
  return is_interpreter ? process.signature : std::hash<std::string>()(command);
}

// Whether `process` waits for the exit of a child, or for the output of its only child.
bool is_waiting(const ProcessTree& tree, const ProcessEvidence& process) {
  if (process.is_waiting_for_child) return true;
  const Processes& children = tree.get_children(process.pid);
  return process.is_waiting_for_input && children.size() == 1 && !children[0]->output_channel.empty() &&
         children[0]->output_channel != process.output_channel;
}

// A short subcommand is often first read during its exec or its exit, when its program is not visible.
bool has_known_kind(const ProcessEvidence& process) {
  return process.access != Access::kBlocked &&
         (process.access != Access::kExiting || !process.arguments.empty());
}

class RoleFinder {
 public:
  RoleFinder(const ProcessTree& tree, const Task& task, const RoleHints& hints)
      : tree_(tree), task_(task), hints_(hints) {}

  Processes find_candidates() const {
    Processes candidates;
    for (Processes pending{task_.root}; !pending.empty();) {
      const ProcessEvidence* process = pending.back();
      pending.pop_back();
      const Processes children = select_members(tree_.get_children(process->pid));
      if (!children.empty() && is_wrapper(*process, children)) {
        pending.insert(pending.end(), children.rbegin(), children.rend());
      } else {
        candidates.push_back(process);
      }
    }
    using Candidate = const ProcessEvidence*;
    narrow_candidates(candidates, [](Candidate process) { return process->kind != ProgramKind::kWrapper; });
    narrow_candidates(candidates, [](Candidate process) { return process->kind != ProgramKind::kUtility; });
    narrow_candidates(candidates, [](Candidate process) { return !process->launcher; });
    narrow_candidates(candidates,
                      [](Candidate process) { return process->library == CommunicationLibrary::kMpi; });
    narrow_candidates(candidates,
                      [](Candidate process) { return process->library != CommunicationLibrary::kNone; });
    narrow_candidates(candidates, [](Candidate process) { return !process->added_claims.empty(); });
    // The worker of a rank that has exited can be adopted by a wrapper.
    narrow_candidates(candidates, [](Candidate process) { return !process->stat.is_forked; });
    return candidates;
  }

 private:
  Processes select_members(Processes processes) const {
    std::erase_if(processes, [&](const ProcessEvidence* process) {
      return process->stat.is_zombie() || process->access == Access::kOtherUser ||
             !task_.member_pids.contains(process->pid);
    });
    return processes;
  }

  bool is_wrapper(const ProcessEvidence& process, const Processes& children) const {
    if (process.kind == ProgramKind::kWrapper) return true;
    const Processes descendants = select_members(tree_.list_descendants(process.pid));
    const auto has_descendant = [&](auto predicate) {
      return std::ranges::any_of(descendants,
                                 [&](const ProcessEvidence* other) { return predicate(*other); });
    };
    using Other = const ProcessEvidence&;
    // The one worker of torch.multiprocessing.spawn, which sets the rank's variables itself.
    if (process.environ_address != 0 && process.added_claims.empty() &&
        task_.claim.launcher > Launcher::kTorch &&
        has_descendant([](Other other) { return has_added_torch_claim(other); })) {
      return true;
    }
    if (process.library != CommunicationLibrary::kNone) return false;
    if (has_descendant([](Other other) { return other.library == CommunicationLibrary::kMpi; })) return true;
    if (has_descendant([&](Other other) { return has_forwarded_arguments(process, other); })) return true;
    // A wrapper need not be in its wait at every scan.
    if (has_descendant([&](Other other) { return other.get_key() == hints_.pinned_key; })) return true;
    // It polls for a child that does all the work.
    const ProcessEvidence& child = *children.front();
    if (children.size() == 1 && !child.stat.is_forked && child.stat.cpu_ticks > kMaxWrapperCpuTicks &&
        process.stat.cpu_ticks < kMaxWrapperStartupTicks && process.get_key() != hints_.pinned_key) {
      return true;
    }
    if (!is_waiting(tree_, process)) return false;
    const bool has_only_shells = !has_descendant(
        [](Other other) { return other.kind != ProgramKind::kWrapper && has_known_kind(other); });
    const bool has_program = has_descendant(
        [](Other other) { return other.kind == ProgramKind::kOther && has_known_kind(other); });
    return !has_only_shells && !is_rank_in_subcommand(process, *children.back(), has_program);
  }

  static bool has_added_torch_claim(const ProcessEvidence& process) {
    return !process.added_claims.empty() && process.added_claims.front().launcher == Launcher::kTorch;
  }

  // A rank also waits for a child, in system() for example. Unlike a wrapper, it has done work before.
  bool is_rank_in_subcommand(const ProcessEvidence& process, const ProcessEvidence& child,
                             bool has_program) const {
    const bool is_late = child.stat.start_ticks > process.stat.start_ticks + kMaxWrapperStartupTicks;
    if (!has_program && process.stat.has_reaped_child) return true;
    return (is_late && (!has_program || process.get_key() == hints_.pinned_key)) ||
           process.stat.cpu_ticks > kMaxWrapperCpuTicks ||
           hints_.working_programs->contains(get_program_key(process));
  }

  const ProcessTree& tree_;
  const Task& task_;
  const RoleHints& hints_;
};

}  // namespace

std::set<uint64_t> find_working_programs(const ProcessTree& tree, const std::vector<const Task*>& tasks) {
  std::map<uint64_t, int> balances;
  for (const Task* task : tasks) {
    for (const pid_t pid : task->member_pids) {
      const ProcessEvidence& process = *tree.find_process(pid);
      const uint64_t key = get_program_key(process);
      // Only the outermost process of a program counts, not its workers.
      if (process.stat.is_zombie() ||
          (&process != task->root && get_program_key(*tree.find_parent(process)) == key))
        continue;
      balances[key] += is_waiting(tree, process) ? -1 : 1;
    }
  }
  std::set<uint64_t> programs;
  for (const auto& [key, balance] : balances) {
    if (balance >= 0) programs.insert(key);
  }
  return programs;
}

Processes find_rank_candidates(const ProcessTree& tree, const Task& task, const RoleHints& hints) {
  return RoleFinder(tree, task, hints).find_candidates();
}

}  // namespace tgfs::process
