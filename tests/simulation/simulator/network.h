// An in-memory network of TCP-like connections. Each daemon has a host of its own, and hosts can share a
// machine.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/common/environment.h"
#include "simulator/scheduler.h"

namespace tgfs::simulation {

using HostIndex = uint32_t;
inline constexpr HostIndex kAnyHost = UINT32_MAX;

class DaemonProcess;

struct Packet {
  enum class Kind : uint8_t { kConnect, kMessage, kBulkMessage, kReset, kRefusal, kNoRoute, kNoDescriptor };

  Kind kind = Kind::kMessage;
  std::string message;
  TimePoint send_time;
  TimePoint arrival_time;
  bool is_queued = false;  // It has reached a loaded machine, and `arrival_time` includes the wait there.

  bool has_message() const { return kind == Kind::kMessage || kind == Kind::kBulkMessage; }
};

struct Connection {
  struct End {
    DaemonProcess* process =
        nullptr;  // Null before the connection is accepted, and after this end is closed.
    HostIndex host = 0;
    LinkId link = kNoLink;
    TimePoint silence_start = kNever;  // When this end first sent a packet on a blocked route.
    std::list<Packet> incoming;        // In flight or unread, in delivery order.
  };

  std::string address;
  std::array<End, 2> ends;  // The connecting end is first.
};

// One end of a connection.
struct Socket {
  std::shared_ptr<Connection> connection;
  size_t side = 0;

  Connection::End* operator->() const { return &connection->ends[side]; }
  Socket get_peer() const { return {connection, 1 - side}; }
};

// Faults within one connection. TCP has none of them; the promises must hold even so.
struct MessageFaults {
  uint32_t loss_percent = 0;
  uint32_t duplication_percent = 0;
  uint32_t reordering_percent = 0;
};

// Hosts that share a machine queue for its processors, so the work for one operation delays the others.
struct HostLoad {
  uint32_t machine = 0;
  Duration message_time{};    // To receive one.
  Duration handshake_time{};  // At either end.
  Duration wakeup_time{};     // For a timer. If 0, timers do not wait for a processor.
};

class Network {
 public:
  Network(Scheduler& scheduler, Duration max_latency) : scheduler_(scheduler), max_latency_(max_latency) {}

  // `process` stays registered after it ends, and then refuses connections.
  void register_listener(const std::string& address, DaemonProcess& process) {
    listeners_[address] = &process;
  }
  // With `local_failure`, the connection fails at once with that packet.
  Socket open_connection(DaemonProcess& process, const std::string& address,
                         std::optional<Packet::Kind> local_failure);
  void send_message(const Socket& sender, Packet::Kind kind, std::string_view message);
  // May discard the latest messages, as a full send buffer would.
  void close_socket(const Socket& socket, bool should_flush, bool should_notify_peer);
  // Discards the messages in flight and resets both ends.
  void reset_connection(const Socket& socket);

  // Holds the packets from `source` to `destination` until the matching `unblock_route`. Takes kAnyHost.
  void block_route(HostIndex source, HostIndex destination);
  void unblock_route(HostIndex source, HostIndex destination);
  // Blocks the routes between `hosts` and all other hosts for `duration`.
  void isolate_hosts(std::set<HostIndex> hosts, Duration duration);
  // The kernel of `hosts` gets no processor for `duration`: it holds their packets, and loses none.
  void stall_hosts(const std::set<HostIndex>& hosts, Duration duration);
  // Also resets each connection that has had a message fault, as TCP would report data that it lost.
  void set_message_faults(const MessageFaults& faults);

  // Hosts of one machine share an IP address. By default, each has its own.
  void set_machine(HostIndex host, uint32_t machine) { machines_[host] = machine; }
  uint32_t get_ip_address(HostIndex host) const {
    return machines_.contains(host) ? kFirstMachineAddress + machines_.at(host) : host;
  }

  // Delays each packet to `host`.
  void add_latency(HostIndex host, Duration latency) { added_latencies_[host] += latency; }
  void set_host_loads(std::vector<HostLoad> loads) { host_loads_ = std::move(loads); }

  // The kernel of `host` answers probes from now on, even while a blocked route holds its links' packets.
  void enable_probe_responses(HostIndex host) { probed_hosts_.insert(host); }
  bool answers_probes(const Socket& socket) const { return probed_hosts_.contains(socket.get_peer()->host); }
  // Returns the round trip time of a SYN that is sent now, unless it or its response is lost.
  std::optional<Duration> find_probe_delay(HostIndex source, HostIndex destination) const;
  // Returns when a timer of `host` that expires now gets a processor.
  TimePoint reserve_wakeup(HostIndex host);
  // As Environment::get_link_silence. Acknowledgments need the route in both directions.
  Duration get_link_silence(const Socket& socket) const;

  // Delivers the packets that have arrived for `process` while it was paused.
  void deliver_unread(const DaemonProcess& process);

 private:
  static constexpr uint32_t kFirstMachineAddress = 1 << 23;

  void send_packet(const Socket& receiver, Packet::Kind kind, std::string_view message = {});
  void deliver_packets(const Socket& receiver);
  void queue_packets(const Socket& receiver);
  void deliver_packet(const Socket& receiver, const Packet& packet);
  // Queues `work` on the machine of `host`, and returns when it is done.
  TimePoint reserve_processor(HostIndex host, Duration HostLoad::*work);
  bool is_blocked(HostIndex source, HostIndex destination) const;
  void resume_connections(bool has_lost_packets = true);
  bool is_cut(const Socket& socket) const;

  Scheduler& scheduler_;
  Duration max_latency_;
  std::unordered_map<HostIndex, uint32_t> machines_;
  std::map<HostIndex, Duration> added_latencies_;
  MessageFaults message_faults_;
  std::vector<HostLoad> host_loads_;          // If empty, work takes no time.
  std::map<uint32_t, TimePoint> idle_times_;  // By machine.
  std::unordered_map<std::string, DaemonProcess*> listeners_;
  std::multiset<std::pair<HostIndex, HostIndex>> blocked_routes_;
  std::list<std::set<HostIndex>> isolated_hosts_;
  std::map<HostIndex, TimePoint> stall_end_times_;
  std::set<HostIndex> probed_hosts_;
  std::vector<Socket> blocked_sockets_;
  std::vector<Socket> unread_sockets_;
  std::vector<Socket> damaged_sockets_;
};

}  // namespace tgfs::simulation
