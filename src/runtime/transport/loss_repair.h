// Probes the silent links of a daemon, and exchanges their datagrams.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "runtime/transport/link.h"
#include "runtime/transport/probe_schedule.h"

namespace tgfs {

// The links that have no stream yet.
class HandshakeRepair {
 public:
  virtual ~HandshakeRepair() = default;

  // Stands for a probe of a link that is still connecting.
  virtual void retry_connection(LinkId id, bool is_network_lossy) = 0;
  // Gets each datagram that names no link. May call LossRepair::add_link.
  virtual void handle_unknown_datagram(const Datagram& datagram) = 0;
};

class LossRepair {
 public:
  // `socket` is from `create_datagram_socket`.
  LossRepair(EventLoop& loop, FileDescriptor socket, HandshakeRepair& handshakes);

  // `link` has its stream.
  void add_link(const std::shared_ptr<Link>& link);
  void remove_link(const Link& link);

  // As in ProbeSchedule. `queue_delay` adds to the round trip of `link`.
  void begin_wait(const Link& link, Duration queue_delay);
  void end_wait(LinkId id);
  void record_output(const Link& link);
  void record_partial_message(LinkId id);
  void set_host_silent(LinkId id, bool is_silent);
  // Probes the link now, whatever the budget. For a link that is known to have lost a packet.
  void repair_link(LinkId id);
  Duration estimate_round_trip_time(const Link& link) const;

 private:
  void send_probe(LinkId id, TimePoint now);
  void send_probes();
  void receive_datagrams();
  void handle_datagram(const Datagram& datagram);
  void send_to_peer(const Link& link, const Datagram& datagram);
  void update_timer();

  ProbeSchedule schedule_;
  TimePoint timer_expiry_ = kNever;
  std::unique_ptr<Timer> timer_;
  absl::flat_hash_map<LinkId, std::shared_ptr<Link>> links_;
  absl::flat_hash_map<EndpointId, LinkId> link_ids_;
  Duration last_round_trip_time_{};  // Stands for that of a link in its handshake.
  HandshakeRepair& handshakes_;
  FileDescriptor socket_;
  std::unique_ptr<DescriptorWatch> watch_;
};

}  // namespace tgfs
