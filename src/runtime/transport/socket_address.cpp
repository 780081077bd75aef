#include "runtime/transport/socket_address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/common/parsing.h"

namespace tgfs {

Result<HostAndPort> split_host_and_port(std::string_view text) {
  std::string_view host = text;
  uint16_t port = 0;
  const size_t colon = text.rfind(':');
  if (colon != std::string_view::npos && (colon == text.find(':') || text[colon - 1] == ']')) {
    host = text.substr(0, colon);
    const auto parsed_port = parse_unsigned<uint16_t>(text.substr(colon + 1));
    if (!parsed_port) {
      return make_error(EINVAL, "the port of address '{}' must be a number up to 65535", text);
    }
    port = *parsed_port;
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (host.empty()) return make_error(EINVAL, "address '{}' has no host", text);
  return HostAndPort{std::string(host), port};
}

std::optional<SocketAddress> SocketAddress::from_native(const sockaddr* address) {
  if (address == nullptr || (address->sa_family != AF_INET && address->sa_family != AF_INET6)) {
    return std::nullopt;
  }
  SocketAddress result;
  result.storage_.generic.sa_family = address->sa_family;
  std::memcpy(&result.storage_, address, result.get_native_size());
  return result;
}

Result<SocketAddress> SocketAddress::parse(std::string_view text) {
  const auto parts = split_host_and_port(text);
  if (!parts) return forward_error(parts);
  SocketAddress result;
  if (inet_pton(AF_INET, parts->host.c_str(), &result.storage_.ipv4.sin_addr) == 1) {
    result.storage_.generic.sa_family = AF_INET;
  } else if (inet_pton(AF_INET6, parts->host.c_str(), &result.storage_.ipv6.sin6_addr) == 1) {
    result.storage_.generic.sa_family = AF_INET6;
  } else {
    return make_error(EINVAL, "'{}' is not a numeric IP address", parts->host);
  }
  result.set_port(parts->port);
  return result;
}

std::span<const uint8_t> SocketAddress::get_host_bytes() const {
  if (is_ipv4()) return {reinterpret_cast<const uint8_t*>(&storage_.ipv4.sin_addr), sizeof(in_addr)};
  return storage_.ipv6.sin6_addr.s6_addr;
}

bool SocketAddress::is_loopback() const {
  return is_ipv4() ? get_host_bytes()[0] == IN_LOOPBACKNET : IN6_IS_ADDR_LOOPBACK(&storage_.ipv6.sin6_addr);
}

bool SocketAddress::is_wildcard() const {
  const auto bytes = get_host_bytes();
  return std::all_of(bytes.begin(), bytes.end(), [](uint8_t byte) { return byte == 0; });
}

bool SocketAddress::is_link_local() const {
  const auto bytes = get_host_bytes();
  return is_ipv4() ? bytes[0] == 169 && bytes[1] == 254 : IN6_IS_ADDR_LINKLOCAL(&storage_.ipv6.sin6_addr);
}

bool SocketAddress::has_prefix(const SocketAddress& prefix, size_t bit_count) const {
  if (is_ipv4() != prefix.is_ipv4()) return false;
  for (size_t bit = 0; bit < bit_count; ++bit) {
    const unsigned difference = get_host_bytes()[bit / 8] ^ prefix.get_host_bytes()[bit / 8];
    if ((difference & (0x80U >> (bit % 8))) != 0) return false;
  }
  return true;
}

std::string SocketAddress::to_string() const {
  std::array<char, INET6_ADDRSTRLEN> host{};
  inet_ntop(storage_.generic.sa_family, get_host_bytes().data(), host.data(), host.size());
  return is_ipv4() ? fmt::format("{}:{}", host.data(), get_port())
                   : fmt::format("[{}]:{}", host.data(), get_port());
}

}  // namespace tgfs
