// Repairs the lost packets of a TLS connection with datagrams, long before TCP's retransmission timer
// expires.
//
// A datagram carries a copy of bytes that TLS has already written to the connection, so TLS alone encrypts
// and authenticates them. Its header is as unprotected as TCP's: whoever can read the connection's packets
// can make it fail, and others would have to guess a random ID (journal/packet-loss.md).
#pragma once

#include <string_view>
#include <vector>

#include "base/common/codec.h"
#include "runtime/transport/stream_socket.h"
#include "runtime/transport/tls_stream.h"

namespace tgfs {

// Fits in the smallest MTU of IPv6.
inline constexpr size_t kMaxDatagramBytes = 1232;

struct Datagram {
  EndpointId receiver;
  uint64_t receive_offset = 0;  // The sender has all input before it.
  bool is_probe = false;        // Asks for the output from `receive_offset` on.
  // Set in the last datagram of a burst. A receiver whose input ends before it sends a probe.
  std::optional<uint64_t> available_offset;
  uint64_t data_offset = 0;
  std::string_view data;

  TGFS_FIELDS(receiver, receive_offset, is_probe, available_offset, data_offset, data)
};

// The datagrams of one end of a connection. They are valid until the next output on its socket.
class StreamRepair {
 public:
  static constexpr size_t kMaxDataBytes = kMaxDatagramBytes - 64;
  // Each probe gets one burst, which bounds the traffic that bypasses TCP's congestion control.
  static constexpr size_t kMaxBurstSize = 16;

  // `socket` outlives this object.
  StreamRepair(StreamSocket& socket, EndpointId peer) : socket_(socket), peer_(peer) {}

  // It carries the start of the output that the peer may lack.
  Datagram make_probe();
  // Returns the responses to `datagram`, after its data has been inserted and read.
  std::vector<Datagram> handle_datagram(const Datagram& datagram);
  // Returns how much of the output the peer or its host has acknowledged.
  uint64_t get_acknowledged_offset() const;

 private:
  std::vector<Datagram> make_burst(size_t max_size, bool is_probe);

  StreamSocket& socket_;
  EndpointId peer_;
  uint64_t peer_receive_offset_ = 0;
  uint64_t previous_tcp_offset_ = 0;  // What TCP had delivered at the previous burst.
  uint64_t requested_offset_ = 0;     // Of the last probe that a datagram has caused.
};

}  // namespace tgfs
