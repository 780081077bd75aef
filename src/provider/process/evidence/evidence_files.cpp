#include "provider/process/evidence/evidence_files.h"

#include <algorithm>

namespace tgfs::process {
namespace {

constexpr size_t kMaxChildCount = 64;
constexpr uint64_t kMinBusyTicks = 2;  // A single tick can stem from a brief wakeup.

// Calls `format_content` now, and again whenever names have arrived. The caller holds `mutex`, which protects
// the observers: a continuation on the event loop can overlap with a later read on a worker thread.
Bytes format_with_names(const ByteRange& range, QueryContext& queries,
                        const std::shared_ptr<std::mutex>& mutex,
                        const std::function<std::string(QueryContext&)>& format_content) {
  queries.set_continuation([=](QueryContext& later_queries, Blocking blocking) -> Result<Bytes> {
    std::unique_lock lock(*mutex, std::try_to_lock);
    if (!lock && blocking == Blocking::kForbidden) return make_would_block_error();
    if (!lock) lock.lock();
    return select_range(make_bytes(format_content(later_queries)), range);
  });
  return select_range(make_bytes(format_content(queries)), range);
}

std::string format_counters(const Process& process, const ProcessStat& stat, SwitchCounter::Counts switches) {
  std::string text =
      fmt::format("cpu_time_ms: {}\nvoluntary_switches: {}\ninvoluntary_switches: {}\n",
                  stat.cpu_ticks * 1000 / sysconf(_SC_CLK_TCK), switches.voluntary, switches.involuntary);
  const std::string io = process.read_file("io").value_or("");
  if (const auto count = find_field(io, "rchar")) text += fmt::format("read_bytes: {}\n", *count);
  if (const auto count = find_field(io, "wchar")) text += fmt::format("written_bytes: {}\n", *count);
  return text;
}

// Returns the processes that have the variables of the rank `rank_info` without being its descendants: the
// commands that it has left in the background, its script or driver, and their other commands. A
// background command without variables is known by the rank's process group.
ProcessTree::Processes list_orphans(const ProcessSnapshot& snapshot, const ProcessInfo& rank_info) {
  ProcessTree::Processes orphans;
  if (!snapshot.ranks.contains(rank_info.pid) || rank_info.initial_claims.empty()) return orphans;
  const auto is_same_claim = [](const RankClaim& left, const RankClaim& right) {
    return left.rank == right.rank && left.job_name == right.job_name;
  };
  // The groups of MPI_Comm_spawn can have equal variables, and so can a session that the script has started.
  const auto has_other_owner = [&](const ProcessInfo* info) {
    for (; info != nullptr; info = snapshot.tree.find_parent(*info)) {
      if (snapshot.ranks.contains(info->pid) || info->stat.command.starts_with("tgfs")) return true;
    }
    return false;
  };
  // A shell with job control is the parent of a whole pipeline, and adopts no orphan.
  const ProcessInfo* shell = &rank_info;
  while (shell != nullptr && shell->stat.process_group_id == rank_info.stat.process_group_id)
    shell = snapshot.tree.find_parent(*shell);
  if (shell != nullptr && shell->kind != ProgramKind::kWrapper) shell = nullptr;
  const auto is_left_in_group = [&](const ProcessInfo* info) {
    if (info->has_claims()) return false;
    while (info->get_key() > rank_info.get_key() &&
           info->stat.process_group_id == rank_info.stat.process_group_id) {
      if (info->stat.parent_pid == 1 && rank_info.stat.parent_pid != 1) return true;
      info = snapshot.tree.find_parent(*info);
      if (info == nullptr) return true;
      if (info->stat.process_group_id != rank_info.stat.process_group_id) return info != shell;
    }
    return false;
  };
  for (const ProcessInfoPointer& info : snapshot.tree.get_processes()) {
    if ((std::ranges::equal(info->initial_claims, rank_info.initial_claims, is_same_claim) ||
         is_left_in_group(info.get())) &&
        !info->launcher && !info->stat.is_zombie() && !has_other_owner(info.get()))
      orphans.push_back(info.get());
  }
  return orphans;
}

// Whether only the job's ranks and their wrappers can have left a process in the group of `rank_info`.
bool has_own_process_group(const ProcessSnapshot& snapshot, const ProcessInfo& rank_info) {
  const ProcessInfo* leader = snapshot.tree.find_process(rank_info.stat.process_group_id);
  return leader != nullptr && leader->has_claims();
}

// Adds each orphan to `orphans`, as in EvidenceReader.
Result<std::vector<ProcessPointer>> list_descendants_and_orphans(const ProcessSnapshot& snapshot,
                                                                 const Process& process,
                                                                 std::map<uint64_t, bool>& orphans) {
  auto processes = snapshot.list_descendants(process);
  if (!processes) return processes;
  // A `tgfs watch` in a script is no work of that script.
  std::erase_if(*processes, [&](const ProcessPointer& child) {
    const ProcessInfo* info = snapshot.tree.find_by_key(child->get_key());
    return info != nullptr && info->stat.command.starts_with("tgfs");
  });
  const ProcessInfo& rank_info = *snapshot.tree.find_by_key(process.get_key());
  for (const ProcessInfo* info : list_orphans(snapshot, rank_info)) {
    auto orphan = snapshot.open_process(info->pid);
    if (!orphan && orphan.error().code != ESRCH && info->access != Access::kHidden)
      return forward_error(orphan);
    if (!orphan) continue;
    orphans[(*orphan)->get_key()] = info->has_claims() || has_own_process_group(snapshot, rank_info);
    processes->push_back(std::move(*orphan));
  }
  return processes;
}

}  // namespace

Result<std::string> read_waits(const Process& process, const EvidenceSources& sources) {
  auto address_space = open_address_space(process, sources.modules);
  if (!address_space) return forward_error(address_space);
  PythonCapture python(*address_space);
  const WaitInspector inspector(process, address_space->get_memory(), python, sources);
  std::string text;
  for (size_t index = 0; const pid_t thread_id : inspector.get_thread_ids()) {
    text += fmt::format("thread {}\n", index++);
    evidence::append_wait(text, inspector.describe_wait(thread_id, read_blocked_context(process, thread_id)));
  }
  if (text.empty()) return make_exited_error();
  return text;
}

SwitchCounter::Counts SwitchCounter::read_counts(const Process& process) {
  auto previous_counts = std::exchange(thread_counts_, {});
  for (const pid_t thread_id : process.list_threads().value_or(std::vector<pid_t>())) {
    Counts& counts = thread_counts_[thread_id] = previous_counts[thread_id];
    const auto status = read_thread_status(process, thread_id);
    if (!status) continue;
    // A lower count is that of a new thread with the same ID.
    if (status->sleep_count < counts.voluntary || status->preemption_count < counts.involuntary) counts = {};
    total_counts_.voluntary += status->sleep_count - counts.voluntary;
    total_counts_.involuntary += status->preemption_count - counts.involuntary;
    counts = {status->sleep_count, status->preemption_count};
  }
  return total_counts_;
}

Result<Bytes> ProgressTracker::read_progress(const Process& process, const EvidenceSources& sources,
                                             const ByteRange& range, QueryContext& queries) {
  const auto stat = process.read_stat();
  if (!stat) return forward_error(stat);
  // The counters need no permission to trace, so they are shown also if sampling fails.
  auto previous = baselines_.find_value(process.get_key());
  const auto baseline = std::make_shared<Baseline>();
  baseline->mutex = previous ? previous->mutex : std::make_shared<std::mutex>();
  const std::lock_guard lock(*baseline->mutex);
  if (previous) baseline->switches = previous->switches;
  if (previous && !previous->observer.start_round(process, sources, queries)) previous = nullptr;
  baselines_.store_value(process.get_key(),
                         baseline->observer.start_round(process, sources, queries) ? baseline : nullptr);

  return format_with_names(
      range, queries, baseline->mutex,
      [=, counters = format_counters(process, *stat, baseline->switches.read_counts(process))](
          QueryContext& context) {
        baseline->observer.finish_round(context);
        auto activity = evidence::Activity::kUnknown;
        bool may_have_changed = false;
        if (previous) {
          for (const evidence::Thread& thread : previous->observer.finish_round(context).threads) {
            activity = std::max(activity, thread.activity);
            // Two samples compare only the frames, which include the globals only in Python.
            may_have_changed |=
                thread.activity == evidence::Activity::kRepeats && !previous->observer.has_interpreter();
          }
        }
        std::string_view has_changed =
            activity == evidence::Activity::kUnknown || may_have_changed ? "unknown" : "false";
        if (activity >= evidence::Activity::kChanges) has_changed = "true";
        return fmt::format("{}state_changed: {}\nactivity: {}\n", counters, has_changed,
                           get_activity_name(activity));
      });
}

Result<Bytes> EvidenceReader::read_evidence(const Process& process, EvidenceSources sources,
                                            const ByteRange& range, QueryContext& queries) {
  sources.min_scan_time = std::min(sources.read_time, queries.get_times().start_time);
  const std::lock_guard lock(*mutex_);
  if (const Status status = observer_.start_round(process, sources, queries); !status)
    return forward_error(status);
  std::map<uint64_t, bool> orphans;
  auto descendants = sources.get_processes().and_then([&](const SnapshotPointer& snapshot) {
    return list_descendants_and_orphans(*snapshot, process, orphans);
  });
  if (!descendants) return forward_error(descendants);
  busy_keys_ = rank_children(*descendants);
  auto previous = std::exchange(children_, {});
  for (const ProcessPointer& child : *descendants) {
    auto observer = previous.contains(child->get_key()) ? std::move(previous[child->get_key()]) : nullptr;
    if (!observer) observer = std::make_unique<ProcessObserver>(/*is_child=*/true);
    auto& entry = children_[child->get_key()];
    if (children_.size() > kMaxChildCount) break;
    const Status status = observer->start_round(*child, sources, queries);
    if (status) entry = std::move(observer);
    if (!status && status.error().code == ESRCH) children_.erase(child->get_key());
  }
  orphans_ = std::move(orphans);
  return format_with_names(range, queries, mutex_, [reader = shared_from_this()](QueryContext& context) {
    return reader->finish_round(context);
  });
}

std::set<uint64_t> EvidenceReader::rank_children(std::vector<ProcessPointer>& processes) {
  const auto previous_ticks = std::exchange(cpu_ticks_, {});
  std::set<uint64_t> busy_keys;
  for (const ProcessPointer& process : processes) {
    const uint64_t key = process->get_key();
    const ProcessStat stat = process->read_stat().value_or(ProcessStat());
    cpu_ticks_[key] = stat.cpu_ticks;
    const auto previous = previous_ticks.find(key);
    if (stat.state == 'R' ||
        (previous != previous_ticks.end() && stat.cpu_ticks >= previous->second + kMinBusyTicks))
      busy_keys.insert(key);
  }
  std::ranges::stable_sort(processes, {}, [&](const ProcessPointer& process) {
    const auto child = children_.find(process->get_key());
    return std::pair(!busy_keys.contains(process->get_key()), child == children_.end() || !child->second);
  });
  return busy_keys;
}

std::string EvidenceReader::finish_round(QueryContext& queries) {
  evidence::Evidence evidence = observer_.finish_round(queries);
  uint32_t index = 0;
  for (auto child = children_.begin(); child != children_.end(); ++child, ++index) {
    const auto orphan = orphans_.find(child->first);
    const bool has_unknown_owner = orphan != orphans_.end() && !orphan->second;
    // A child that cannot be read may be the one that works.
    std::vector<evidence::Thread> threads{
        {.is_busy = busy_keys_.contains(child->first), .location = "[unreadable]"}};
    if (child->second) {
      evidence::Evidence child_evidence = child->second->finish_round(queries);
      threads = std::move(child_evidence.threads);
      evidence::Volume& volume =
          has_unknown_owner && !threads.empty() ? threads.front().moved_data : evidence.unlisted_work;
      volume = std::max({volume, child_evidence.unlisted_work, child_evidence.traffic});
      if (evidence.unanswered_address.empty() && !has_unknown_owner)
        evidence.unanswered_address = child_evidence.unanswered_address;
    }
    for (evidence::Thread& thread : threads) {
      thread.child_index = index;
      thread.is_orphan = orphan != orphans_.end();
      thread.has_unknown_owner = has_unknown_owner;
      // A wrapper only waits for the rank.
      if (thread.is_orphan && thread.wait.kind == evidence::WaitKind::kChild &&
          !(has_unknown_owner && thread.moved_data == evidence::Volume::kBulk))
        continue;
      evidence.threads.push_back(std::move(thread));
    }
  }
  return format_evidence(evidence);
}

}  // namespace tgfs::process
