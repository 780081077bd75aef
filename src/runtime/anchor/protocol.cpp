#include "runtime/anchor/protocol.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>
#include <set>

namespace tgfs::process {
namespace {

constexpr std::array kStreams = {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO};
constexpr size_t kMaxRequestBytes = 4 << 20;
constexpr timeval kReceiveTimeout{.tv_sec = 10};

union ControlBuffer {
  cmsghdr header;
  std::array<char, CMSG_SPACE(sizeof(kStreams))> bytes;
};

std::string get_address_prefix() { return fmt::format("tgfs-anchor-{}", geteuid()); }

// `attach` does not block, because `connect` would wait for another user's listener with a full backlog.
Result<FileDescriptor> open_socket(int (*attach)(int, const sockaddr*, socklen_t), const std::string& name) {
  // An abstract address needs no file, and the kernel releases it with the process.
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor ||
      attach(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return make_system_error("the socket of the tracing anchor");
  fcntl(descriptor.get(), F_SETFL, 0);
  return descriptor;
}

// Any user can bind or connect to an abstract address.
Result<AnchorPeer> identify_peer(FileDescriptor connection) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 || peer.uid != geteuid() ||
      peer.pid <= 0) {
    return make_error(EPERM, "the socket of the tracing anchor belongs to another user or PID namespace");
  }
  setsockopt(connection.get(), SOL_SOCKET, SO_RCVTIMEO, &kReceiveTimeout, sizeof kReceiveTimeout);
  return AnchorPeer{std::move(connection), peer.pid};
}

Result<AnchorPeer> connect_to_other_anchor(const std::string& own_name) {
  // The table shows each NUL of an address as `@`.
  const std::string table = read_file("/proc/net/unix").value_or("");
  const std::string prefix = '@' + get_address_prefix();
  std::set<std::string> names;
  for (size_t start = 0; (start = table.find(prefix, start)) != std::string::npos;) {
    ++start;
    names.insert(table.substr(start, table.find_first_of("@\n", start) - start));
  }
  names.erase(own_name);
  for (const std::string& name : names) {
    if (auto anchor = open_socket(connect, name).and_then(identify_peer)) return anchor;
  }
  return make_error(ECONNREFUSED, "this user has no tracing anchor");
}

}  // namespace

Result<FileDescriptor> bind_anchor_socket() {
  uint64_t random_number = 0;
  if (getentropy(&random_number, sizeof random_number) != 0) return make_system_error("getentropy");
  const std::string name = fmt::format("{}-{:016x}", get_address_prefix(), random_number);
  Result<FileDescriptor> listener = open_socket(bind, name);
  if (listener && listen(listener->get(), SOMAXCONN) != 0) return make_system_error("listen");
  if (connect_to_other_anchor(name)) return make_error(EAGAIN, "another tracing anchor is starting");
  return listener;
}

Result<AnchorPeer> connect_to_anchor() { return connect_to_other_anchor(""); }

Result<AnchorPeer> accept_anchor_client(int listener) {
  return identify_peer(FileDescriptor(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC)));
}

Status send_anchor_request(const AnchorPeer& anchor, const AnchorRequest& request) {
  std::string bytes = encode_value(request);
  iovec data{bytes.data(), bytes.size()};
  ControlBuffer control{.header = {CMSG_LEN(sizeof(kStreams)), SOL_SOCKET, SCM_RIGHTS}};
  std::memcpy(CMSG_DATA(&control.header), kStreams.data(), sizeof(kStreams));
  const msghdr message{.msg_iov = &data,
                       .msg_iovlen = 1,
                       .msg_control = &control,
                       .msg_controllen = request.arguments.empty() ? 0 : sizeof control};
  if (sendmsg(anchor.connection.get(), &message, MSG_NOSIGNAL) < 0)
    return make_system_error("cannot send a request to the tracing anchor");
  return {};
}

Result<AnchorRequest> receive_anchor_request(const AnchorPeer& client,
                                             std::array<FileDescriptor, 3>& streams) {
  const ssize_t size = recv(client.connection.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  if (size <= 0) return make_error(ECONNRESET, "the client sent no request");
  std::string bytes(std::min<size_t>(size, kMaxRequestBytes), '\0');
  iovec data{bytes.data(), bytes.size()};
  ControlBuffer control{};
  msghdr message{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
  recvmsg(client.connection.get(), &message, MSG_CMSG_CLOEXEC);
  if (control.header.cmsg_len == CMSG_LEN(sizeof(kStreams))) {
    auto descriptors = kStreams;
    std::memcpy(descriptors.data(), CMSG_DATA(&control.header), sizeof(descriptors));
    for (size_t index = 0; index < streams.size(); ++index)
      streams[index] = FileDescriptor(descriptors[index]);
  }
  return decode_value<AnchorRequest>(bytes);
}

void send_anchor_reply(const AnchorPeer& client, int value) {
  send(client.connection.get(), &value, sizeof value, MSG_NOSIGNAL);
}

std::optional<int> receive_anchor_reply(const AnchorPeer& anchor) {
  int value = 0;
  const ssize_t size = TEMP_FAILURE_RETRY(recv(anchor.connection.get(), &value, sizeof value, 0));
  return size == sizeof value ? std::optional(value) : std::nullopt;
}

}  // namespace tgfs::process
