// Parsing of the files under /proc.
#pragma once

#include <sys/types.h>

#include <array>
#include <csignal>
#include <optional>
#include <vector>

#include "base/common/file_descriptor.h"
#include "base/common/lines.h"
#include "base/common/parsing.h"
#include "base/common/time.h"

namespace tgfs::process {

// From /proc/PID/stat. Times are in clock ticks.
struct ProcessStat {
  std::string command;
  char state = 0;
  pid_t parent_pid = 0;
  pid_t process_group_id = 0;
  pid_t session_id = 0;
  bool is_kernel_thread = false;
  bool is_forked = false;   // It has not called exec since it was forked.
  bool is_exiting = false;  // Also true of a zombie.
  uint64_t page_fault_count = 0;
  uint64_t child_page_fault_count = 0;  // Of the children that it has reaped.
  uint64_t cpu_ticks = 0;
  uint64_t user_ticks = 0;       // The part in user mode.
  uint64_t child_cpu_ticks = 0;  // Of the children that it has reaped.
  uint64_t thread_count = 0;
  uint64_t start_ticks = 0;
  uint64_t virtual_bytes = 0;
  uint64_t resident_pages = 0;
  uint64_t environment_address = 0;
  uint64_t exit_code = 0;          // During a group stop, its signal.
  uint64_t major_fault_count = 0;  // The part of `page_fault_count` that has needed I/O.
  uint64_t last_cpu = 0;

  bool operator==(const ProcessStat&) const = default;
  // A process whose main thread has exited also has the state Z, but keeps its other threads.
  bool is_zombie() const { return state == 'Z' && thread_count <= 1; }
  bool has_stop_signal() const { return !is_exiting && exit_code >= SIGSTOP && exit_code <= SIGTTOU; }
};

Result<ProcessStat> parse_process_stat(std::string_view text);

inline std::string_view get_file_name(std::string_view path) { return path.substr(path.rfind('/') + 1); }

// Formats a path below /proc/PID as a null-terminated string, without an allocation.
template <typename... Arguments>
std::array<char, 48> format_short_path(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::array<char, 48> path{};
  fmt::format_to_n(path.data(), path.size() - 1, format, std::forward<Arguments>(arguments)...);
  return path;
}

double convert_to_seconds(uint64_t ticks);
// On the clock of `start_ticks`.
double get_uptime_seconds();

// Returns the process or thread IDs in the directory at `path`, in ascending order.
Result<std::vector<pid_t>> list_ids(const char* path, int directory_descriptor = AT_FDCWD);
// The same with the inode number of each entry.
Result<std::vector<std::pair<pid_t, uint64_t>>> list_id_entries(const char* path,
                                                                int directory_descriptor = AT_FDCWD);

// Returns the effective user of `pid`, or nothing if /proc does not show it.
std::optional<uid_t> read_effective_user(pid_t pid);
inline bool is_owned_by_current_user(pid_t pid) { return read_effective_user(pid) == geteuid(); }

// Returns the sum of all threads, or nothing if the process does not exist.
std::optional<Duration> read_cpu_time(pid_t pid);

}  // namespace tgfs::process
