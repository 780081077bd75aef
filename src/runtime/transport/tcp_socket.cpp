#include "runtime/transport/tcp_socket.h"

#include <linux/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <climits>

namespace tgfs {
namespace {

// <netinet/tcp.h> has these states, but an older struct tcp_info.
constexpr int kEstablishedState = 1;
constexpr int kSynSentState = 2;
// Keepalive only releases the links of vanished hosts. The overlay's heartbeats detect failures.
constexpr int kKeepaliveIdleSeconds = 120;
constexpr int kDeferAcceptSeconds = 30;
// A message can overtake only the bulk bytes that the kernel does not have yet.
constexpr int kMaxUnsentBytes = 64 << 10;
constexpr size_t kPortAttemptCount = 64;
// With pacing, a slow connection often has no data in flight.
constexpr Duration kMaxPacingDelay = std::chrono::milliseconds(500);

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

// Accepted sockets inherit the options of the listening socket.
Result<FileDescriptor> create_socket(const SocketAddress& address) {
  FileDescriptor result(
      socket(address.get_native()->sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result) return make_system_error("cannot create a socket");
  set_option(result, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(result, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  // Without it, four losses of one message delay it for 3 s, which makes its sender suspect.
  set_option(result, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  set_option(result, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(result, SOL_SOCKET, SO_KEEPALIVE, 1);
  return result;
}

Result<FileDescriptor> bind_and_listen(const SocketAddress& address) {
  auto socket = create_socket(address);
  if (!socket) return socket;
  set_option(*socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(*socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, kDeferAcceptSeconds);
  // The kernel reduces the backlog to net.core.somaxconn.
  if (bind(socket->get(), address.get_native(), address.get_native_size()) != 0 ||
      listen(socket->get(), INT_MAX) != 0) {
    return make_system_error("cannot listen on " + address.to_string());
  }
  return socket;
}

}  // namespace

Result<FileDescriptor> create_listening_socket(const SocketAddress& address) {
  if (address.get_port() != 0) return bind_and_listen(address);
  std::array<uint16_t, kPortAttemptCount> random_values{};
  if (getentropy(random_values.data(), sizeof random_values) != 0) return make_system_error("getentropy");
  for (const uint16_t value : random_values) {
    SocketAddress candidate = address;
    candidate.set_port(
        static_cast<uint16_t>(kMinDefaultPort + value % (kMaxDefaultPort - kMinDefaultPort + 1)));
    if (auto socket = bind_and_listen(candidate)) return socket;
  }
  return bind_and_listen(address);
}

Result<FileDescriptor> start_connection(const SocketAddress& destination, const SocketAddress& own_address) {
  auto socket = create_socket(destination);
  if (!socket) return socket;
  if (destination.is_loopback() && own_address.is_loopback() &&
      destination.is_ipv4() == own_address.is_ipv4()) {
    SocketAddress source = own_address;
    source.set_port(0);
    set_option(*socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (bind(socket->get(), source.get_native(), source.get_native_size()) != 0) {
      return make_system_error("cannot bind to " + source.to_string());
    }
  }
  if (connect(socket->get(), destination.get_native(), destination.get_native_size()) != 0 &&
      errno != EINPROGRESS) {
    return make_system_error("cannot connect to " + destination.to_string());
  }
  return socket;
}

Result<FileDescriptor> start_host_probe(const SocketAddress& destination, const SocketAddress& own_address) {
  auto socket = start_connection(destination, own_address);
  const linger reset{.l_onoff = 1, .l_linger = 0};
  if (socket) setsockopt(socket->get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  return socket;
}

bool has_host_responded(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
  return error == ECONNREFUSED || get_tcp_status(socket).is_established;
}

TcpStatus get_tcp_status(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {.is_established = info.tcpi_state == kEstablishedState,
          .is_awaiting_host = info.tcpi_state == kSynSentState || info.tcpi_retransmits > 0,
          .has_packets_in_flight = info.tcpi_unacked > 0 || info.tcpi_probes > 1,
          .is_sending =
              info.tcpi_unacked > 0 || std::chrono::milliseconds(info.tcpi_last_data_sent) < kMaxPacingDelay,
          .round_trip_time = std::chrono::microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
          .send_idle_time = std::chrono::milliseconds(info.tcpi_last_data_sent),
          .receive_idle_time = std::chrono::milliseconds(info.tcpi_last_data_recv),
          .acknowledgment_idle_time = std::chrono::milliseconds(info.tcpi_last_ack_recv),
          .consecutive_timeout_count = info.tcpi_retransmits};
}

size_t get_send_queue_size(int socket) {
  int size = 0;
  ioctl(socket, TIOCOUTQ, &size);
  return size;
}

SocketAddress get_local_address(int socket) {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  getsockname(socket, address, &size);
  return SocketAddress::from_native(address).value();
}

std::optional<SocketAddress> get_peer_address(int socket) {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  getpeername(socket, address, &size);
  return SocketAddress::from_native(address);
}

}  // namespace tgfs
