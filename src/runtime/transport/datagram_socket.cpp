#include "runtime/transport/datagram_socket.h"

namespace tgfs {

Result<FileDescriptor> create_datagram_socket(const SocketAddress& address) {
  FileDescriptor result(
      socket(address.get_native()->sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result || bind(result.get(), address.get_native(), address.get_native_size()) != 0)
    return make_system_error("cannot bind a UDP socket to " + address.to_string());
  return result;
}

void send_datagram(int socket, const SocketAddress& destination, const Datagram& datagram) {
  const std::string bytes = encode_value(datagram);
  sendto(socket, bytes.data(), bytes.size(), 0, destination.get_native(), destination.get_native_size());
}

std::optional<Datagram> receive_datagram(int socket, DatagramBuffer& buffer) {
  const ssize_t size = recv(socket, buffer.data(), buffer.size(), 0);
  if (size < 0) return std::nullopt;
  const Result<Datagram> datagram = decode_value<Datagram>({buffer.data(), static_cast<size_t>(size)});
  return datagram ? std::optional(*datagram) : std::nullopt;
}

}  // namespace tgfs
