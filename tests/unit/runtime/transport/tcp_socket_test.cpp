#include "runtime/transport/tcp_socket.h"

#include <gtest/gtest.h>

#include <map>

namespace tgfs {
namespace {

TEST(ListeningSocket, ChoosesDistinctPortsBelowTheEphemeralRange) {
  // With this many sockets, some random ports collide.
  constexpr size_t kSocketCount = 250;
  std::map<uint16_t, FileDescriptor> sockets_by_port;
  for (size_t index = 0; index < kSocketCount; ++index) {
    FileDescriptor socket = create_listening_socket(SocketAddress::parse("127.0.3.1").value()).value();
    const uint16_t port = get_local_address(socket.get()).get_port();
    sockets_by_port[port] = std::move(socket);
  }
  EXPECT_EQ(sockets_by_port.size(), kSocketCount);
  EXPECT_GE(sockets_by_port.begin()->first, 12400);
  EXPECT_LE(sockets_by_port.rbegin()->first, 16383);
}

TEST(ListeningSocket, FailsIfAnExplicitPortIsInUse) {
  const FileDescriptor socket = create_listening_socket(SocketAddress::parse("127.0.3.1").value()).value();
  const auto duplicate = create_listening_socket(get_local_address(socket.get()));
  ASSERT_FALSE(duplicate);
  EXPECT_EQ(duplicate.error().code, EADDRINUSE);
}

}  // namespace
}  // namespace tgfs
