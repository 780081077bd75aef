#include "provider/process/evidence/evidence_files.h"

#include <algorithm>
#include <filesystem>

namespace tgfs::process {
namespace {

constexpr size_t kMaxChildCount = 64;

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

std::string format_counters(const Process& process, const ProcessStat& stat) {
  uint64_t voluntary_count = 0;
  uint64_t involuntary_count = 0;
  for (const pid_t thread_id : process.list_threads().value_or(std::vector<pid_t>())) {
    const ThreadStatus status = read_thread_status(process, thread_id).value_or(ThreadStatus());
    voluntary_count += status.sleep_count;
    involuntary_count += status.preemption_count;
  }
  std::string text =
      fmt::format("cpu_time_ms: {}\nvoluntary_switches: {}\ninvoluntary_switches: {}\n",
                  stat.cpu_ticks * 1000 / sysconf(_SC_CLK_TCK), voluntary_count, involuntary_count);
  const std::string io = process.read_file("io").value_or("");
  if (const auto count = find_field(io, "rchar")) text += fmt::format("read_bytes: {}\n", *count);
  if (const auto count = find_field(io, "wchar")) text += fmt::format("written_bytes: {}\n", *count);
  return text;
}

// Returns the commands that the rank `rank_info` has left in the background, as with `system("command &")`,
// and their descendants. They have its variables or write to one of its own pipes, and one of its ancestors
// has adopted them.
ProcessTree::Processes list_orphans(const ProcessSnapshot& snapshot, const ProcessInfo& rank_info) {
  const ProcessTree& tree = snapshot.tree;
  const auto has_same_claims = [&](const ProcessInfo& info) {
    return !info.initial_claims.empty() &&
           std::ranges::equal(info.initial_claims, rank_info.initial_claims,
                              [](const RankClaim& left, const RankClaim& right) {
                                return left.rank == right.rank && left.job_name == right.job_name;
                              });
  };
  const auto is_rank = [&](const ProcessInfo* info) { return snapshot.ranks.contains(info->pid); };
  ProcessTree::Processes orphans;
  if (!is_rank(&rank_info)) return orphans;
  std::optional<DescriptorTable> descriptors;
  const auto is_own_pipe = [&](const Descriptor& output) {
    std::error_code error;
    const std::string link = std::filesystem::read_symlink(output.get_path("fd"), error);
    if (!link.starts_with("pipe:")) return false;
    if (!descriptors) descriptors = list_descriptors(rank_info.pid);
    const auto [begin, end] = descriptors->equal_range(link);
    // A launcher can leak the output pipes of earlier ranks to later ones.
    return begin != end &&
           std::all_of(begin, end, [](const auto& entry) { return entry.second.number > STDERR_FILENO; }) &&
           !list_descriptors(rank_info.stat.parent_pid).contains(link);
  };
  for (const ProcessInfo* ancestor = tree.find_parent(rank_info); ancestor != nullptr;
       ancestor = tree.find_parent(*ancestor)) {
    // The other children of a wrapper are not the rank's.
    if (has_same_claims(*ancestor)) continue;
    for (const ProcessInfo* child : tree.get_children(ancestor->pid)) {
      if (child->get_key() <= rank_info.get_key() || child->stat.is_zombie() ||
          child->network_namespace != rank_info.network_namespace ||
          child->stat.command.starts_with("tgfs") ||
          !(has_same_claims(*child) || is_own_pipe({child->pid, STDOUT_FILENO})))
        continue;
      ProcessTree::Processes members = tree.list_descendants(child->pid);
      members.push_back(child);
      // The groups of MPI_Comm_spawn can have equal variables.
      if (std::ranges::none_of(members, is_rank))
        orphans.insert(orphans.end(), members.begin(), members.end());
    }
  }
  return orphans;
}

// Adds the keys of the orphans to `orphan_keys`.
Result<std::vector<ProcessPointer>> list_descendants_and_orphans(const ProcessSnapshot& snapshot,
                                                                 const Process& process,
                                                                 std::set<uint64_t>& orphan_keys) {
  auto processes = snapshot.list_descendants(process);
  if (!processes) return processes;
  for (const ProcessInfo* info : list_orphans(snapshot, *snapshot.tree.find_by_key(process.get_key()))) {
    auto orphan = snapshot.open_process(info->pid);
    if (!orphan && orphan.error().code != ESRCH && info->access != Access::kHidden)
      return forward_error(orphan);
    if (!orphan) continue;
    orphan_keys.insert((*orphan)->get_key());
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

Result<Bytes> ProgressTracker::read_progress(const Process& process, const EvidenceSources& sources,
                                             const ByteRange& range, QueryContext& queries) {
  const auto stat = process.read_stat();
  if (!stat) return forward_error(stat);
  // The counters need no permission to trace, so they are shown also if sampling fails.
  auto previous = baselines_.find_value(process.get_key());
  const auto baseline =
      std::make_shared<Baseline>(Baseline{previous ? previous->mutex : std::make_shared<std::mutex>()});
  const std::lock_guard lock(*baseline->mutex);
  if (previous && !previous->observer.start_round(process, sources, queries)) previous = nullptr;
  baselines_.store_value(process.get_key(),
                         baseline->observer.start_round(process, sources, queries) ? baseline : nullptr);

  return format_with_names(
      range, queries, baseline->mutex,
      [=, counters = format_counters(process, *stat)](QueryContext& context) {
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
  sources.reads_socket_timeouts = true;
  const std::lock_guard lock(*mutex_);
  if (const Status status = observer_.start_round(process, sources, queries); !status)
    return forward_error(status);
  std::set<uint64_t> orphan_keys;
  const auto descendants = sources.get_processes().and_then([&](const SnapshotPointer& snapshot) {
    return list_descendants_and_orphans(*snapshot, process, orphan_keys);
  });
  if (!descendants) return forward_error(descendants);
  auto previous = std::exchange(children_, {});
  for (const ProcessPointer& child : *descendants) {
    auto observer = previous.contains(child->get_key()) ? std::move(previous[child->get_key()]) : nullptr;
    if (!observer) observer = std::make_unique<ProcessObserver>();
    auto& entry = children_[child->get_key()];
    if (children_.size() > kMaxChildCount) break;
    const Status status = observer->start_round(*child, sources, queries);
    if (status) entry = std::move(observer);
    if (!status && status.error().code == ESRCH) children_.erase(child->get_key());
  }
  const auto list_descendant_keys = [](const auto& children, const std::set<uint64_t>& excluded_keys) {
    std::vector<uint64_t> keys;
    for (const auto& [key, observer] : children) {
      if (!excluded_keys.contains(key)) keys.push_back(key);
    }
    return keys;
  };
  if (std::exchange(has_read_, true)) {
    have_children_changed_ |=
        list_descendant_keys(children_, orphan_keys) != list_descendant_keys(previous, orphan_keys_);
    have_orphans_changed_ |= orphan_keys != orphan_keys_;
  }
  orphan_keys_ = std::move(orphan_keys);
  return format_with_names(range, queries, mutex_, [reader = shared_from_this()](QueryContext& context) {
    return reader->finish_round(context);
  });
}

std::string EvidenceReader::finish_round(QueryContext& queries) {
  evidence::Evidence evidence = observer_.finish_round(queries);
  evidence.has_unobserved_work |= have_children_changed_;
  evidence.has_unobserved_orphan_work = have_orphans_changed_;
  uint32_t index = 0;
  for (auto child = children_.begin(); child != children_.end(); ++child, ++index) {
    const bool is_orphan = orphan_keys_.contains(child->first);
    // A child that cannot be read may be the one that works.
    std::vector<evidence::Thread> threads{{.location = "[unreadable]"}};
    if (child->second) {
      evidence::Evidence child_evidence = child->second->finish_round(queries);
      (is_orphan ? evidence.has_unobserved_orphan_work : evidence.has_unobserved_work) |=
          child_evidence.has_unobserved_work || child_evidence.traffic == evidence::Volume::kBulk;
      threads = std::move(child_evidence.threads);
    }
    for (evidence::Thread& thread : threads) {
      thread.child_index = index;
      thread.is_orphan = is_orphan;
      evidence.threads.push_back(std::move(thread));
    }
  }
  return format_evidence(evidence);
}

}  // namespace tgfs::process
