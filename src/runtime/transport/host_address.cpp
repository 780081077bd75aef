#include "runtime/transport/host_address.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "base/common/host_name.h"
#include "base/common/parsing.h"
#include "runtime/transport/tcp_socket.h"

namespace tgfs {
namespace {

void sort_ipv4_first(std::vector<SocketAddress>& addresses) {
  std::stable_partition(addresses.begin(), addresses.end(), std::mem_fn(&SocketAddress::is_ipv4));
}

std::vector<SocketAddress> list_interface_addresses() {
  std::vector<SocketAddress> addresses;
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return addresses;
  for (const ifaddrs* interface = interfaces; interface != nullptr; interface = interface->ifa_next) {
    const auto address = SocketAddress::from_native(interface->ifa_addr);
    const bool is_up = (interface->ifa_flags & IFF_UP) != 0;
    if (is_up && address && !address->is_link_local()) addresses.push_back(*address);
  }
  freeifaddrs(interfaces);
  sort_ipv4_first(addresses);
  return addresses;
}

Result<SocketAddress> look_up_host(const std::string& host) {
  const addrinfo hints = {.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int code = getaddrinfo(host.c_str(), nullptr, &hints, &entries); code != 0) {
    return make_error(EHOSTUNREACH, "cannot resolve host '{}': {}", host, gai_strerror(code));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back(SocketAddress::from_native(entry->ai_addr).value());
  }
  freeaddrinfo(entries);
  sort_ipv4_first(addresses);
  return addresses.front();
}

}  // namespace

Result<SocketAddress> resolve_address(std::string_view text) {
  if (auto numeric_address = SocketAddress::parse(text)) return numeric_address;
  const auto parts = split_host_and_port(text);
  if (!parts) return forward_error(parts);
  auto address = look_up_host(parts->host);
  if (!address) return address;
  if (address->is_loopback() && parts->host == get_host_name() && parts->host != "localhost") {
    address = find_main_address().value_or(*address);
  }
  address->set_port(parts->port);
  return address;
}

Result<SocketAddress> find_main_address() {
  auto addresses = list_interface_addresses();
  std::erase_if(addresses, std::mem_fn(&SocketAddress::is_loopback));
  if (addresses.empty()) {
    return make_error(EADDRNOTAVAIL, "host {} has no address other than loopback", get_host_name());
  }
  if (const auto named_address = look_up_host(get_host_name())) {
    for (const SocketAddress& address : addresses) {
      if (address.has_prefix(*named_address, address.get_host_bit_count())) return address;
    }
  }
  return addresses.front();
}

Result<SocketAddress> find_address_in_network(std::string_view cidr) {
  const size_t slash = cidr.find('/');
  const auto network = SocketAddress::parse(cidr.substr(0, slash));
  const std::string_view length_text = slash == std::string_view::npos ? "" : cidr.substr(slash + 1);
  const auto prefix_length = parse_unsigned<size_t>(length_text);
  if (!network || !prefix_length || *prefix_length > network->get_host_bit_count()) {
    return make_error(EINVAL, "network must be in CIDR notation, such as 10.1.0.0/16, got '{}'", cidr);
  }
  for (const SocketAddress& address : list_interface_addresses()) {
    if (address.is_loopback() == network->is_loopback() && address.has_prefix(*network, *prefix_length)) {
      return address;
    }
  }
  return make_error(EADDRNOTAVAIL, "host {} has no address in network {}", get_host_name(), cidr);
}

Result<SocketAddress> find_source_address(const SocketAddress& destination) {
  const FileDescriptor udp_socket(socket(destination.get_native()->sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!udp_socket ||
      connect(udp_socket.get(), destination.get_native(), destination.get_native_size()) != 0) {
    return make_system_error("no route to " + destination.to_string());
  }
  SocketAddress address = get_local_address(udp_socket.get());
  address.set_port(0);
  return address;
}

}  // namespace tgfs
