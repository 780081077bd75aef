#include "sockets.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <chrono>
#include <stdexcept>
#include <system_error>
#include <thread>

namespace tgfs::bench {
namespace {

template <typename Integer>
Integer check_call(Integer result, const char* call_name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call_name);
  return result;
}

// An accepted connection inherits TCP_NODELAY from its listener.
int create_socket() {
  const int descriptor = check_call(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const int value = 1;
  check_call(setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &value, sizeof(value)), "setsockopt");
  check_call(setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &value, sizeof(value)), "setsockopt");
  return descriptor;
}

}  // namespace

sockaddr_in resolve_address(const std::string& text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string::npos) throw std::runtime_error("expected HOST:PORT, got " + text);
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (int code = getaddrinfo(text.substr(0, colon).c_str(), text.c_str() + colon + 1, &hints, &results)) {
    throw std::runtime_error("cannot resolve " + text + ": " + gai_strerror(code));
  }
  const sockaddr_in address = *reinterpret_cast<const sockaddr_in*>(results->ai_addr);
  freeaddrinfo(results);
  return address;
}

int open_listener(sockaddr_in& address) {
  const int listener = create_socket();
  socklen_t length = sizeof(address);
  check_call(bind(listener, reinterpret_cast<sockaddr*>(&address), length), "bind");
  check_call(listen(listener, SOMAXCONN), "listen");
  check_call(getsockname(listener, reinterpret_cast<sockaddr*>(&address), &length), "getsockname");
  return listener;
}

int accept_connection(int listener) { return check_call(accept(listener, nullptr, nullptr), "accept"); }

int open_connection(const sockaddr_in& address) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (true) {
    const int connection = create_socket();
    const int result = connect(connection, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
    if (result == 0) return connection;
    if (errno != ECONNREFUSED || std::chrono::steady_clock::now() > deadline) check_call(result, "connect");
    close(connection);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

void send_message(int connection, std::span<const char> message) {
  check_call(send(connection, message.data(), message.size(), MSG_NOSIGNAL), "send");
}

bool receive_message(int connection, std::span<char> message) {
  return check_call(recv(connection, message.data(), message.size(), MSG_WAITALL), "recv") ==
         std::ssize(message);
}

}  // namespace tgfs::bench
