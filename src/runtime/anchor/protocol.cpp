#include "runtime/anchor/protocol.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>

namespace tgfs::process {
namespace {

constexpr std::array kStreams = {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO};
constexpr size_t kMaxRequestBytes = 4 << 20;
constexpr size_t kAddressCount = 15;
constexpr timeval kReceiveTimeout{.tv_sec = 10};

union ControlBuffer {
  cmsghdr header;
  std::array<char, CMSG_SPACE(sizeof(kStreams))> bytes;
};

std::string get_address_name(size_t index) {
  return fmt::format("tgfs-anchor-{}{}", geteuid(), index == 0 ? "" : fmt::format("-{}", index));
}

// `attach` does not block, because `connect` would wait for another user's listener with a full backlog.
Result<FileDescriptor> open_socket(int (*attach)(int, const sockaddr*, socklen_t), size_t index) {
  // An abstract address needs no file, and the kernel releases it with the process.
  sockaddr_un address{.sun_family = AF_UNIX};
  get_address_name(index).copy(&address.sun_path[1], sizeof address.sun_path - 1);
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

}  // namespace

Result<FileDescriptor> bind_anchor_socket(size_t index) {
  Result<FileDescriptor> listener = open_socket(bind, index % kAddressCount);
  if (listener && listen(listener->get(), SOMAXCONN) != 0) return make_system_error("listen");
  return listener;
}

Result<AnchorPeer> connect_to_anchor() {
  for (size_t index = 0; index < kAddressCount; ++index) {
    if (auto anchor = open_socket(connect, index).and_then(identify_peer)) return anchor;
  }
  return make_error(ECONNREFUSED, "this user has no tracing anchor");
}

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
