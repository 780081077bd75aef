#include "runtime/client_protocol/unix_socket.h"

#include <sys/stat.h>
#include <sys/un.h>

#include <filesystem>

#include "base/common/digest.h"

namespace tgfs::client_protocol {
namespace {

// Applies `attach`, which is bind or connect, to a new socket. `sun_path` holds only 107 bytes, so the
// address names the directory by its descriptor.
Result<FileDescriptor> create_socket(const std::filesystem::path& path,
                                     int (*attach)(int, const sockaddr*, socklen_t)) {
  const FileDescriptor directory(::open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory) return make_system_error(path.native());
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof address.sun_path - 1, "{}/{}", get_descriptor_path(directory),
                   path.filename().native());
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket || attach(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return make_system_error(path.native());
  }
  return socket;
}

}  // namespace

Result<FileDescriptor> listen_on_socket(const std::string& path) {
  ::unlink(path.c_str());
  Result<FileDescriptor> socket = create_socket(path, ::bind);
  if (socket && (::chmod(path.c_str(), S_IRUSR | S_IWUSR) != 0 || ::listen(socket->get(), SOMAXCONN) != 0))
    return make_system_error(path);
  return socket;
}

Result<FileDescriptor> connect_to_socket(const std::string& path) { return create_socket(path, ::connect); }

Result<ucred> get_peer_credentials(int descriptor) {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  if (::getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0)
    return make_system_error("SO_PEERCRED");
  return credentials;
}

bool is_trusted_peer(int descriptor) {
  const Result<ucred> peer = get_peer_credentials(descriptor);
  return peer && (peer->uid == ::geteuid() || peer->uid == 0);
}

const std::string& get_clock_id() {
  std::error_code error;
  static const std::string id = read_file("/proc/sys/kernel/random/boot_id").value_or("") +
                                std::filesystem::read_symlink("/proc/self/ns/time", error).string();
  return id;
}

uint64_t get_clock_digest() { return compute_digest(get_clock_id()).low; }

uint64_t get_pid_namespace_digest() {
  std::error_code error;
  static const uint64_t digest =
      compute_digest(get_clock_id() + std::filesystem::read_symlink("/proc/self/ns/pid", error).string()).low;
  return digest;
}

uint64_t make_client_id(pid_t pid) {
  const pid_t session = ::getsid(pid);
  return session < 0 ? 0 : (get_pid_namespace_digest() | 1) << 32 | session;
}

}  // namespace tgfs::client_protocol
