#include "provider/process/identity/process_table.h"

#include <sys/syscall.h>

#include <algorithm>
#include <ctime>

#include "provider/process/identity/probe.h"

namespace tgfs::process {
namespace {

using std::chrono::milliseconds;

// The longest time for which a process that runs is not read again, unless it is a rank.
constexpr Duration kMaxPollInterval = milliseconds(100);
// A probe is abandoned once it has slept for the first time, or has waited for a core for the second.
constexpr Duration kBlockedProbeTimeout = milliseconds(200);
constexpr Duration kRunnableProbeTimeout = milliseconds(3000);
constexpr Duration kProbePollInterval = milliseconds(20);

// Returns nothing if the process does not exist.
std::optional<Duration> read_cpu_time(pid_t pid) {
  // The clock ID of clock_getcpuclockid(3), which would cost a second system call.
  const auto clock = static_cast<clockid_t>(~static_cast<unsigned>(pid) << 3U | 2U);
  timespec time{};
  if (clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Result<bool> ProcessTable::refresh_entries(Blocking blocking) {
  now_ = Clock::now();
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
  // The second round reads the parents, children and competitors of the processes that the first has read.
  for (int round = 0; round < 2; ++round) {
    if (has_job_changed_) mark_active_processes();
    start_probes();
    if (const Status probed = finish_probes(); !probed) return forward_error(probed);
  }
  has_job_changed_ = false;
  return std::exchange(has_changed_, false);
}

Status ProcessTable::refresh_listing() {
  const std::string load = load_average_file_.read_content("/proc/loadavg", AT_FDCWD).value_or("");
  const uint64_t last_pid = parse_leading_number(load.substr(load.rfind(' ') + 1));
  const bool has_new_pid = last_pid == 0 || last_pid != last_allocated_pid_;
  if (!has_new_pid && now_ < listing_expiry_time_) return {};
  const auto listing = list_id_entries("/proc");
  if (!listing) return forward_error(listing);
  // A PID is allocated before /proc shows it, so the first listing after an allocation is never reused.
  listing_expiry_time_ = has_new_pid ? now_ : now_ + kMaxPollInterval;
  last_allocated_pid_ = last_pid;

  for (const auto& [pid, inode] : *listing) {
    // The number also changes when the kernel evicts the inode, so `info` stays for the probe to check.
    if (CacheEntry& entry = entries_[pid]; entry.inode != inode)
      entry = {.inode = inode, .change_time = now_, .info = std::move(entry.info)};
  }
  std::erase_if(entries_, [&](const auto& entry) {
    if (std::ranges::binary_search(*listing, entry.first, {}, &std::pair<pid_t, uint64_t>::first))
      return false;
    set_info(entry.first, entries_.at(entry.first), nullptr);
    return true;
  });
  return {};
}

void ProcessTable::mark_changed(pid_t pid, TimePoint change_time) {
  const auto found = entries_.find(pid);
  if (found == entries_.end()) return;
  // Information from this refresh is newer than the change.
  found->second.is_due |= found->second.read_time != now_;
  found->second.change_time = std::max(found->second.change_time, change_time);
}

void ProcessTable::set_info(pid_t pid, CacheEntry& entry, ProcessInfoPointer info) {
  const ProcessInfoPointer old = std::exchange(entry.info, std::move(info));
  if (old == entry.info) return;
  has_changed_ = true;
  has_job_changed_ |= (old && old->has_claims()) || (entry.info && entry.info->has_claims());
  const bool has_exited =
      old && (!entry.info || old->get_key() != entry.info->get_key() || entry.info->stat.is_zombie());
  if (has_exited) {
    for (const auto& [other_pid, other] : entries_) {
      if (other_pid == old->stat.parent_pid || (other.info && other.info->stat.parent_pid == pid))
        mark_changed(other_pid, now_);
    }
  }
  if (old || !entry.is_own) return;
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
    const bool is_watched = entry.info && entry.info->address_space;
    entry.is_due = is_watched && entry.info->is_address_space_released();
    if (entry.is_due) entry.change_time = now_;
    const Polling polling = is_watched ? entry.polling : Polling::kRegular;
    if (entry.is_due || (polling == Polling::kOnDemand && !has_job_changed_)) continue;
    // A starting process is read often, and a rank of age t only O(log t) times.
    const Duration interval = std::min((now_ - entry.change_time) / 4,
                                       polling == Polling::kRegular ? kMaxPollInterval : Duration::max());
    const bool is_old =
        now_ - entry.read_time >= interval || (!is_watched && entry.info && entry.info->has_claims());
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
    if (is_leaf && rank.added_claims.empty() && !rank.stat.is_forked &&
        (parent == nullptr || !parent->has_claims()))
      entry.polling = Polling::kOnDemand;
  }
}

void ProcessTable::start_read(pid_t pid, CacheEntry& entry) {
  entry.cpu_time = read_cpu_time(pid);
  entry.read_time = now_;
  // A launcher's child changes its user between fork and exec.
  entry.is_due = entry.is_own = is_owned_by_current_user(pid);
  if (!entry.is_own) set_info(pid, entry, nullptr);
}

void ProcessTable::start_probes() {
  for (auto& [pid, entry] : entries_) {
    if (!entry.is_due || entry.probe) continue;
    start_read(pid, entry);
    if (!std::exchange(entry.is_due, false)) continue;
    if (!entry.output) entry.output = std::make_shared<ProbeOutput>();
    auto run_probe = [pid = pid, previous = entry.info, output = entry.output, node_name = node_name_] {
      output->thread_id = static_cast<pid_t>(syscall(SYS_gettid));
      return probe_process(pid, previous, node_name, [&](const ProcessInfo& info) {
        const std::lock_guard lock(output->mutex);
        output->info = std::make_shared<const ProcessInfo>(info);
      });
    };
    entry.output->thread_id = 0;
    entry.probe = probes_.start_call({pid, entry.inode}, std::move(run_probe));
  }
}

// On a node whose cores are all busy, a probe can be late without being blocked. Abandoning it would report a
// healthy rank as absent.
std::optional<Status> ProcessTable::wait_for_probe(const CacheEntry& entry) {
  for (Duration timeout = kBlockedProbeTimeout;; timeout += kProbePollInterval) {
    auto status = entry.probe->wait_for_result(timeout);
    if (status || timeout >= kRunnableProbeTimeout) return status;
    if (const pid_t thread_id = entry.output->thread_id; thread_id != 0) {
      const auto stat =
          read_file(fmt::format("/proc/self/task/{}/stat", thread_id)).and_then(parse_process_stat);
      if (stat && stat->state != 'R') return entry.probe->wait_for_result(timeout + kProbePollInterval);
    }
  }
}

Status ProcessTable::finish_probes() {
  Status result;
  for (auto& [pid, entry] : entries_) {
    if (!entry.probe) continue;
    // A probe from an earlier refresh has had its time.
    const auto status = entry.read_time == now_ ? wait_for_probe(entry) : entry.probe->wait_for_result({});
    std::unique_lock lock(entry.output->mutex);
    ProcessInfoPointer info = entry.output->info;
    lock.unlock();
    if (status) {
      entry.probe.reset();
      entry.is_due |= entry.read_time != now_;
      // Any error but an exit, such as EMFILE, must not hide a rank.
      if (!*status && status->error().code != ESRCH) {
        entry.is_due = true;
        result = *status;
        continue;
      }
      entry.is_ignored = !*status;
      if (!*status) info = nullptr;
    } else if (!info) {
      info = read_basic_info(pid, Access::kBlocked);
      lock.lock();
      if (!entry.output->info) entry.output->info = info;
    }
    set_info(pid, entry, std::move(info));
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
    if (!info) info = read_basic_info(parent->first, Access::kOtherUser);
    if (info && std::ranges::count(processes, info) == 0) processes.push_back(info);
  }
  return ProcessTree(std::move(processes));
}

}  // namespace tgfs::process
