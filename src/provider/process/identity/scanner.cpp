#include "provider/process/identity/scanner.h"

#include <algorithm>

#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

constexpr Duration kMaxSnapshotAge = std::chrono::milliseconds(100);
// Running reads can have the last descriptors, also during the open for a `resume`.
constexpr Duration kDescriptorTimeout = std::chrono::seconds(2);

}  // namespace

Result<ProcessPointer> ProcessSnapshot::open_process(pid_t pid) const {
  const ProcessInfo* info = tree.find_process(pid);
  if (info == nullptr || info->access == Access::kOtherUser) return make_exited_error();
  if (info->access == Access::kHidden)
    return make_error(EPERM, "the process is not dumpable, and the mount option hidepid of /proc hides it");
  return Process::reopen(info->get_key(), info->inode);
}

Result<std::vector<ProcessPointer>> ProcessSnapshot::list_descendants(const Process& process) const {
  if (tree.find_by_key(process.get_key()) == nullptr) return make_exited_error();
  std::vector<ProcessPointer> descendants;
  for (const ProcessInfo* info : tree.list_descendants(process.get_pid())) {
    if (info->access == Access::kHidden) continue;
    auto descendant = open_process(info->pid);
    if (!descendant && descendant.error().code != ESRCH) return forward_error(descendant);
    if (descendant) descendants.push_back(std::move(*descendant));
  }
  return descendants;
}

SnapshotPointer ProcessScanner::get_snapshot_since(TimePoint time) {
  const std::lock_guard lock(snapshot_mutex_);
  return scan_start_time_ >= time ? snapshot_ : nullptr;
}

SnapshotPointer ProcessScanner::build_snapshot(const ProcessSnapshot* previous) {
  auto next = std::make_shared<ProcessSnapshot>(ProcessSnapshot{table_.build_tree()});
  next->jobs =
      identify_jobs(next->tree, previous != nullptr ? previous->jobs : JobTable(), first_rank_starts_);
  std::erase_if(next->jobs, [&](const auto& job) {
    return !slurm_job_.empty() && !job.second.slurm_job.empty() && job.second.slurm_job != slurm_job_;
  });
  const auto open_rank = [&](pid_t pid) {
    const bool is_open = previous != nullptr && previous->ranks.contains(pid) &&
                         next->tree.find_process(pid)->access != Access::kHidden &&
                         next->tree.find_by_key(previous->ranks.at(pid)->get_key()) != nullptr;
    return is_open ? previous->ranks.at(pid) : next->open_process(pid);
  };
  has_unopened_rank_ = false;
  for (auto& [name, job] : next->jobs) {
    for (const auto& [rank, pid] : std::map(job.rank_pids)) {
      if (const auto process = open_rank(pid)) {
        next->ranks[pid] = *process;
      } else {
        has_unopened_rank_ = true;
        job.add_absent_rank(rank, process.error().code,
                            fmt::format("is PID {}: {}", pid, process.error().message));
      }
    }
  }
  table_.set_ranks(next->tree, next->ranks);
  return next;
}

Result<SnapshotPointer> ProcessScanner::scan_processes(Blocking blocking) {
  const TimePoint call_time = Clock::now();
  std::unique_lock scan_lock(scan_mutex_, std::try_to_lock);
  if (!scan_lock && blocking == Blocking::kForbidden) return make_would_block_error();
  if (!scan_lock) scan_lock.lock();
  // Callers that waited for one scan share the next.
  if (SnapshotPointer snapshot = get_snapshot_since(call_time)) return snapshot;
  const TimePoint start_time = Clock::now();
  if (has_unopened_rank_ && blocking == Blocking::kForbidden) return make_would_block_error();
  Result<bool> has_changed;
  const auto refresh_entries = [&] {
    has_changed = table_.refresh_entries(blocking);
    return has_changed || has_changed.error().code != EMFILE;
  };
  if (!refresh_entries()) {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    wait_until(call_time + kDescriptorTimeout - Clock::now(), [&] {
      if (close_cached_files_) close_cached_files_();
      return refresh_entries();
    });
  }
  if (!has_changed) return forward_error(has_changed);
  SnapshotPointer snapshot = get_snapshot_since({});
  if (*has_changed || has_unopened_rank_) snapshot = build_snapshot(snapshot.get());
  const std::lock_guard snapshot_lock(snapshot_mutex_);
  scan_start_time_ = start_time;
  return snapshot_ = snapshot;
}

Result<ProcessPointer> ProcessScanner::open_process(pid_t pid) {
  if (const SnapshotPointer snapshot = get_snapshot_since({})) {
    if (auto process = snapshot->open_process(pid)) return process;
  }
  return scan_processes().and_then(
      [&](const SnapshotPointer& snapshot) { return snapshot->open_process(pid); });
}

std::optional<RankIdentity> ProcessScanner::find_rank(const Process& process) {
  SnapshotPointer snapshot = get_snapshot_since(Clock::now() - kMaxSnapshotAge);
  const auto has_process = [&] {
    return snapshot && snapshot->tree.find_by_key(process.get_key()) != nullptr;
  };
  if (!has_process() || snapshot->tree.find_by_key(process.get_key())->lacks_spawned_group_number())
    snapshot = scan_processes().value_or(nullptr);
  if (!has_process()) return std::nullopt;
  for (const auto& [name, job] : snapshot->jobs) {
    for (const auto& [rank, pid] : job.rank_pids) {
      if (pid != process.get_pid()) continue;
      const auto memory = job.memory.find(rank);
      const bool is_command =
          memory != job.memory.end() && memory->second.root_key != process.get_key() &&
          classify_rank_evidence(snapshot->tree, *snapshot->tree.find_process(pid)) == RankEvidence::kNone;
      return RankIdentity{name, rank, job.slurm_job, is_command};
    }
  }
  return std::nullopt;
}

Status ProcessScanner::check_rank(const Process& process, RankEvidence evidence, Blocking blocking,
                                  TimePoint min_scan_time) {
  if (evidence == RankEvidence::kProof) return {};
  SnapshotPointer snapshot = get_snapshot_since(std::max(min_scan_time, Clock::now() - kMaxSnapshotAge));
  if (!snapshot) {
    const auto scanned = scan_processes(blocking);
    if (!scanned && blocking == Blocking::kForbidden) return make_would_block_error();
    // A lack of descriptors must not prevent a `kill`.
    snapshot = scanned ? *scanned : get_snapshot_since({});
  }
  if (snapshot->ranks.contains(process.get_pid())) return {};
  const ProcessInfo* info = snapshot->tree.find_by_key(process.get_key());
  if (info == nullptr || info->stat.is_exiting) return {};
  if (info->access == Access::kHidden) return forward_error(snapshot->open_process(info->pid));
  if (info->kind == ProgramKind::kOther && snapshot->tree.get_children(info->pid).empty()) return {};
  const auto is_rank = [&](const ProcessInfo* other) { return snapshot->ranks.contains(other->pid); };
  if (evidence == RankEvidence::kWork && info->kind == ProgramKind::kOther &&
      std::ranges::none_of(snapshot->tree.list_descendants(info->pid), is_rank))
    return {};
  return make_error(
      ESTALE, "the process is no longer known to be the rank, and may be its wrapper; open the path again");
}

Result<std::vector<ProcessPointer>> ProcessScanner::list_descendants(const Process& process) {
  return scan_processes().and_then(
      [&](const SnapshotPointer& snapshot) { return snapshot->list_descendants(process); });
}

}  // namespace tgfs::process
