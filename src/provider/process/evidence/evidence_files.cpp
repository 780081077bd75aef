#include "provider/process/evidence/evidence_files.h"

#include <re2/re2.h>

#include <algorithm>
#include <filesystem>

namespace tgfs::process {
namespace {

constexpr size_t kMaxChildCount = 64;
constexpr double kMaxStepTimeoutSeconds = 3600;  // A longer timeout is a guard against a hang.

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

bool is_own_program(const ProcessInfo& info) { return info.stat.command.starts_with("tgfs"); }

std::string read_descriptor_target(const Descriptor& descriptor) {
  std::error_code error;
  return std::filesystem::read_symlink(descriptor.get_path("fd"), error);
}

bool has_same_output(const ProcessInfo& command, const ProcessInfo& rank_info) {
  return std::ranges::any_of(std::array{STDOUT_FILENO, STDERR_FILENO}, [&](int number) {
    const std::string target = read_descriptor_target({command.pid, number});
    return !target.empty() && target != "/dev/null" &&
           target == read_descriptor_target({rank_info.pid, number});
  });
}

// Whether `parent` has adopted `child`, which has no launcher's variables, from the process group of
// `rank_info`.
bool is_orphan_of_process_group(const ProcessTree& tree, const ProcessInfo& rank_info,
                                const ProcessInfo& parent, const ProcessInfo& child) {
  // A child inherits its session, so a parent in another session has adopted it.
  if (child.has_claims() || child.stat.process_group_id != rank_info.stat.process_group_id ||
      (parent.pid != 1 && parent.stat.session_id == child.stat.session_id))
    return false;
  const ProcessInfo* leader = tree.find_process(child.stat.process_group_id);
  if (leader != nullptr && leader->has_claims()) return true;
  // The group is that of a script, which has other commands than the job.
  return has_same_output(child, rank_info);
}

// Whether `parent` may have adopted `child` from `rank_info`, although it has neither its variables nor its
// process group. Such a command still has the cgroup, and rarely changes both its output and its directory.
bool may_be_detached_orphan(const ProcessSnapshot& snapshot, const ProcessInfo& rank_info,
                            const ProcessInfo& parent, const ProcessInfo& child) {
  if (child.has_claims() || child.access == Access::kOtherUser ||
      parent.stat.session_id == child.stat.session_id)
    return false;
  const auto read_directory = [](const ProcessInfo& info) {
    std::error_code error;
    return std::filesystem::read_symlink(fmt::format("/proc/{}/cwd", info.pid), error);
  };
  const auto read_cgroups = [](const ProcessInfo& info) {
    return read_file(fmt::format("/proc/{}/cgroup", info.pid)).value_or("");
  };
  // All ranks usually have one directory, and the evidence of one suffices for the job's verdict.
  const bool is_first_rank = std::ranges::any_of(snapshot.jobs, [&](const auto& entry) {
    return !entry.second.rank_pids.empty() && entry.second.rank_pids.begin()->second == rank_info.pid;
  });
  // Such as a shell in another window of tmux.
  const auto is_interactive = [](const ProcessInfo* info) {
    return read_descriptor_target({info->pid, STDIN_FILENO}).starts_with("/dev/pts/");
  };
  return (has_same_output(child, rank_info) ||
          (is_first_rank && read_directory(child) == read_directory(rank_info) && !is_interactive(&child) &&
           std::ranges::none_of(snapshot.tree.list_descendants(child.pid), is_interactive))) &&
         read_cgroups(child) == read_cgroups(rank_info);
}

double get_age_seconds(const ProcessInfo& info) {
  return get_uptime_seconds() - convert_to_seconds(info.stat.start_ticks);
}

// Whether the process has been runnable for most of its life, unlike a monitor and its brief commands.
bool is_computing(const ProcessInfo* info) {
  const double age_seconds = get_age_seconds(*info);
  if (age_seconds < 1 || info->stat.is_zombie() || is_own_program(*info)) return false;
  if (2 * convert_to_seconds(info->stat.cpu_ticks) > age_seconds) return true;
  // Its nanoseconds on a processor, and in the queue for one.
  const std::string text =
      info->stat.state == 'R' ? read_file(fmt::format("/proc/{}/schedstat", info->pid)).value_or("") : "";
  const auto fields = split_fields(text, ' ');
  return fields.size() > 1 &&
         2e-9 * static_cast<double>(parse_leading_number(fields[0]) + parse_leading_number(fields[1])) >
             age_seconds;
}

// Returns the duration in the arguments of `timeout`, or 0 for another command.
double parse_time_limit_seconds(const std::vector<std::string>& arguments) {
  static const re2::LazyRE2 pattern{
      R"(^(?:\S*/)?timeout (?:(?:-[ks]|--signal|--kill-after) \S+ |-\S+ )*([\d.]+)([smhd]?) )"};
  double count = 0;
  std::string unit;
  RE2::PartialMatch(fmt::to_string(fmt::join(arguments, " ")), *pattern, &count, &unit);
  return count * (unit == "d" ? 86400 : unit == "h" ? 3600 : unit == "m" ? 60 : 1);
}

// Whether `wrapper` has a pipe to the rank that it has not inherited.
bool has_own_pipe_to_rank(const ProcessInfo& wrapper, const ProcessInfo& rank_info) {
  const DescriptorTable descriptors = list_descriptors(wrapper.pid);
  return std::ranges::any_of(list_descriptors(rank_info.pid), [&](const auto& entry) {
    const auto [begin, end] = descriptors.equal_range(entry.first);
    // An inherited descriptor keeps its number.
    return entry.first.starts_with("pipe:") && begin != end && std::all_of(begin, end, [&](const auto& own) {
             return own.second.number > STDERR_FILENO && own.second.number != entry.second.number;
           });
  });
}

// Returns the children of `wrapper` that compute, or that share a pipe or file with the rank, directly or
// through each other, and have not inherited it.
ProcessTree::Processes list_connected_commands(const ProcessTree& tree, const ProcessInfo& wrapper,
                                               const ProcessInfo& rank_info) {
  ProcessTree::Processes commands;
  if (tree.get_children(wrapper.pid).size() < 2) return commands;
  std::map<const ProcessInfo*, DescriptorTable> candidates;
  for (const ProcessInfo* child : tree.get_children(wrapper.pid))
    candidates[child] = list_descriptors(child->pid);
  DescriptorTable inherited = list_descriptors(wrapper.pid);
  const std::string input = read_descriptor_target({rank_info.pid, STDIN_FILENO});
  if (input != read_descriptor_target({wrapper.pid, STDIN_FILENO})) inherited.erase(input);
  DescriptorTable connected = list_descriptors(rank_info.pid);
  const auto is_connection = [&](const auto& entry) {
    return connected.contains(entry.first) && !inherited.contains(entry.first) &&
           !entry.first.starts_with("/dev/") && !entry.first.starts_with("anon_inode:");
  };
  for (auto candidate = candidates.begin(); candidate != candidates.end();) {
    if (std::ranges::none_of(candidate->second, is_connection) && !is_computing(candidate->first) &&
        std::ranges::none_of(tree.list_descendants(candidate->first->pid), is_computing)) {
      ++candidate;
      continue;
    }
    commands.push_back(candidate->first);
    connected.merge(candidate->second);
    candidates.erase(candidate);
    candidate = candidates.begin();
  }
  return commands;
}

// Returns nothing if `wrapper` cannot end the rank's wait. `is_script_step` tells whether it has a wrapper
// itself, which may go on after its exit.
std::optional<Relation> classify_wrapper(const ProcessSnapshot& snapshot, const ProcessInfo& wrapper,
                                         const ProcessInfo& rank_info, bool is_script_step) {
  // A known wrapper only waits for its command, unless it has a timer, as `timeout` does.
  if (wrapper.kind != ProgramKind::kOther || rank_info.is_started_by_bootloader) {
    const bool has_timer =
        is_script_step &&
        parse_time_limit_seconds(wrapper.arguments) < get_age_seconds(wrapper) + kMaxStepTimeoutSeconds &&
        !read_file(fmt::format("/proc/{}/timers", wrapper.pid)).value_or("").empty();
    return has_timer ? std::optional(Relation::kUncertainOrphan) : std::nullopt;
  }
  // Any other program may compute the rank's input, unless it is a launcher.
  const auto is_rank = [&](const ProcessInfo* info) { return snapshot.ranks.contains(info->pid); };
  if (wrapper.launcher || is_own_program(wrapper) || is_rank(&wrapper) ||
      std::ranges::count_if(snapshot.tree.list_descendants(wrapper.pid), is_rank) != 1)
    return std::nullopt;
  const bool is_connected = is_computing(&wrapper) || has_own_pipe_to_rank(wrapper, rank_info);
  return is_connected ? Relation::kUncertainOrphan : Relation::kUnconnected;
}

struct Orphan {
  const ProcessInfo* info;
  Relation relation;
};

// Returns the commands that the rank `rank_info` has left in the background, as with `system("command &")`,
// and their descendants. They have its variables or write to one of its own pipes, and one of its ancestors
// has adopted them. The origin is uncertain if they precede the rank's process, or only share its process
// group.
// So is that of the commands of the rank's script that may end its wait. The unconnected ones come last.
std::vector<Orphan> list_orphans(const ProcessSnapshot& snapshot, const ProcessInfo& rank_info) {
  const ProcessTree& tree = snapshot.tree;
  const auto has_same_claims = [&](const ProcessInfo& info) {
    return !info.initial_claims.empty() &&
           std::ranges::equal(info.initial_claims, rank_info.initial_claims,
                              [](const RankClaim& left, const RankClaim& right) {
                                return left.rank == right.rank && left.job_name == right.job_name;
                              });
  };
  const auto is_rank = [&](const ProcessInfo* info) { return snapshot.ranks.contains(info->pid); };
  std::vector<Orphan> orphans;
  if (!is_rank(&rank_info)) return orphans;
  std::optional<DescriptorTable> descriptors;
  const auto is_own_pipe = [&](const Descriptor& output) {
    const std::string link = read_descriptor_target(output);
    if (!link.starts_with("pipe:")) return false;
    if (!descriptors) descriptors = list_descriptors(rank_info.pid);
    const auto [begin, end] = descriptors->equal_range(link);
    // A launcher can leak the output pipes of earlier ranks to later ones.
    return begin != end &&
           std::all_of(begin, end, [](const auto& entry) { return entry.second.number > STDERR_FILENO; }) &&
           !list_descriptors(rank_info.stat.parent_pid).contains(link);
  };
  const auto add_command = [&](const ProcessInfo& command, Relation relation) {
    ProcessTree::Processes members = tree.list_descendants(command.pid);
    members.push_back(&command);
    // The groups of MPI_Comm_spawn can have equal variables.
    if (std::ranges::any_of(members, is_rank)) return;
    if (relation == Relation::kUnconnected &&
        std::ranges::any_of(members, [](const ProcessInfo* member) { return is_own_program(*member); }))
      return;
    for (const ProcessInfo* member : members) {
      if (!is_own_program(*member)) orphans.push_back({member, relation});
    }
  };
  uint64_t first_key = rank_info.get_key();  // Of the rank's outermost wrapper.
  for (const ProcessInfo* ancestor = tree.find_parent(rank_info); ancestor != nullptr;
       ancestor = tree.find_parent(*ancestor)) {
    if (has_same_claims(*ancestor)) {
      const ProcessTree::Processes connected = list_connected_commands(tree, *ancestor, rank_info);
      for (const ProcessInfo* command : tree.get_children(ancestor->pid))
        add_command(*command, std::ranges::count(connected, command) > 0 ? Relation::kUncertainOrphan
                                                                         : Relation::kUnconnected);
      const ProcessInfo* script = tree.find_parent(*ancestor);
      if (const auto relation =
              classify_wrapper(snapshot, *ancestor, rank_info, script != nullptr && has_same_claims(*script)))
        orphans.push_back({ancestor, *relation});
      first_key = ancestor->get_key();
      continue;
    }
    for (const ProcessInfo* child : tree.get_children(ancestor->pid)) {
      if (child->get_key() <= first_key || child->stat.is_zombie() ||
          child->network_namespace != rank_info.network_namespace || is_own_program(*child))
        continue;
      const bool is_related = has_same_claims(*child) || is_own_pipe({child->pid, STDOUT_FILENO});
      if (is_related && child->get_key() > rank_info.get_key()) {
        add_command(*child, Relation::kOrphan);
      } else if (is_related || is_orphan_of_process_group(tree, rank_info, *ancestor, *child)) {
        add_command(*child, Relation::kUncertainOrphan);
      } else if (may_be_detached_orphan(snapshot, rank_info, *ancestor, *child)) {
        add_command(*child, Relation::kUnconnected);
      }
    }
  }
  std::ranges::stable_sort(orphans, {}, &Orphan::relation);
  return orphans;
}

// Adds the relation of each orphan to `relations`, by its key.
Result<std::vector<ProcessPointer>> list_descendants_and_orphans(const ProcessSnapshot& snapshot,
                                                                 const Process& process,
                                                                 std::map<uint64_t, Relation>& relations) {
  auto processes = snapshot.list_descendants(process);
  if (!processes) return processes;
  for (const auto& [info, relation] : list_orphans(snapshot, *snapshot.tree.find_by_key(process.get_key()))) {
    auto orphan = snapshot.open_process(info->pid);
    if (!orphan && orphan.error().code != ESRCH && info->access != Access::kHidden)
      return forward_error(orphan);
    if (!orphan) continue;
    relations[(*orphan)->get_key()] = relation;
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
  const auto baseline =
      std::make_shared<Baseline>(Baseline{previous ? previous->mutex : std::make_shared<std::mutex>()});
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
  sources.reads_socket_timeouts = true;
  const std::lock_guard lock(*mutex_);
  if (const Status status = observer_.start_round(process, sources, queries); !status)
    return forward_error(status);
  std::map<uint64_t, Relation> relations;
  const auto descendants = sources.get_processes().and_then([&](const SnapshotPointer& snapshot) {
    return list_descendants_and_orphans(*snapshot, process, relations);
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
  for (const auto& [key, observer] : children_) relations.emplace(key, Relation::kDescendant);
  std::vector<std::pair<uint64_t, Relation>> changes;
  if (std::exchange(has_read_, true))
    std::ranges::set_symmetric_difference(relations, relations_, std::back_inserter(changes));
  for (const auto& [key, relation] : changes) changed_relations_.insert(relation);
  relations_ = std::move(relations);
  return format_with_names(range, queries, mutex_, [reader = shared_from_this()](QueryContext& context) {
    return reader->finish_round(context);
  });
}

std::string EvidenceReader::finish_round(QueryContext& queries) {
  evidence::Evidence evidence = observer_.finish_round(queries);
  const auto add_unobserved_work = [&](Relation relation) {
    evidence.has_unobserved_work |= relation == Relation::kDescendant;
    evidence.has_unobserved_orphan_work |=
        relation == Relation::kOrphan || relation == Relation::kUncertainOrphan;
    evidence.has_unobserved_unconnected_work |= relation == Relation::kUnconnected;
  };
  std::ranges::for_each(changed_relations_, add_unobserved_work);
  uint32_t index = 0;
  for (auto child = children_.begin(); child != children_.end(); ++child, ++index) {
    const Relation relation = relations_.at(child->first);
    // A child that cannot be read may be the one that works.
    std::vector<evidence::Thread> threads{{.location = "[unreadable]"}};
    if (child->second) {
      evidence::Evidence child_evidence = child->second->finish_round(queries);
      if (child_evidence.has_unobserved_work || child_evidence.traffic == evidence::Volume::kBulk)
        add_unobserved_work(relation);
      threads = std::move(child_evidence.threads);
    }
    for (evidence::Thread& thread : threads) {
      thread.child_index = index;
      thread.is_orphan = relation >= Relation::kOrphan;
      thread.has_uncertain_origin = relation >= Relation::kUncertainOrphan;
      thread.is_unconnected = relation == Relation::kUnconnected;
      evidence.threads.push_back(std::move(thread));
    }
  }
  return format_evidence(evidence);
}

}  // namespace tgfs::process
