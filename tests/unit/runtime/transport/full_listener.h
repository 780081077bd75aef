// A stand-in for a silent host that needs no privileges.
#pragma once

#include <gtest/gtest.h>
#include <poll.h>

#include "runtime/transport/tcp_socket.h"

namespace tgfs {

// The kernel ignores new connections to it, because its accept queue is full.
struct FullListener {
  explicit FullListener(std::string_view host) {
    const SocketAddress any_port = SocketAddress::parse(fmt::format("{}:0", host)).value();
    EXPECT_EQ(bind(listener.get(), any_port.get_native(), any_port.get_native_size()), 0);
    EXPECT_EQ(listen(listener.get(), 0), 0);
    const SocketAddress address = get_address();
    EXPECT_EQ(connect(queued.get(), address.get_native(), address.get_native_size()), 0);
    pollfd request{listener.get(), POLLIN, 0};
    EXPECT_EQ(poll(&request, 1, -1), 1);
  }

  SocketAddress get_address() const { return get_local_address(listener.get()); }

  FileDescriptor listener{socket(AF_INET, SOCK_STREAM, 0)};
  FileDescriptor queued{socket(AF_INET, SOCK_STREAM, 0)};
};

}  // namespace tgfs
