#include "provider/process/identity/process_lister.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>

namespace tgfs::process {
namespace {

constexpr Duration kMaxListingAge = std::chrono::milliseconds(100);
// A PID is allocated before /proc shows it. Only a read of the directory finds a process whose fork has
// taken longer than this.
constexpr Duration kMaxForkTime = std::chrono::seconds(1);
constexpr size_t kDirectoryEntriesPerLookup = 2;

// Returns the children of kthreadd in ascending order, or none in a PID namespace.
std::vector<pid_t> list_kernel_threads() {
  std::vector<pid_t> pids;
  if (read_file("/proc/2/comm") != "kthreadd\n" || !read_file("/proc/2/statm").value_or("").starts_with("0 "))
    return pids;
  const std::string children = read_file("/proc/2/task/2/children").value_or("");
  for (const std::string_view child : split_fields(children, ' '))
    pids.push_back(static_cast<pid_t>(parse_leading_number(child)));
  std::ranges::sort(pids);
  return pids;
}

// lxcfs replaces the file with one that reports new PIDs late.
bool has_kernel_load_average() {
  struct statfs status {};
  return statfs("/proc/loadavg", &status) == 0 && status.f_type == PROC_SUPER_MAGIC;
}

// /proc has an unlisted directory for each thread, but only a process and the calling thread have a CPU
// clock.
bool is_process_id(pid_t pid) { return read_cpu_time(pid) && (pid != gettid() || pid == getpid()); }

}  // namespace

Result<const ProcessLister::Listing*> ProcessLister::refresh_listing(
    TimePoint now, Duration max_directory_age, absl::FunctionRef<std::vector<pid_t>()> list_watched_pids) {
  const std::string load = load_average_file_.read_content("/proc/loadavg", AT_FDCWD).value_or("");
  const auto last_pid = static_cast<pid_t>(parse_leading_number(load.substr(load.rfind(' ') + 1)));
  const bool has_new_pid = last_pid == 0 || last_pid != last_allocated_pid_;
  if (!has_new_pid && now < expiry_time_) return nullptr;
  if (last_pid < last_allocated_pid_) settled_pid_ = next_settled_pid_ = 0;

  const std::vector<pid_t> watched_pids = list_watched_pids();
  const bool can_look_up = settled_pid_ != 0 && now - directory_read_time_ < max_directory_age &&
                           watched_pids.size() + (last_pid - settled_pid_) < max_lookup_count_;
  if (!can_look_up || !look_up_pids(watched_pids, last_pid)) {
    max_lookup_count_ = 0;  // After a failure, the next call reads the directory too.
    if (const Status status = read_directory(now); !status) return forward_error(status);
  }
  // The first listing after an allocation may precede the end of the fork, and is never reused.
  expiry_time_ = has_new_pid ? now : now + kMaxListingAge;
  last_allocated_pid_ = last_pid;
  if (now - next_settled_pid_time_ >= kMaxForkTime) {
    settled_pid_ = std::exchange(next_settled_pid_, last_pid);
    next_settled_pid_time_ = now;
  }
  return &listing_;
}

Status ProcessLister::read_directory(TimePoint now) {
  auto listing = list_id_entries("/proc");
  if (!listing) return forward_error(listing);
  listing_ = std::move(*listing);
  directory_read_time_ = now;
  // With hidepid=2, a launcher's child appears under an old PID when it changes its user.
  const bool shows_other_users = !listing_.empty() && listing_.front().first == 1;
  max_lookup_count_ =
      shows_other_users && has_kernel_load_average() ? listing_.size() / kDirectoryEntriesPerLookup : 0;
  // After the listing, so that no process is omitted for an earlier owner of its PID.
  const std::vector<pid_t> kernel_threads = list_kernel_threads();
  std::erase_if(listing_,
                [&](const auto& entry) { return std::ranges::binary_search(kernel_threads, entry.first); });
  return {};
}

bool ProcessLister::look_up_pids(std::span<const pid_t> watched_pids, pid_t last_pid) {
  const auto is_recent = [&](pid_t pid) { return settled_pid_ < pid && pid <= last_pid; };
  std::erase_if(listing_, [&](const auto& entry) {
    return is_recent(entry.first) || std::ranges::binary_search(watched_pids, entry.first);
  });
  bool is_decided = true;
  const auto add_process = [&](pid_t pid) {
    if (!is_process_id(pid)) return;
    if (struct stat attributes{}; stat(format_short_path("/proc/{}", pid).data(), &attributes) == 0) {
      listing_.emplace_back(pid, attributes.st_ino);
    } else if (errno != ENOENT && errno != ESRCH) {
      is_decided = false;
    }
  };
  for (const pid_t pid : watched_pids) {
    if (!is_recent(pid)) add_process(pid);
  }
  for (pid_t pid = settled_pid_ + 1; pid <= last_pid; ++pid) add_process(pid);
  std::ranges::sort(listing_);
  return is_decided;
}

}  // namespace tgfs::process
