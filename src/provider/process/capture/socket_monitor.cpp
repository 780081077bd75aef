#include "provider/process/capture/socket_monitor.h"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>

namespace tgfs::process {
namespace {

// A younger socket may be about to be closed.
constexpr Duration kMinSocketAge = std::chrono::milliseconds(100);

// Each line is `ID:CONTROLLERS:PATH`.
std::vector<std::string_view> list_network_cgroups(std::string_view text) {
  std::vector<std::string_view> lines;
  for (const std::string_view line : split_fields(text, '\n')) {
    if (line.substr(0, line.find('/')).find("net_") != line.npos) lines.push_back(line);
  }
  return lines;
}

}  // namespace

bool have_equal_network_classes(std::string_view left_cgroups, std::string_view right_cgroups) {
  return list_network_cgroups(left_cgroups) == list_network_cgroups(right_cgroups);
}

Result<FileDescriptor> duplicate_socket(const Process& process, int descriptor, std::string_view link) {
  // Linux gives a socket the class and the priority of each process that receives it.
  const auto cgroups = process.read_file("cgroup");
  if (cgroups ? !have_equal_network_classes(*cgroups, read_file("/proc/thread-self/cgroup").value_or(""))
              : access("/proc/thread-self/cgroup", F_OK) == 0)
    return make_error(EPERM, "the process has another network class");
  const FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, process.get_pid(), 0)));
  // This also fails if `pidfd` is of a later process.
  if (process.read_link(fmt::format("fd/{}", descriptor)) != link)
    return make_error(EBADF, "descriptor {} is no longer {}", descriptor, link);
  FileDescriptor socket(static_cast<int>(syscall(SYS_pidfd_getfd, pidfd.get(), descriptor, 0)));
  if (!socket) return make_system_error("pidfd_getfd");
  return socket;
}

uint64_t SocketMonitor::update_activity_count(const Process& process, const Sockets& sockets) {
  const std::lock_guard lock(mutex_);
  if (sockets.empty()) return activity_count_;
  const TimePoint now = Clock::now();
  const TimePoint registration_time = epoll_ ? now + kMinSocketAge : now;
  if (!epoll_ || sockets_.size() > 2 * kMaxSocketCount) {
    epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
    sockets_.clear();
  }
  for (const auto& [link, descriptor] : sockets) {
    Socket& socket = sockets_.try_emplace(link, Socket{sockets_.size(), registration_time}).first->second;
    if (socket.registration_time <= now) register_socket(process, descriptor, link, socket);
  }
  std::vector<epoll_event> events(2 * sockets_.size());
  std::vector<bool> is_reported(events.size());
  events.resize(std::max(epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()), 0), 0));
  for (const epoll_event& event : events) is_reported[event.data.u64] = true;
  const bool is_active = std::ranges::any_of(sockets, [&](const auto& entry) {
    const Socket& socket = sockets_.at(entry.first);
    return is_reported[2 * socket.index] || !is_reported[2 * socket.index + 1];
  });
  return activity_count_ += is_active ? 1 : 0;
}

// The first event reports wake-ups. The kernel drops it if the socket is full again, which the second shows.
void SocketMonitor::register_socket(const Process& process, int descriptor, const std::string& link,
                                    Socket& socket) {
  socket.registration_time = kNever;
  const auto first = duplicate_socket(process, descriptor, link);
  if (!first) return;
  const FileDescriptor second(fcntl(first->get(), F_DUPFD_CLOEXEC, 0));
  epoll_event wakeup{EPOLLIN | EPOLLOUT | EPOLLET, {.u64 = 2 * socket.index}};
  epoll_event writability{EPOLLOUT, {.u64 = 2 * socket.index + 1}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, first->get(), &wakeup) == 0)
    epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, second.get(), &writability);
}

}  // namespace tgfs::process
