// IPv4 and IPv6 socket addresses and their text form.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/common/error.h"

namespace tgfs {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;  // 0 if the text has none.
};

// Splits `HOST`, `HOST:PORT`, `IPV6` or `[IPV6]:PORT`.
Result<HostAndPort> split_host_and_port(std::string_view text);

class SocketAddress {
 public:
  // Returns nothing for a null `address` or another family.
  static std::optional<SocketAddress> from_native(const sockaddr* address);
  // Parses a numeric host with an optional port. Never blocks.
  static Result<SocketAddress> parse(std::string_view text);

  const sockaddr* get_native() const { return &storage_.generic; }
  socklen_t get_native_size() const { return is_ipv4() ? sizeof(sockaddr_in) : sizeof(sockaddr_in6); }

  uint16_t get_port() const { return ntohs(is_ipv4() ? storage_.ipv4.sin_port : storage_.ipv6.sin6_port); }
  void set_port(uint16_t port) {
    (is_ipv4() ? storage_.ipv4.sin_port : storage_.ipv6.sin6_port) = htons(port);
  }

  bool is_ipv4() const { return storage_.generic.sa_family == AF_INET; }
  bool is_loopback() const;
  bool is_wildcard() const;
  bool is_link_local() const;
  size_t get_host_bit_count() const { return 8 * get_host_bytes().size(); }
  // Whether the families and the first `bit_count` bits of the hosts are equal.
  bool has_prefix(const SocketAddress& prefix, size_t bit_count) const;

  // Returns `HOST:PORT` or `[HOST]:PORT`.
  std::string to_string() const;

 private:
  std::span<const uint8_t> get_host_bytes() const;

  union {
    sockaddr_in6 ipv6;
    sockaddr_in ipv4;
    sockaddr generic;
  } storage_{};
};

}  // namespace tgfs
