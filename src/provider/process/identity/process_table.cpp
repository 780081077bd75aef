#include "provider/process/identity/process_table.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <ctime>
#include <mutex>

#include "base/common/thread_pool.h"

namespace tgfs::process {
namespace {

using std::chrono::milliseconds;

// The longest time for which a process that runs is not read again, unless it is a rank.
constexpr Duration kMaxPollInterval = milliseconds(100);
// After this time, a refresh examines all processes of other users.
constexpr Duration kMaxForeignAge = std::chrono::seconds(5);
// A probe is abandoned once it has slept for the first time, or has waited for a core for the second.
constexpr Duration kBlockedProbeTimeout = milliseconds(200);
constexpr Duration kRunnableProbeTimeout = milliseconds(3000);
constexpr Duration kProbePollInterval = milliseconds(20);

}  // namespace

// What a probe's thread shares with the table.
struct ProcessTable::PendingProbe {
  const TimePoint start_time = Clock::now();
  std::atomic<pid_t> thread_id = 0;
  std::mutex mutex;
  std::condition_variable finished;
  std::optional<ProcessInfo> info;
  std::optional<Status> status;

  // On a node whose cores are all busy, a probe can be late without being blocked. Abandoning it would report
  // a healthy rank as absent.
  void wait_for_status(std::unique_lock<std::mutex>& lock) {
    bool is_runnable = true;
    for (Duration timeout = kBlockedProbeTimeout; timeout <= kRunnableProbeTimeout;
         timeout += kProbePollInterval) {
      if (finished.wait_until(lock, start_time + timeout, [this] { return status.has_value(); }) ||
          !is_runnable)
        return;
      lock.unlock();  // The probe must not sleep for this lock.
      const auto stat =
          read_file(fmt::format("/proc/self/task/{}/stat", thread_id.load())).and_then(parse_process_stat);
      is_runnable = !stat || stat->state == 'R';
      lock.lock();
    }
  }
};

Result<bool> ProcessTable::refresh_entries(Blocking blocking) {
  now_ = Clock::now();
  // The event loop leaves that work to the periodic scan.
  max_foreign_age_ = blocking == Blocking::kAllowed ? kMaxForeignAge : 2 * kMaxForeignAge;
  const auto needs_worker = [this] {
    return has_changed_ || std::ranges::any_of(entries_, [](const auto& entry) {
             return entry.second.is_due || entry.second.probe;
           });
  };
  mark_active_processes();
  // A worker would repeat the listing.
  if (blocking == Blocking::kAllowed || !needs_worker()) {
    if (const Status listed = refresh_listing(); !listed) return forward_error(listed);
  }
  if (!needs_worker()) return false;
  if (blocking == Blocking::kForbidden) return make_would_block_error();
  // Later rounds read the parents, children and competitors of the processes that have changed. Only the exit
  // of its parent makes a process due twice, so the rounds end.
  start_probes();
  do {
    if (const Status probed = finish_probes(); !probed) return forward_error(probed);
    if (has_job_changed_) mark_active_processes();
  } while (start_probes());
  has_job_changed_ = false;
  return std::exchange(has_changed_, false);
}

Status ProcessTable::refresh_listing() {
  const auto list_own_pids = [this] {
    std::vector<pid_t> pids;
    for (const auto& [pid, entry] : entries_) {
      if (entry.is_own) pids.push_back(pid);
    }
    return pids;
  };
  const auto refreshed = lister_.refresh_listing(now_, max_foreign_age_, list_own_pids);
  if (!refreshed) return forward_error(refreshed);
  const ProcessLister::Listing* const listing = *refreshed;
  if (listing == nullptr) return {};
  for (const auto& [pid, inode] : *listing) {
    // The number also changes when the kernel evicts the inode, so `info` stays for the probe to check.
    if (CacheEntry& entry = entries_[pid]; entry.inode != inode) {
      entry = {.inode = inode, .change_time = now_, .info = std::move(entry.info)};
      start_read(pid, entry);
    }
  }
  std::erase_if(entries_, [&](const auto& entry) {
    if (std::ranges::binary_search(*listing, entry.first, {}, &std::pair<pid_t, uint64_t>::first))
      return false;
    CacheEntry& unlisted = entries_.at(entry.first);
    if (unlisted.info && unlisted.info->has_claims() && mark_hidden(entry.first, unlisted)) {
      unlisted = {.is_own = true, .is_due = false, .is_ignored = true, .info = unlisted.info};
      return false;
    }
    if (unlisted.info) set_info(entry.first, unlisted, std::nullopt);
    return true;
  });
  has_changed_ |= std::erase_if(hidden_relative_pids_, [](pid_t pid) { return !read_hidden_info(pid); }) > 0;
  return {};
}

bool ProcessTable::mark_hidden(pid_t pid, CacheEntry& entry) {
  std::optional<ProcessInfo> info = read_hidden_info(pid);
  if (!info || info->access != Access::kHidden) return false;
  if (entry.info && entry.info->access == Access::kHidden) return true;
  if (entry.info) info = *entry.info;
  info->access = Access::kHidden;
  info->address_space = nullptr;
  set_info(pid, entry, std::move(info));
  return true;
}

void ProcessTable::mark_changed(pid_t pid, TimePoint change_time) {
  const auto found = entries_.find(pid);
  if (found == entries_.end()) return;
  // Information from this refresh is newer than the change.
  found->second.is_due |= found->second.read_time != now_;
  found->second.change_time = std::max(found->second.change_time, change_time);
}

void ProcessTable::set_info(pid_t pid, CacheEntry& entry, std::optional<ProcessInfo> info) {
  if (info) info->inode = entry.inode;
  const ProcessInfoPointer old =
      std::exchange(entry.info, info ? std::make_shared<const ProcessInfo>(std::move(*info)) : nullptr);
  has_changed_ = true;
  has_job_changed_ |= (old && old->has_claims()) || (entry.info && entry.info->has_claims());
  if (!entry.info || entry.info->stat.is_zombie() || (old && old->get_key() != entry.info->get_key())) {
    exited_pids_.insert(pid);
    if (old) mark_changed(old->stat.parent_pid, now_);
  }
  if (old || !entry.info) return;
  const ProcessStat& stat = entry.info->stat;
  if (stat.start_ticks != 0) {
    const std::chrono::duration<double> age(get_uptime_seconds() - convert_to_seconds(stat.start_ticks));
    entry.change_time = now_ - std::chrono::duration_cast<Duration>(age);
  }
  const auto parent = entries_.find(stat.parent_pid);
  const bool is_in_job = parent != entries_.end() && parent->second.info && parent->second.info->has_claims();
  if (is_in_job || entry.info->has_claims()) mark_changed(stat.parent_pid, entry.change_time);
}

void ProcessTable::mark_active_processes() {
  const pid_t own_pid = getpid();
  for (auto& [pid, entry] : entries_) {
    if (entry.is_due || entry.probe || entry.is_ignored || entry.read_time == now_) continue;
    // It is no ancestor of a job, and unlike a launcher's child it lacks the privilege to change its user.
    if (entry.is_unprivileged && !entry.info) {
      if (now_ - entry.poll_time < std::min((now_ - entry.change_time) / 4, max_foreign_age_)) continue;
      entry.poll_time = now_;
    }
    const bool is_watched = entry.info && entry.info->address_space;
    entry.is_due = is_watched && entry.info->is_address_space_released();
    if (entry.is_due) entry.change_time = now_;
    const Polling polling = is_watched ? entry.polling : Polling::kRegular;
    if (entry.is_due || (polling == Polling::kOnDemand && !has_job_changed_)) continue;
    // A starting process is read often, and a rank of age t only O(log t) times.
    const Duration interval = std::min((now_ - entry.change_time) / 4,
                                       polling == Polling::kRegular ? kMaxPollInterval : Duration::max());
    const bool is_old =
        now_ - entry.read_time >= interval || (entry.info && entry.info->has_claims() &&
                                               (!is_watched || entry.info->lacks_spawned_group_number() ||
                                                (has_job_changed_ && polling == Polling::kRegular)));
    if (!is_old && (is_watched || !entry.info)) continue;
    const auto cpu_time = read_cpu_time(pid);
    if (cpu_time == entry.cpu_time) continue;
    const bool is_daemon = pid == own_pid || (entry.info && entry.info->stat.command == kDaemonCommand);
    entry.is_due = !cpu_time || (is_old && !is_daemon);
    if (entry.is_due && !entry.is_own) start_read(pid, entry);
  }
}

void ProcessTable::set_ranks(const ProcessTree& tree, const std::map<pid_t, ProcessPointer>& ranks) {
  for (auto& [pid, entry] : entries_) {
    entry.polling = Polling::kRegular;
    // Such as the `tgfs` that is reading the job.
    if (entry.info && entry.info->launcher && !entry.info->stat.is_forked) entry.polling = Polling::kOnDemand;
    if (!ranks.contains(pid)) continue;
    const ProcessInfo& rank = *tree.find_process(pid);
    const ProcessInfo* parent = tree.find_parent(rank);
    const bool is_leaf = tree.get_children(pid).empty();
    if (is_leaf || rank.library != CommunicationLibrary::kNone) entry.polling = Polling::kBackoff;
    // The child of a vfork has its parent's address space, which its exec does not release.
    if (is_leaf && rank.added_claims.empty() && !rank.stat.is_forked && !rank.lacks_spawned_group_number() &&
        (parent == nullptr || !parent->has_claims()))
      entry.polling = Polling::kOnDemand;
  }
}

void ProcessTable::start_read(pid_t pid, CacheEntry& entry) {
  entry.cpu_time = read_cpu_time(pid);
  entry.read_time = now_;
  // A launcher's child changes its user between fork and exec.
  entry.is_due = entry.is_own = reader_.is_own(pid);
  const uid_t user = entry.is_own ? 0 : read_effective_user(pid).value_or(0);
  entry.is_unprivileged = user != 0 && user != geteuid();
  if (entry.is_own || !entry.info) return;
  // An ancestor such as slurmstepd runs all the time, which changes no job.
  const auto current =
      entry.info->access == Access::kOtherUser ? read_basic_info(pid, Access::kOtherUser) : std::nullopt;
  if (!current || current->stat != entry.info->stat) set_info(pid, entry, std::nullopt);
}

bool ProcessTable::start_probes() {
  const std::set<pid_t> exited_pids = std::exchange(exited_pids_, {});
  bool has_started = false;
  for (auto& [pid, entry] : entries_) {
    // Even if this refresh has read it already: without a parent, a subcommand would pass for a rank.
    if (entry.info && exited_pids.contains(entry.info->stat.parent_pid)) {
      entry.is_due = true;
      entry.change_time = now_;
    }
    if (!entry.is_due || entry.probe) continue;
    if (entry.read_time != now_) start_read(pid, entry);
    entry.is_due = false;
    if (!entry.is_own) continue;
    has_started = true;
    entry.probe = std::make_shared<PendingProbe>();
    get_background_threads().submit_job(
        [pid = pid, previous = entry.info, probe = entry.probe, reader = reader_] {
          probe->thread_id = gettid();
          const Status status = reader.probe(pid, previous, [&](const ProcessInfo& info) {
            const std::lock_guard lock(probe->mutex);
            probe->info = info;
          });
          const std::lock_guard lock(probe->mutex);
          probe->status = status;
          probe->finished.notify_one();
        });
  }
  return has_started;
}

Status ProcessTable::finish_probes() {
  Status result;
  for (auto& [pid, entry] : entries_) {
    const std::shared_ptr<PendingProbe> probe = entry.probe;
    if (!probe) continue;
    std::unique_lock lock(probe->mutex);
    // A probe from an earlier refresh has had its time.
    if (entry.read_time == now_) probe->wait_for_status(lock);
    if (!probe->status) {
      auto current = read_basic_info(pid, Access::kBlocked);
      if (current && probe->info) probe->info->stat.parent_pid = current->stat.parent_pid;
      set_info(pid, entry, current && probe->info ? probe->info : current);
      continue;
    }
    const Status& status = *probe->status;
    entry.probe.reset();
    entry.is_due |= entry.read_time != now_;
    if (!status && mark_hidden(pid, entry)) continue;
    entry.is_ignored = !status && status.error().code == ESRCH;
    if (status || entry.is_ignored) {
      set_info(pid, entry, status ? std::move(probe->info) : std::nullopt);
    } else {  // Any error but an exit, such as EMFILE, must not hide a rank.
      entry.is_due = true;
      result = status;
    }
  }
  return result;
}

ProcessTree ProcessTable::build_tree() {
  std::vector<ProcessInfoPointer> processes;
  for (const auto& [pid, entry] : entries_) {
    if (entry.is_own && entry.info) processes.push_back(entry.info);
  }
  // Of other users' processes, only the ancestors matter: slurmstepd and palsd run as root.
  for (size_t index = 0; index < processes.size(); ++index) {
    const auto parent = entries_.find(processes[index]->stat.parent_pid);
    if (parent == entries_.end() || parent->second.is_own) continue;
    ProcessInfoPointer& info = parent->second.info;
    if (auto basic = info ? std::nullopt : read_basic_info(parent->first, Access::kOtherUser))
      info = std::make_shared<const ProcessInfo>(std::move(*basic));
    if (info && std::ranges::count(processes, info) == 0) processes.push_back(info);
  }
  add_hidden_relatives(processes);
  return ProcessTree(std::move(processes));
}

// Without its parent, a worker or an orphan would pass for a rank. A launcher's child may be a rank.
void ProcessTable::add_hidden_relatives(std::vector<ProcessInfoPointer>& processes) {
  std::map<pid_t, pid_t> parents_by_pid;  // 0 if unknown.
  for (const ProcessInfoPointer& process : processes) {
    if (process->has_claims()) parents_by_pid.try_emplace(process->stat.parent_pid, 0);
    if (!process->launcher || process->launcher->launcher == Launcher::kTgfs) continue;
    const std::string children =
        read_file(fmt::format("/proc/{0}/task/{0}/children", process->pid)).value_or("");
    for (const std::string_view child : split_fields(children, ' '))
      parents_by_pid[static_cast<pid_t>(parse_leading_number(child))] = process->pid;
  }
  // With hidepid=1, the listing has such a process, but not its parent.
  std::erase_if(processes, [&](const ProcessInfoPointer& process) {
    return process->access == Access::kHidden && process->stat.parent_pid == 0 &&
           parents_by_pid.contains(process->pid);
  });
  for (const ProcessInfoPointer& process : processes) parents_by_pid.erase(process->pid);
  hidden_relative_pids_.clear();
  for (const auto& [pid, parent_pid] : parents_by_pid) {
    std::optional<ProcessInfo> info = read_hidden_info(pid);
    if (!info) continue;
    info->stat.parent_pid = parent_pid;
    hidden_relative_pids_.insert(pid);
    processes.push_back(std::make_shared<const ProcessInfo>(std::move(*info)));
  }
}

}  // namespace tgfs::process
