// Whether the sockets of a process are in use. /proc/PID/io counts neither `send` nor `recv`.
#pragma once

#include <map>
#include <mutex>

#include "provider/process/process.h"

namespace tgfs::process {

// Whether the two texts of /proc/PID/cgroup have the same cgroups of net_cls and net_prio.
bool have_equal_network_classes(std::string_view left_cgroups, std::string_view right_cgroups);

// Fails unless `descriptor` still has the target `link`. The duplicate delays the socket's release. Needs
// Linux 5.6.
Result<FileDescriptor> duplicate_socket(const Process& process, int descriptor, std::string_view link);

// Serves one process. An epoll instance gets the wake-ups of a socket without keeping it open. Thread-safe.
class SocketMonitor {
 public:
  using Sockets = std::map<std::string, int>;  // Descriptors by their link in /proc.
  static constexpr size_t kMaxSocketCount = 256;

  // Returns the same count as the previous call only if no call on one of `sockets` can have been woken since
  // then, and each is writable. A listening socket, whose connections come and go unseen, never is.
  uint64_t update_activity_count(const Process& process, const Sockets& sockets);

 private:
  struct Socket {
    uint64_t index = 0;
    TimePoint registration_time;  // kNever after the attempt.
  };

  void register_socket(const Process& process, int descriptor, const std::string& link, Socket& socket);

  std::mutex mutex_;
  FileDescriptor epoll_;
  std::map<std::string, Socket> sockets_;  // By link.
  uint64_t activity_count_ = 0;
};

}  // namespace tgfs::process
