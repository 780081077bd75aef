#include "runtime/session_connector/session_connector.h"

#include <poll.h>

#include <filesystem>
#include <map>
#include <mutex>

#include "base/common/child_process.h"
#include "runtime/client_protocol/unix_socket.h"
#include "runtime/session/session_directory.h"
#include "runtime/session_connector/tunnel_control.h"

namespace tgfs {
namespace {

using ControlSocket = std::shared_ptr<const FileDescriptor>;

bool uses_adjacent_program = false;

Result<FileDescriptor> connect_to_directory(const std::string& path) {
  Result<FileDescriptor> socket = SessionDirectory::open(path).and_then(
      [](const auto& directory) { return client_protocol::connect_to_socket(directory.get_socket_path()); });
  if (!socket && (socket.error().code == ENOENT || socket.error().code == ECONNREFUSED))
    return make_error(ECONNREFUSED, "no session is running in {}; start one with `tgfs up`", path);
  return socket;
}

Result<FileDescriptor> connect_to_tunnel(const ControlSocket& control) {
  Result<DescriptorPair> sockets = create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK);
  if (!sockets) return forward_error(sockets);
  return send_stream(control->get(), sockets->second).map([&] { return std::move(sockets->first); });
}

Result<ControlSocket> start_tunnel(const std::string& address) {
  Result<DescriptorPair> sockets = create_socket_pair(SOCK_SEQPACKET);
  if (!sockets) return forward_error(sockets);
  std::error_code error;
  const std::string program =
      uses_adjacent_program ? std::filesystem::read_symlink("/proc/self/exe", error).replace_filename("tgfs")
                            : "tgfs";
  const FileDescriptor null_device(::open("/dev/null", O_WRONLY | O_CLOEXEC));
  const Result<pid_t> pid =
      start_program({program, "tunnel", "--session", address},
                    {.child = {.has_own_session = true},
                     .streams = {sockets->second.get(), null_device.get(), null_device.get()}});
  if (!pid)
    return make_error(pid.error().code, "{}; a remote session needs it in $PATH", pid.error().message);
  sockets->second.reset();
  wait_for_child(*pid);  // The tunnel continues in a child of that process, so the caller need not reap it.
  if (const Status status = read_tunnel_state(sockets->first.get()); !status) return forward_error(status);
  return std::make_shared<const FileDescriptor>(std::move(sockets->first));
}

// A tunnel that has ended or exited has a readable socket.
bool is_tunnel_serving(const ControlSocket& control) {
  pollfd request{control->get(), POLLIN};
  return ::poll(&request, 1, 0) == 0;
}

Result<ControlSocket> find_or_start_tunnel(const std::string& address) {
  static std::mutex mutex;
  // Other threads may connect while the process exits.
  static auto& tunnels = *new std::map<std::string, std::weak_ptr<const FileDescriptor>>();
  std::unique_lock lock(mutex);
  if (const ControlSocket control = tunnels[address].lock(); control && is_tunnel_serving(control))
    return control;
  lock.unlock();
  Result<ControlSocket> control = start_tunnel(address);
  lock.lock();
  if (control) tunnels[address] = *control;
  return control;
}

}  // namespace

Result<client_protocol::Channel::Connector> create_session_connector(const std::string& option) {
  using Connector = client_protocol::Channel::Connector;
  const std::string path = resolve_session_path(option);
  if (!is_remote_session(path)) return Connector(std::bind_front(connect_to_directory, path));
  return find_or_start_tunnel(path).map(
      [](const ControlSocket& control) { return Connector(std::bind_front(connect_to_tunnel, control)); });
}

void use_adjacent_tunnel_program() { uses_adjacent_program = true; }

}  // namespace tgfs
