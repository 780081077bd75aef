#include "runtime/session_connector/tunnel_control.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/common/codec.h"

namespace tgfs {
namespace {

// One byte, with room for one descriptor.
struct StreamMessage {
  char byte = 0;
  iovec vector{&byte, sizeof byte};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

Status read_tunnel_state(int control_socket) {
  std::array<char, 16384> buffer;
  const ssize_t size = TEMP_FAILURE_RETRY(::read(control_socket, buffer.data(), buffer.size()));
  const auto state =
      decode_value<TunnelState>({buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))});
  if (!state)
    return make_error(EPROTO, "the tunnel of `tgfs` exited without a result; it may be of another release");
  return *state ? Status(tl::unexpected(**state)) : Status();
}

Status send_stream(int control_socket, const FileDescriptor& stream) {
  StreamMessage message;
  const int descriptor = stream.get();
  cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  *control = {.cmsg_len = CMSG_LEN(sizeof descriptor), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof descriptor);
  if (::sendmsg(control_socket, &message.header, MSG_NOSIGNAL | MSG_DONTWAIT) < 0)
    return make_system_error("cannot reach the `tgfs tunnel` process");
  return {};
}

Result<FileDescriptor> receive_stream(int control_socket) {
  StreamMessage message;
  const ssize_t size = ::recvmsg(control_socket, &message.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size == 0 || (size < 0 && errno != EAGAIN)) return make_error(ECONNRESET, "the client has exited");
  int descriptor = -1;
  if (const cmsghdr* control = CMSG_FIRSTHDR(&message.header); size > 0 && control != nullptr)
    std::memcpy(&descriptor, CMSG_DATA(control), sizeof descriptor);
  return FileDescriptor(descriptor);
}

}  // namespace tgfs
