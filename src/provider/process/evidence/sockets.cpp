#include "provider/process/evidence/sockets.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <linux/unix_diag.h>
#include <re2/re2.h>
#include <sys/socket.h>
#include <sys/xattr.h>

#include <array>
#include <cstring>
#include <map>
#include <vector>

#include "base/common/file_descriptor.h"

namespace tgfs::process {
namespace {

// From the kernel's tcp_states.h, which is not exported. Unix sockets use the same values.
constexpr uint32_t kSynSentState = 2;
constexpr uint32_t kTimeWaitState = 6;
constexpr uint32_t kListenState = 10;
constexpr uint32_t kLiveStates = ~(1U << kTimeWaitState);
constexpr uint16_t kFirstEphemeralPort = 32768;

// Sends `request`, and calls `visit` with each reply and its attribute `attribute_type`.
template <typename Reply, typename Attribute, typename Request, typename Visitor>
void dump_sockets(const Request& request, unsigned attribute_type, Visitor visit) {
  const FileDescriptor socket(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const struct {
    nlmsghdr header;
    Request request;
  } message{{sizeof(message), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP}, request};
  if (!socket || send(socket.get(), &message, sizeof(message), 0) < 0) return;
  std::vector<nlmsghdr> buffer(2048);
  for (ssize_t size = 0;
       (size = recv(socket.get(), buffer.data(), buffer.size() * sizeof(nlmsghdr), 0)) > 0;) {
    for (nlmsghdr* header = buffer.data(); NLMSG_OK(header, size); header = NLMSG_NEXT(header, size)) {
      if (header->nlmsg_type != SOCK_DIAG_BY_FAMILY) return;
      auto* reply = static_cast<Reply*>(NLMSG_DATA(header));
      Attribute value{};  // That of an older or newer kernel can have another size.
      auto remaining_size = static_cast<int>(header->nlmsg_len - NLMSG_LENGTH(sizeof(Reply)));
      for (auto* attribute = reinterpret_cast<rtattr*>(reply + 1); RTA_OK(attribute, remaining_size);
           attribute = RTA_NEXT(attribute, remaining_size)) {
        if (attribute->rta_type == attribute_type)
          std::memcpy(&value, RTA_DATA(attribute), std::min<size_t>(RTA_PAYLOAD(attribute), sizeof(value)));
      }
      visit(*reply, value);
    }
  }
}

using Endpoint = std::pair<std::string, uint16_t>;

Endpoint make_endpoint(int family, const void* address, uint16_t port) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(family, address, text.data(), text.size());
  std::string_view host = text.data();
  // A dual-stack listener sees an IPv4 client under a mapped address.
  if (host.starts_with("::ffff:")) host.remove_prefix(host.rfind(':') + 1);
  return {std::string(host), ntohs(port)};
}

void add_tcp_sockets(SocketTable& table) {
  std::map<std::pair<Endpoint, Endpoint>, uint64_t> inodes;  // By the local and the remote endpoint.
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    const inet_diag_req_v2 request{family, IPPROTO_TCP, 1U << (INET_DIAG_INFO - 1), 0, kLiveStates};
    dump_sockets<inet_diag_msg, tcp_info>(
        request, INET_DIAG_INFO, [&](const inet_diag_msg& reply, const tcp_info& counters) {
          const Endpoint local = make_endpoint(family, reply.id.idiag_src, reply.id.idiag_sport);
          const Endpoint remote = make_endpoint(family, reply.id.idiag_dst, reply.id.idiag_dport);
          inodes[{local, remote}] = reply.idiag_inode;
          const bool is_listening = reply.idiag_state == kListenState;
          const auto& [host, port] = is_listening ? local : remote;
          table[format_socket_link(reply.idiag_inode)] = {
              .peer_address = port < kFirstEphemeralPort ? fmt::format("{}:{}", host, port) : host,
              .byte_count = counters.tcpi_bytes_received + counters.tcpi_bytes_acked,
              .is_listening = is_listening,
              .is_connecting = reply.idiag_state == kSynSentState,
              .has_unacknowledged_data = !is_listening && reply.idiag_wqueue > 0,
              .local_host = local.first,
              .local_port = local.second};
        });
  }
  for (const auto& [endpoints, inode] : inodes) {
    const auto peer = inodes.find({endpoints.second, endpoints.first});
    SocketInfo& info = table[format_socket_link(inode)];
    // A connection that waits for a full backlog has no peer yet.
    const std::string& host = endpoints.second.first;
    const bool is_local = host == endpoints.first.first || host.starts_with("127.");
    info.is_peer_remote = peer == inodes.end() && !info.is_listening && !is_local;
    if (peer != inodes.end()) info.peer_inode = peer->second;
  }
}

}  // namespace

std::string format_socket_link(uint64_t inode) { return fmt::format("socket:[{}]", inode); }

SocketTable read_socket_table() {
  SocketTable table;
  add_tcp_sockets(table);
  unix_diag_req request{.sdiag_family = AF_UNIX, .udiag_states = kLiveStates, .udiag_show = UDIAG_SHOW_PEER};
  dump_sockets<unix_diag_msg, uint32_t>(request, UNIX_DIAG_PEER, [&](const auto& reply, uint32_t peer) {
    table[format_socket_link(reply.udiag_ino)] = {.peer_inode = peer,
                                                  .is_listening = reply.udiag_state == kListenState};
  });
  request.udiag_show = UDIAG_SHOW_RQLEN;
  dump_sockets<unix_diag_msg, unix_diag_rqlen>(
      request, UNIX_DIAG_RQLEN, [&](const auto& reply, const unix_diag_rqlen& lengths) {
        if (const auto entry = table.find(format_socket_link(reply.udiag_ino));
            entry != table.end() && reply.udiag_ino != 0)
          entry->second.unread_byte_count = lengths.udiag_rqueue;
      });
  return table;
}

bool is_udp_socket(const std::string& path) {
  std::array<char, 32> name{};
  return getxattr(path.c_str(), "system.sockprotoname", name.data(), name.size() - 1) > 0 &&
         std::string_view(name.data()).starts_with("UDP");
}

std::optional<uint64_t> read_sent_datagram_count(const Process& process) {
  static const re2::LazyRE2 ipv4_pattern{R"(\nUdp: \d+ \d+ \d+ (\d+))"};
  static const re2::LazyRE2 ipv6_pattern{R"(Udp6OutDatagrams\s+(\d+))"};
  uint64_t ipv4_count = 0;
  uint64_t ipv6_count = 0;
  if (!RE2::PartialMatch(process.read_file("net/snmp").value_or(""), *ipv4_pattern, &ipv4_count))
    return std::nullopt;
  RE2::PartialMatch(process.read_file("net/snmp6").value_or(""), *ipv6_pattern, &ipv6_count);
  return ipv4_count + ipv6_count;
}

}  // namespace tgfs::process
