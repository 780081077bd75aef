#include "provider/process/evidence/socket_timeout.h"

#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>

namespace tgfs::process {
namespace {

constexpr Duration kMinReadInterval = std::chrono::milliseconds(100);

// Each line is `ID:CONTROLLERS:PATH`.
std::vector<std::string_view> list_network_cgroups(std::string_view text) {
  std::vector<std::string_view> lines;
  for (const std::string_view line : split_fields(text, '\n')) {
    if (line.substr(0, line.find('/')).find("net_") != line.npos) lines.push_back(line);
  }
  return lines;
}

// Returns nothing if the option is not set.
Result<std::optional<uint64_t>> read_timeout_ms(const Process& process, const SocketOption& option) {
  // Linux gives a socket the class and the priority of each process that receives it.
  const auto cgroups = process.read_file("cgroup");
  if (cgroups ? !have_equal_network_classes(*cgroups, read_file("/proc/thread-self/cgroup").value_or(""))
              : access("/proc/thread-self/cgroup", F_OK) == 0)
    return make_error(EPERM, "the process has another network class");
  const FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, process.get_pid(), 0)));
  // This also fails if `pidfd` is of a later process.
  if (process.read_link(fmt::format("fd/{}", option.descriptor)) != option.link)
    return make_error(EBADF, "descriptor {} is no longer {}", option.descriptor, option.link);
  const FileDescriptor socket(static_cast<int>(syscall(SYS_pidfd_getfd, pidfd.get(), option.descriptor, 0)));
  timeval timeout{};
  socklen_t size = sizeof(timeout);
  if (!socket || getsockopt(socket.get(), SOL_SOCKET, option.name, &timeout, &size) != 0)
    return make_system_error("the timeout of a socket");
  if (timeout.tv_sec == 0 && timeout.tv_usec == 0) return std::nullopt;
  return 1000 * static_cast<uint64_t>(timeout.tv_sec) + (timeout.tv_usec + 999) / 1000;
}

}  // namespace

bool have_equal_network_classes(std::string_view left_cgroups, std::string_view right_cgroups) {
  return list_network_cgroups(left_cgroups) == list_network_cgroups(right_cgroups);
}

void SocketTimeoutReader::add_timeout(const Process& process, uint64_t run_count, MeasuredWait& wait) {
  if (!wait.socket_option) return;
  if (std::exchange(option_, *wait.socket_option) != *wait.socket_option) {
    next_read_time_ = Clock::now() + kMinReadInterval;
    run_count_.reset();
  }
  // Without scheduler statistics, `run_count` is always 0.
  if ((run_count != run_count_ || run_count == 0) && Clock::now() >= next_read_time_) {
    timeout_ms_ = read_timeout_ms(process, option_);
    next_read_time_ = Clock::now() + kMinReadInterval;
    run_count_ = run_count;
  }
  if (!run_count_) return;
  wait.socket_option.reset();
  wait.timeout_ms = timeout_ms_.value_or(std::nullopt);
  wait.has_unknown_timeout |= !timeout_ms_;
}

}  // namespace tgfs::process
