#include "runtime/transport/stream_repair.h"

#include <algorithm>
#include <utility>

namespace tgfs {

Datagram StreamRepair::make_probe() { return make_burst(1, /*is_probe=*/true).front(); }

std::vector<Datagram> StreamRepair::handle_datagram(const Datagram& datagram) {
  peer_receive_offset_ =
      std::max(peer_receive_offset_, std::min(datagram.receive_offset, socket_.get_send_offset()));
  const uint64_t offset = socket_.get_receive_offset();
  // Invariant: an exchange of datagrams continues only while the input advances.
  const bool needs_input =
      datagram.available_offset > offset && std::exchange(requested_offset_, offset) != offset;
  if (datagram.is_probe) return make_burst(kMaxBurstSize, needs_input);
  return needs_input ? make_burst(1, /*is_probe=*/true) : std::vector<Datagram>();
}

uint64_t StreamRepair::get_acknowledged_offset() const {
  return std::max(peer_receive_offset_, socket_.get_acknowledged_offset());
}

std::vector<Datagram> StreamRepair::make_burst(size_t max_size, bool is_probe) {
  const uint64_t tcp_offset = socket_.get_acknowledged_offset();
  const bool is_tcp_advancing = std::exchange(previous_tcp_offset_, tcp_offset) != tcp_offset;
  uint64_t offset = std::max(peer_receive_offset_, tcp_offset);
  std::string_view output = socket_.get_output(offset);
  // A copy of a long backlog would only compete with it for a slow link.
  if (is_tcp_advancing && output.size() > kMaxBurstSize * kMaxDataBytes) output = {};
  const uint64_t available_offset = output.empty() ? 0 : offset + output.size();
  std::vector<Datagram> burst;
  do {
    const std::string_view data = output.substr(0, kMaxDataBytes);
    burst.push_back({.receiver = peer_,
                     .receive_offset = socket_.get_receive_offset(),
                     .data_offset = offset,
                     .data = data});
    offset += data.size();
    output.remove_prefix(data.size());
  } while (!output.empty() && burst.size() < max_size);
  burst.back().is_probe = is_probe;
  burst.back().available_offset = available_offset;
  return burst;
}

}  // namespace tgfs
