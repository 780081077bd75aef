#include "provider/process/identity/role.h"

#include <absl/strings/str_split.h>

namespace tgfs::process {
namespace {

using Processes = ProcessTree::Processes;

// In clock ticks, of which Linux has 100 a second.
constexpr uint64_t kMaxWrapperCpuTicks = 200;
constexpr uint64_t kMaxWrapperStartupTicks = 20;

std::string_view get_file_name(std::string_view path) { return path.substr(path.rfind('/') + 1); }

// Whether the command line of `parent` ends with that of `child`, as in `bwrap --bind / / ./solver -n 4`, or
// with the arguments of an interpreter, as in `uv run train.py`.
bool has_forwarded_arguments(const ProcessInfo& parent, const ProcessInfo& child) {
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

bool is_interpreter(const ProcessInfo& process) {
  return process.stat.command.starts_with("python") || process.stat.command.starts_with("perl");
}

// Whether a word in the arguments of `parent` is the program or script of `child`, as in `script -c
// ./solver`.
bool has_named_program(const ProcessInfo& parent, const ProcessInfo& child) {
  const auto get_program_index = [](const ProcessInfo& process) { return is_interpreter(process) ? 1U : 0U; };
  if (child.arguments.size() <= get_program_index(child)) return false;
  const std::string_view name = get_file_name(child.arguments[get_program_index(child)]);
  if (name.empty() || name.starts_with('-')) return false;
  for (size_t index = get_program_index(parent) + 1; index < parent.arguments.size(); ++index) {
    for (const auto word : absl::StrSplit(parent.arguments[index], absl::ByAnyChar(" '\"=;"))) {
      if (get_file_name({word.data(), word.size()}) == name) return true;
    }
  }
  return false;
}

// A process of Python's `multiprocessing` or of joblib runs its parent's code, as a forked one does.
bool is_worker(const ProcessInfo& process) {
  return process.stat.is_forked || std::ranges::any_of(process.arguments, [](const std::string& argument) {
           return argument.starts_with("from multiprocessing.") ||
                  argument.find("loky.backend.") != std::string::npos;
         });
}

// Ranks of one program may have different arguments, but an interpreter runs any program.
uint64_t get_program_key(const ProcessInfo& process) {
  return is_interpreter(process) ? process.signature : std::hash<std::string>()(process.stat.command);
}

// Whether `process` may be waiting for the exit of a child, or for the output of its only child.
bool may_be_waiting(const ProcessTree& tree, const ProcessInfo& process) {
  const Processes& children = tree.get_children(process.pid);
  if (process.child_wait != ChildWait::kInput)
    return process.child_wait != ChildWait::kNone && !children.empty();
  return children.size() == 1 && !children[0]->output_channel.empty() &&
         children[0]->output_channel != process.output_channel;
}

// A short subcommand is often first read during its exec or its exit, when its program is not visible.
bool has_known_kind(const ProcessInfo& process) {
  return process.access != Access::kBlocked &&
         (process.access != Access::kExiting || !process.arguments.empty());
}

enum class Role : uint8_t { kRank, kWrapper, kUndecided };

class RoleFinder {
 public:
  RoleFinder(const ProcessTree& tree, const Task& task, const RoleHints& hints)
      : tree_(tree), task_(task), hints_(hints) {}

  Processes find_candidates() const {
    Processes candidates;
    for (Processes pending{task_.root}; !pending.empty();) {
      const ProcessInfo* process = pending.back();
      pending.pop_back();
      const Processes children = select_members(tree_.get_children(process->pid));
      const Role role = children.empty() ? Role::kRank : find_role(*process);
      if (role != Role::kWrapper) candidates.push_back(process);
      if (role != Role::kRank) pending.insert(pending.end(), children.rbegin(), children.rend());
    }
    using Candidate = const ProcessInfo*;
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
    std::erase_if(processes, [&](const ProcessInfo* process) {
      return process->stat.is_zombie() || process->access == Access::kOtherUser ||
             !task_.member_pids.contains(process->pid);
    });
    return processes;
  }

  // Returns the other programs that `process` runs, also through shells and through workers that only wait.
  Processes list_subprograms(const ProcessInfo& process) const {
    Processes programs;
    for (Processes pending{&process}; !pending.empty();) {
      const Processes children = select_members(tree_.get_children(pending.back()->pid));
      pending.pop_back();
      for (const ProcessInfo* child : children) {
        if (child->kind == ProgramKind::kWrapper || (is_worker(*child) && may_be_waiting(tree_, *child))) {
          pending.push_back(child);
        } else if (child->kind == ProgramKind::kOther && has_known_kind(*child) && !is_worker(*child)) {
          programs.push_back(child);
        }
      }
    }
    return programs;
  }

  // `process` has children.
  Role find_role(const ProcessInfo& process) const {
    if (process.kind == ProgramKind::kWrapper) return Role::kWrapper;
    const Processes descendants = select_members(tree_.list_descendants(process.pid));
    const auto has_descendant = [&](auto predicate) { return std::ranges::any_of(descendants, predicate); };
    using Other = const ProcessInfo*;
    // The one worker of torch.multiprocessing.spawn, which sets the rank's variables itself.
    if (process.environ_address != 0 && process.added_claims.empty() &&
        task_.claim.launcher > Launcher::kTorch &&
        has_descendant([](Other other) { return has_added_torch_claim(*other); })) {
      return Role::kWrapper;
    }
    if (process.library != CommunicationLibrary::kNone) return Role::kRank;
    if (has_descendant([&](Other other) {
          return other->library == CommunicationLibrary::kMpi || has_forwarded_arguments(process, *other) ||
                 other->get_key() == hints_.pinned_key;
        })) {
      return Role::kWrapper;
    }
    if (!may_be_waiting(tree_, process) || hints_.working_programs->contains(get_program_key(process)))
      return Role::kRank;
    // A wrapper that polls or copies output also accumulates CPU time, but less than its program.
    const uint64_t cpu_ticks = process.stat.cpu_ticks;
    if (cpu_ticks > kMaxWrapperCpuTicks &&
        !has_descendant([&](Other other) { return other->stat.cpu_ticks > cpu_ticks; })) {
      return Role::kRank;
    }
    if (has_descendant([](Other other) { return other->library != CommunicationLibrary::kNone; }))
      return Role::kWrapper;
    return compare_with_subprograms(process);
  }

  // A wrapper waits for a program, but so does a rank in system(). Neither has loaded a communication
  // library.
  Role compare_with_subprograms(const ProcessInfo& process) const {
    const Processes programs = list_subprograms(process);
    if (programs.empty()) return Role::kRank;
    const ProcessInfo& program = *programs.front();
    // A scan can precede the first fork of a wrapper.
    const bool is_late = program.stat.start_ticks > process.stat.start_ticks + kMaxWrapperStartupTicks;
    if (is_late && process.get_key() == hints_.pinned_key) return Role::kRank;
    const bool has_all_work = programs.size() == 1 && program.stat.cpu_ticks > kMaxWrapperCpuTicks &&
                              process.stat.cpu_ticks < kMaxWrapperStartupTicks && !is_late;
    return has_all_work || program.launcher || has_named_program(process, program) ? Role::kWrapper
                                                                                   : Role::kUndecided;
  }

  static bool has_added_torch_claim(const ProcessInfo& process) {
    return !process.added_claims.empty() && process.added_claims.front().launcher == Launcher::kTorch;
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
      const ProcessInfo& process = *tree.find_process(pid);
      const uint64_t key = get_program_key(process);
      // Only the outermost process of a program counts, not its workers.
      if (process.stat.is_zombie() ||
          (&process != task->root && get_program_key(*tree.find_parent(process)) == key))
        continue;
      balances[key] += may_be_waiting(tree, process) ? -1 : 1;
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
