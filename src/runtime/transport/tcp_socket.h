// Non-blocking TCP sockets with TCP_NODELAY and keepalive.
#pragma once

#include "base/common/file_descriptor.h"
#include "base/common/time.h"
#include "runtime/transport/socket_address.h"

namespace tgfs {

// Peers keep connecting to the port of a dead daemon. These ports are below Linux's default ephemeral range,
// so the kernel does not assign them to another program.
inline constexpr uint16_t kMinDefaultPort = 12400;
inline constexpr uint16_t kMaxDefaultPort = 16383;

// Port 0 chooses a random default port, or an ephemeral port if it finds none free. A connection is not
// offered to `accept` until it has sent data.
Result<FileDescriptor> create_listening_socket(const SocketAddress& address);

// Starts to connect; the first read or write reports a failure. If both addresses are loopback, the host of
// `own_address` is the source, so that each loopback address has its own range of ephemeral ports.
Result<FileDescriptor> start_connection(const SocketAddress& destination, const SocketAddress& own_address);

// Starts a connection that is reset when it is closed.
Result<FileDescriptor> start_host_probe(const SocketAddress& destination, const SocketAddress& own_address);
// Returns whether such a connection has been accepted or refused.
bool has_host_responded(int socket);

SocketAddress get_local_address(int socket);
// Returns nothing after a reset.
std::optional<SocketAddress> get_peer_address(int socket);

struct TcpStatus {
  bool is_established = false;
  bool is_awaiting_host = false;       // For the answer to its SYN, or retransmitting after a timeout.
  bool has_packets_in_flight = false;  // Data, or repeated probes of a closed window.
  bool is_sending = false;     // Data is in flight, or was lately. False if the peer's window stays closed.
  Duration round_trip_time{};  // The shortest. Others can include a wait for ARP or a delayed acknowledgment.
  Duration send_idle_time{};
  Duration receive_idle_time{};
  Duration acknowledgment_idle_time{};
  int consecutive_timeout_count = 0;
};

TcpStatus get_tcp_status(int socket);
// Counts the bytes that the peer has not acknowledged, including unsent ones.
size_t get_send_queue_size(int socket);

}  // namespace tgfs
