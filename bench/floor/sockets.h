// Blocking IPv4 TCP sockets. Each function throws std::runtime_error on failure.
#pragma once

#include <netinet/in.h>

#include <span>
#include <string>

namespace tgfs::bench {

// Resolves HOST:PORT.
sockaddr_in resolve_address(const std::string& text);
// Listens on `address`, and stores the assigned port in it.
int open_listener(sockaddr_in& address);
int accept_connection(int listener);
// Retries a refused connection for a minute, so that machines can start in any order.
int open_connection(const sockaddr_in& address);
void send_message(int connection, std::span<const char> message);
// Fills `message`. Returns false if the peer has closed the connection.
bool receive_message(int connection, std::span<char> message);

}  // namespace tgfs::bench
