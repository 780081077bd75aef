// Name resolution, and the choice among this host's addresses. These calls may block.
#pragma once

#include <string>
#include <string_view>

#include "runtime/transport/socket_address.h"

namespace tgfs {

// Resolves `HOST[:PORT]`, preferring IPv4. This host's own name gives its main address, if it has one, even
// where /etc/hosts maps the name to loopback.
Result<SocketAddress> resolve_address(std::string_view text);

// Returns an address that other hosts can reach: the one that this host's name resolves to, or else the first
// interface's. Never loopback.
Result<SocketAddress> find_main_address();

// Returns this host's address in the network `cidr`, such as `10.1.0.0/16`. Loopback is chosen only for a
// loopback network.
Result<SocketAddress> find_address_in_network(std::string_view cidr);

// Returns the source address of the route to `destination`, with port 0. Sends nothing.
Result<SocketAddress> find_source_address(const SocketAddress& destination);

}  // namespace tgfs
