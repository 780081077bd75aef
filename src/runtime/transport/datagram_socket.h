// A daemon's UDP socket, which all of its links share.
#pragma once

#include <array>
#include <optional>

#include "runtime/transport/socket_address.h"
#include "runtime/transport/stream_repair.h"

namespace tgfs {

using DatagramBuffer = std::array<char, kMaxDatagramBytes>;

// The socket does not block.
Result<FileDescriptor> create_datagram_socket(const SocketAddress& address);
// A failure counts as a lost datagram.
void send_datagram(int socket, const SocketAddress& destination, const Datagram& datagram);
// Takes one datagram from `socket`. Returns nothing if there is none, or if it is malformed. The data is in
// `buffer`.
std::optional<Datagram> receive_datagram(int socket, DatagramBuffer& buffer);

}  // namespace tgfs
