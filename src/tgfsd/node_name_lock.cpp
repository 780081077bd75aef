#include "tgfsd/node_name_lock.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>

#include "base/common/digest.h"

namespace tgfs {
namespace {

constexpr int kExitTimeoutMs = 800;

FileDescriptor create_socket() {
  return FileDescriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
}

void terminate_listener(const sockaddr* address) {
  const FileDescriptor connection = create_socket();
  ucred owner{};
  socklen_t size = sizeof owner;
  // The PID is 0 for a process in another PID namespace.
  if (::connect(connection.get(), address, sizeof(sockaddr_un)) != 0 ||
      ::getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &owner, &size) != 0 ||
      owner.uid != ::geteuid() || owner.pid <= 0) {
    return;
  }
  // The listener never accepts, so the connection's only event is the hang-up at its exit.
  pollfd hang_up{.fd = connection.get()};
  ::kill(owner.pid, SIGTERM);
  ::kill(owner.pid, SIGCONT);
  if (::poll(&hang_up, 1, kExitTimeoutMs) > 0) return;
  ::kill(owner.pid, SIGKILL);
  ::poll(&hang_up, 1, kExitTimeoutMs);
}

}  // namespace

FileDescriptor acquire_node_name(std::string_view server_id) {
  const Digest digest = compute_digest(server_id);
  // An abstract address needs no file, and the kernel releases it with the process.
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "tgfs-node-{}-{:x}", ::geteuid(), digest.low);
  const auto* address = reinterpret_cast<const sockaddr*>(&name);
  terminate_listener(address);
  FileDescriptor listener = create_socket();
  if (::bind(listener.get(), address, sizeof name) != 0 || ::listen(listener.get(), SOMAXCONN) != 0)
    return {};
  return listener;
}

}  // namespace tgfs
