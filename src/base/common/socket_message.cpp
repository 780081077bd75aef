#include "base/common/socket_message.h"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace tgfs {
namespace {

// Most replies fit, and so take one system call.
constexpr size_t kMinBufferBytes = 1024;

}  // namespace

Status send_socket_message(int socket, std::string_view message) {
  LengthPrefix length = message.size();
  std::array parts{iovec{&length, sizeof length}, iovec{const_cast<char*>(message.data()), message.size()}};
  while (parts[0].iov_len + parts[1].iov_len > 0) {
    const msghdr header{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    ssize_t sent_size = TEMP_FAILURE_RETRY(::sendmsg(socket, &header, MSG_NOSIGNAL));
    if (sent_size < 0) return make_system_error("send");
    for (iovec& part : parts) {
      const ssize_t size = std::min(sent_size, static_cast<ssize_t>(part.iov_len));
      part = {static_cast<char*>(part.iov_base) + size, part.iov_len - size};
      sent_size -= size;
    }
  }
  return {};
}

Result<std::string_view> receive_socket_message(int socket, std::string& buffer, size_t max_size) {
  LengthPrefix length = 0;
  for (size_t received_size = 0; received_size < sizeof length + length;) {
    buffer.resize(std::max({buffer.size(), kMinBufferBytes, sizeof length + length}));
    const ssize_t size =
        TEMP_FAILURE_RETRY(::recv(socket, buffer.data() + received_size, buffer.size() - received_size, 0));
    if (size < 0) return make_system_error("recv");
    if (size == 0) return make_error(EPIPE, "connection closed");
    received_size += size;
    if (received_size >= sizeof length) std::memcpy(&length, buffer.data(), sizeof length);
    if (length > max_size) return make_error(EMSGSIZE, "message of {} bytes exceeds {}", length, max_size);
  }
  return std::string_view(buffer).substr(sizeof length, length);
}

}  // namespace tgfs
