// The connections of this network namespace, from the kernel's socket diagnostics.
#pragma once

#include <cstdint>
#include <string>
#include <unordered_map>

#include "provider/process/process.h"

namespace tgfs::process {

struct SocketInfo {
  std::string peer_address;  // `HOST:PORT`, without an ephemeral port. Empty for a Unix socket.
  uint64_t peer_inode = 0;   // 0 if the peer is remote, or has not accepted the connection.
  uint64_t byte_count = 0;   // Received, or sent and acknowledged.
  bool is_listening = false;
  bool is_connecting = false;
  bool is_peer_remote = false;
  bool has_unacknowledged_data = false;
  uint64_t unread_byte_count = 0;  // Of a connected Unix socket.
  std::string local_host;          // Of a TCP socket, in numeric form.
  uint16_t local_port = 0;
};

using SocketTable = std::unordered_map<std::string, SocketInfo>;  // By link.

// Returns the target of the socket's links in /proc.
std::string format_socket_link(uint64_t inode);

// Returns the TCP and Unix sockets. Omits a protocol whose diagnostics module is not loaded.
SocketTable read_socket_table();

// `path` is the link of a descriptor in /proc.
bool is_udp_socket(const std::string& path);
// Returns how many UDP datagrams the network namespace of `process` has sent. Linux counts none by socket.
std::optional<uint64_t> read_sent_datagram_count(const Process& process);

}  // namespace tgfs::process
