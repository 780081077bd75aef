#include "provider/process/procfs.h"

#include <dirent.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>
#include <memory>

#include "provider/entry/basic_entries.h"

namespace tgfs::process {

Result<ProcessStat> parse_process_stat(std::string_view text) {
  constexpr uint64_t kExitingFlag = 0x4;            // PF_EXITING
  constexpr uint64_t kForkedFlag = 0x40;            // PF_FORKNOEXEC
  constexpr uint64_t kKernelThreadFlag = 0x200000;  // PF_KTHREAD
  // The command may itself contain spaces and parentheses.
  const size_t command_start = text.find('(') + 1;
  const size_t command_end = text.rfind(") ");
  std::string_view remainder = command_end == std::string_view::npos ? "" : text.substr(command_end + 2);
  std::array<std::string_view, 50> fields;
  for (size_t index = 0; index < fields.size(); ++index) {
    if (remainder.empty())
      return make_error(EIO, "/proc/PID/stat has only {} fields after the command", index);
    fields[index] = remainder.substr(0, remainder.find(' '));
    remainder.remove_prefix(std::min(fields[index].size() + 1, remainder.size()));
  }
  // Takes the field numbers of proc(5).
  const auto get_number = [&](size_t field_number) { return parse_leading_number(fields[field_number - 3]); };
  return ProcessStat{.command = std::string(text.substr(command_start, command_end - command_start)),
                     .state = fields[0][0],
                     .parent_pid = static_cast<pid_t>(get_number(4)),
                     .process_group_id = static_cast<pid_t>(get_number(5)),
                     .session_id = static_cast<pid_t>(get_number(6)),
                     .is_kernel_thread = (get_number(9) & kKernelThreadFlag) != 0,
                     .is_forked = (get_number(9) & kForkedFlag) != 0,
                     .is_exiting = (get_number(9) & kExitingFlag) != 0,
                     .page_fault_count = get_number(10) + get_number(12),
                     .child_page_fault_count = get_number(11),
                     .cpu_ticks = get_number(14) + get_number(15),
                     .user_ticks = get_number(14),
                     .child_cpu_ticks = get_number(16) + get_number(17),
                     .thread_count = get_number(20),
                     .start_ticks = get_number(22),
                     .virtual_bytes = get_number(23),
                     .resident_pages = get_number(24),
                     .environment_address = get_number(50),
                     .exit_code = get_number(52),
                     .major_fault_count = get_number(12),
                     .last_cpu = get_number(39)};
}

Result<std::vector<std::pair<pid_t, uint64_t>>> list_id_entries(const char* path, int directory_descriptor) {
  FileDescriptor descriptor(openat(directory_descriptor, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(descriptor ? fdopendir(descriptor.get()) : nullptr,
                                                      closedir);
  if (!directory) return make_system_error(path);
  descriptor.release();
  std::vector<std::pair<pid_t, uint64_t>> entries;
  while (const dirent* entry = readdir(directory.get())) {
    if (const auto id = parse_numeric_name(entry->d_name)) entries.emplace_back(*id, entry->d_ino);
  }
  std::ranges::sort(entries);
  return entries;
}

Result<std::vector<pid_t>> list_ids(const char* path, int directory_descriptor) {
  const auto entries = list_id_entries(path, directory_descriptor);
  if (!entries) return forward_error(entries);
  std::vector<pid_t> ids;
  for (const auto& [id, inode] : *entries) ids.push_back(id);
  return ids;
}

double convert_to_seconds(uint64_t ticks) {
  return static_cast<double>(ticks) / static_cast<double>(sysconf(_SC_CLK_TCK));
}

double get_uptime_seconds() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

std::optional<uid_t> read_effective_user(pid_t pid) {
  struct stat status {};
  if (stat(format_short_path("/proc/{}", pid).data(), &status) != 0) return std::nullopt;
  return status.st_uid;
}

std::optional<Duration> read_cpu_time(pid_t pid) {
  // The clock ID of clock_getcpuclockid(3), which would cost a second system call.
  const auto clock = static_cast<clockid_t>(~static_cast<unsigned>(pid) << 3U | 2U);
  timespec time{};
  if (clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace tgfs::process
