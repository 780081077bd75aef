#include "vfs/fuse/device_store.h"

#include <linux/fuse.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cstring>

namespace tgfs::fuse {
namespace {

using Descriptors = std::array<int, 2>;

struct StoreMessage {
  char byte = 0;
  iovec vector{&byte, sizeof byte};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Descriptors))> control{};
  msghdr header{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

Result<FileDescriptor> create_device_store() {
  FileDescriptor store(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  if (!store || ::bind(store.get(), generic_address, sizeof address.sun_family) != 0 ||
      ::getsockname(store.get(), generic_address, &size) != 0 ||
      ::connect(store.get(), generic_address, size) != 0)
    return make_system_error("cannot create the socket that keeps the mount");
  clear_device_store(store.get());  // Until the `connect`, any process could send to it.
  return store;
}

Status store_device(int store, int device, int record) {
  StoreMessage message;
  const Descriptors descriptors{device, record};
  cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  *control = {.cmsg_len = CMSG_LEN(sizeof descriptors), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), descriptors.data(), sizeof descriptors);
  if (::sendmsg(store, &message.header, 0) < 0) return make_system_error("cannot store /dev/fuse");
  return {};
}

std::optional<StoredDevice> load_device(int store) {
  StoreMessage message;
  if (::recvmsg(store, &message.header, MSG_PEEK | MSG_CMSG_CLOEXEC) <= 0) return std::nullopt;
  Descriptors descriptors{-1, -1};
  if (const cmsghdr* const control = CMSG_FIRSTHDR(&message.header))
    std::memcpy(descriptors.data(), CMSG_DATA(control), control->cmsg_len - CMSG_LEN(0));
  return StoredDevice{FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

void clear_device_store(int store) {
  for (char byte = 0; ::recv(store, &byte, sizeof byte, 0) >= 0;) {
  }
}

Result<FileDescriptor> clone_device(int device) {
  FileDescriptor clone(::open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  auto source = static_cast<uint32_t>(device);
  if (!clone || ::ioctl(clone.get(), FUSE_DEV_IOC_CLONE, &source) != 0)
    return make_system_error("cannot clone /dev/fuse");
  return clone;
}

}  // namespace tgfs::fuse
