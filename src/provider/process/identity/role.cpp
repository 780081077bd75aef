#include "provider/process/identity/role.h"

#include <absl/strings/str_split.h>

namespace tgfs::process {
namespace {

using Processes = ProcessTree::Processes;

// More CPU time casts doubt on a wrapper, but never selects a process. Linux has 100 clock ticks a second.
constexpr uint64_t kMaxWrapperCpuTicks = 200;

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

// A short subcommand is often first read during its exec or its exit, when its program is not visible.
bool has_known_kind(const ProcessInfo& process) {
  return process.access != Access::kBlocked &&
         (process.access != Access::kExiting || !process.arguments.empty());
}

enum class Role : uint8_t { kRank, kWrapper, kUndecided };

struct RoleFinder {
  const ProcessTree& tree;
  const Task& task;
  uint64_t pinned_key;

  Processes find_candidates() const {
    Processes candidates;
    for (Processes pending{task.root}; !pending.empty();) {
      const ProcessInfo* process = pending.back();
      pending.pop_back();
      const Processes children = select_members(tree.get_children(process->pid));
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

  Processes select_members(Processes processes) const {
    std::erase_if(processes, [&](const ProcessInfo* process) {
      return process->stat.is_zombie() || process->access == Access::kOtherUser ||
             !task.member_pids.contains(process->pid);
    });
    return processes;
  }

  // Returns the other programs that `process` runs, also through shells and through workers that only wait.
  Processes list_subprograms(const ProcessInfo& process) const {
    Processes programs;
    for (Processes pending{&process}; !pending.empty();) {
      const Processes children = select_members(tree.get_children(pending.back()->pid));
      pending.pop_back();
      for (const ProcessInfo* child : children) {
        if (child->kind == ProgramKind::kWrapper || (child->is_worker() && child->can_await_child)) {
          pending.push_back(child);
        } else if (child->kind == ProgramKind::kOther && has_known_kind(*child) && !child->is_worker()) {
          programs.push_back(child);
        }
      }
    }
    return programs;
  }

  // `process` has children.
  Role find_role(const ProcessInfo& process) const {
    if (process.kind == ProgramKind::kWrapper) return Role::kWrapper;
    const Processes descendants = select_members(tree.list_descendants(process.pid));
    const auto has_descendant = [&](auto predicate) { return std::ranges::any_of(descendants, predicate); };
    using Other = const ProcessInfo*;
    // The one worker of torch.multiprocessing.spawn, which sets the rank's variables itself.
    if (process.environ_address != 0 && process.added_claims.empty() &&
        task.claim.launcher > Launcher::kTorch && has_descendant(has_added_torch_claim)) {
      return Role::kWrapper;
    }
    if (process.library != CommunicationLibrary::kNone) return Role::kRank;
    if (has_descendant([&](Other other) {
          return other->library == CommunicationLibrary::kMpi || has_forwarded_arguments(process, *other) ||
                 (other->is_started_by_bootloader && !process.is_started_by_bootloader &&
                  other->signature == process.signature) ||
                 other->get_key() == pinned_key;
        })) {
      return Role::kWrapper;
    }
    if (!process.can_await_child) return Role::kRank;
    if (has_descendant([](Other other) { return other->library != CommunicationLibrary::kNone; }))
      return Role::kWrapper;
    // A wrapper waits for a program, but so does a rank in system(), and either can start it at any time.
    const Processes programs = list_subprograms(process);
    if (programs.empty()) return Role::kRank;
    const bool may_have_worked =
        process.get_key() == pinned_key || process.stat.cpu_ticks > kMaxWrapperCpuTicks;
    const bool is_named = programs.front()->launcher || has_named_program(process, *programs.front());
    return is_named && !may_have_worked ? Role::kWrapper : Role::kUndecided;
  }

  static bool has_added_torch_claim(const ProcessInfo* process) {
    return !process->added_claims.empty() && process->added_claims.front().launcher == Launcher::kTorch;
  }
};

}  // namespace

RankEvidence classify_rank_evidence(const ProcessTree& tree, const ProcessInfo& rank) {
  if (rank.library == CommunicationLibrary::kNone) {
    // A script's imports alone can take that long.
    const bool has_worked = !is_interpreter(rank) && rank.stat.cpu_ticks > kMaxWrapperCpuTicks &&
                            (!rank.can_await_child || tree.get_children(rank.pid).empty());
    return has_worked ? RankEvidence::kWork : RankEvidence::kNone;
  }
  // See the worker of torch.multiprocessing.spawn in `find_role`.
  const bool may_spawn_rank = rank.library != CommunicationLibrary::kMpi && rank.added_claims.empty() &&
                              std::ranges::none_of(rank.initial_claims, [](const RankClaim& claim) {
                                return claim.launcher <= Launcher::kTorch;
                              });
  return may_spawn_rank ? RankEvidence::kWork : RankEvidence::kProof;
}

Processes find_rank_candidates(const ProcessTree& tree, const Task& task, uint64_t pinned_key) {
  // Invariant: a rank is the same process at the end of a stop as at its start, so a `resume` reaches it.
  if (const ProcessInfo* rank = tree.find_by_key(pinned_key);
      rank != nullptr && (rank->stat.state == 'T' || rank->stat.state == 't') &&
      task.member_pids.contains(rank->pid))
    return {rank};
  return RoleFinder{tree, task, pinned_key}.find_candidates();
}

}  // namespace tgfs::process
