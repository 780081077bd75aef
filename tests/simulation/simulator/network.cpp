#include "simulator/network.h"

#include <algorithm>

#include "simulator/daemon_process.h"

namespace tgfs::simulation {

Socket Network::open_connection(DaemonProcess& process, const std::string& address,
                                std::optional<Packet::Kind> local_failure) {
  Socket socket{std::make_shared<Connection>()};
  socket.connection->address = address;
  socket->process = &process;
  socket->host = process.get_host();
  const auto listener = listeners_.find(address);
  if (local_failure) {
    socket.get_peer()->host = socket->host;
    send_packet(socket, *local_failure);
  } else if (listener == listeners_.end()) {
    send_packet(socket, Packet::Kind::kRefusal);
  } else {
    socket.get_peer()->host = listener->second->get_host();
    if (is_cut(socket)) socket->silence_start = scheduler_.get_time();
    send_packet(socket.get_peer(), Packet::Kind::kConnect);
  }
  return socket;
}

void Network::send_message(const Socket& sender, Packet::Kind kind, std::string_view message) {
  sender->silence_start = is_cut(sender) ? std::min(sender->silence_start, scheduler_.get_time()) : kNever;
  const bool is_lost = scheduler_.draw_percent(message_faults_.loss_percent);
  const bool is_duplicated = scheduler_.draw_percent(message_faults_.duplication_percent);
  const bool is_reordered = scheduler_.draw_percent(message_faults_.reordering_percent);
  if (is_lost || is_duplicated || is_reordered) damaged_sockets_.push_back(sender);
  if (!is_lost && !is_reordered) send_packet(sender.get_peer(), kind, message);
  if (!is_duplicated && !is_reordered) return;
  scheduler_.schedule_after(scheduler_.draw_duration(10us, 5s), [this, sender, copy = std::string(message)] {
    send_packet(sender.get_peer(), Packet::Kind::kMessage, copy);
  });
}

void Network::close_socket(const Socket& socket, bool should_flush, bool should_notify_peer) {
  socket->process = nullptr;
  std::list<Packet>& outgoing = socket.get_peer()->incoming;
  while (!should_flush && !outgoing.empty() && outgoing.back().send_time == scheduler_.get_time() &&
         scheduler_.draw_percent(50)) {
    outgoing.pop_back();
  }
  if (should_notify_peer) send_packet(socket.get_peer(), Packet::Kind::kReset);
}

void Network::reset_connection(const Socket& socket) {
  for (const Socket& end : {socket, socket.get_peer()}) {
    end->incoming.remove_if(
        [&](const Packet& packet) { return packet.arrival_time > scheduler_.get_time(); });
    send_packet(end, Packet::Kind::kReset);
  }
}

void Network::block_route(HostIndex source, HostIndex destination) {
  scheduler_.print_trace("block route {} -> {}", static_cast<int>(source), static_cast<int>(destination));
  blocked_routes_.emplace(source, destination);
}

void Network::unblock_route(HostIndex source, HostIndex destination) {
  scheduler_.print_trace("unblock route {} -> {}", static_cast<int>(source), static_cast<int>(destination));
  blocked_routes_.extract({source, destination});
  resume_connections();
}

void Network::isolate_hosts(std::set<HostIndex> hosts, Duration duration) {
  scheduler_.print_trace("isolate hosts {} for {} s", fmt::join(hosts, ","), to_seconds(duration));
  const auto position = isolated_hosts_.insert(isolated_hosts_.end(), std::move(hosts));
  scheduler_.schedule_after(duration, [this, position] {
    isolated_hosts_.erase(position);
    resume_connections();
  });
}

void Network::stall_hosts(const std::set<HostIndex>& hosts, Duration duration) {
  const TimePoint end_time = scheduler_.get_time() + duration;
  for (const HostIndex host : hosts) stall_end_times_[host] = end_time;
  scheduler_.schedule_at(end_time, [this, end_time] {
    std::erase_if(stall_end_times_, [end_time](const auto& entry) { return entry.second <= end_time; });
    resume_connections(/*has_lost_packets=*/false);
  });
}

// After a loss, each connection resumes at its own retransmission time.
void Network::resume_connections(bool has_lost_packets) {
  for (const Socket& socket : std::exchange(blocked_sockets_, {})) {
    scheduler_.schedule_after(has_lost_packets ? scheduler_.draw_duration(1ms, 200ms) : Duration{},
                              [this, socket] { deliver_packets(socket); });
  }
}

std::optional<Duration> Network::find_probe_delay(HostIndex source, HostIndex destination) const {
  if (const auto stall = stall_end_times_.find(destination); stall != stall_end_times_.end())
    return stall->second - scheduler_.get_time() + max_latency_;
  if (is_blocked(source, destination) || is_blocked(destination, source)) return std::nullopt;
  return max_latency_;
}

TimePoint Network::reserve_wakeup(HostIndex host) {
  if (host_loads_.empty() || host_loads_[host].wakeup_time == Duration{}) return scheduler_.get_time();
  return reserve_processor(host, &HostLoad::wakeup_time);
}

void Network::set_message_faults(const MessageFaults& faults) {
  message_faults_ = faults;
  for (const Socket& socket : std::exchange(damaged_sockets_, {})) reset_connection(socket);
}

void Network::deliver_unread(const DaemonProcess& process) {
  std::vector<Socket> sockets = std::exchange(unread_sockets_, {});
  for (; !sockets.empty(); sockets.pop_back()) {
    std::swap(sockets.back(), sockets[scheduler_.draw_below(sockets.size())]);
    if (sockets.back()->host == process.get_host()) {
      deliver_packets(sockets.back());
    } else {
      unread_sockets_.push_back(sockets.back());
    }
  }
}

void Network::send_packet(const Socket& receiver, Packet::Kind kind, std::string_view message) {
  const TimePoint now = scheduler_.get_time();
  TimePoint arrival_time = now + scheduler_.draw_duration(20us, max_latency_);
  if (!added_latencies_.empty()) arrival_time += added_latencies_[receiver->host];
  if (kind == Packet::Kind::kBulkMessage) arrival_time += scheduler_.draw_duration(20us, 4 * max_latency_);
  // A message overtakes the bulk messages that would arrive after it.
  const auto previous =
      std::find_if(receiver->incoming.rbegin(), receiver->incoming.rend(), [&](const Packet& packet) {
        return kind != Packet::Kind::kMessage || packet.kind != Packet::Kind::kBulkMessage ||
               packet.arrival_time <= arrival_time;
      });
  if (previous != receiver->incoming.rend()) arrival_time = std::max(arrival_time, previous->arrival_time);
  receiver->incoming.insert(previous.base(), {kind, std::string(message), now, arrival_time});
  scheduler_.schedule_at(arrival_time, [this, receiver] { deliver_packets(receiver); });
}

void Network::deliver_packets(const Socket& receiver) {
  std::list<Packet>& incoming = receiver->incoming;
  while (!incoming.empty() && incoming.front().arrival_time <= scheduler_.get_time()) {
    if (is_blocked(receiver.get_peer()->host, receiver->host)) return blocked_sockets_.push_back(receiver);
    if (receiver->process != nullptr && receiver->process->is_paused())
      return unread_sockets_.push_back(receiver);
    // A connection that was closed during a partition costs nothing when it ends.
    if (!host_loads_.empty() && !incoming.front().is_queued && receiver.get_peer()->process != nullptr)
      return queue_packets(receiver);
    const Packet packet = std::move(incoming.front());
    incoming.pop_front();
    deliver_packet(receiver, packet);
  }
}

// A process that gets a processor reads all that has arrived on the connection.
void Network::queue_packets(const Socket& receiver) {
  for (Packet& packet : receiver->incoming) {
    const bool is_handshake = packet.kind == Packet::Kind::kConnect;
    if (is_handshake) reserve_processor(receiver.get_peer()->host, &HostLoad::handshake_time);
    packet.is_queued = true;
    packet.arrival_time =
        reserve_processor(receiver->host, is_handshake ? &HostLoad::handshake_time : &HostLoad::message_time);
    scheduler_.schedule_at(packet.arrival_time, [this, receiver] { deliver_packets(receiver); });
  }
  receiver.get_peer()->silence_start = kNever;  // The kernel acknowledges at once.
}

TimePoint Network::reserve_processor(HostIndex host, Duration HostLoad::*work) {
  TimePoint& idle_time = idle_times_[host_loads_[host].machine];
  return idle_time = std::max(idle_time, scheduler_.get_time()) + host_loads_[host].*work;
}

void Network::deliver_packet(const Socket& receiver, const Packet& packet) {
  if (packet.kind == Packet::Kind::kConnect) {
    DaemonProcess& listener = *listeners_.at(receiver.connection->address);
    if (!listener.is_alive()) return send_packet(receiver.get_peer(), Packet::Kind::kRefusal);
    receiver->process = &listener;
    receiver->host = listener.get_host();
    listener.add_socket(receiver, /*is_announced=*/false);
  } else if (receiver->process != nullptr) {
    receiver->process->receive_packet(receiver, packet);
  } else if (packet.has_message()) {
    send_packet(receiver.get_peer(), Packet::Kind::kReset);
  }
}

Duration Network::get_link_silence(const Socket& socket) const {
  const bool has_backlog = !socket->incoming.empty() || !socket.get_peer()->incoming.empty();
  if (socket->silence_start == kNever || (!is_cut(socket) && !has_backlog)) return {};
  return scheduler_.get_time() - socket->silence_start + 1ns;
}

bool Network::is_cut(const Socket& socket) const {
  return is_blocked(socket->host, socket.get_peer()->host) ||
         is_blocked(socket.get_peer()->host, socket->host);
}

bool Network::is_blocked(HostIndex source, HostIndex destination) const {
  if (source == destination) return false;
  if (stall_end_times_.contains(source) || stall_end_times_.contains(destination)) return true;
  const auto is_separating = [&](const auto& hosts) {
    return hosts.contains(source) != hosts.contains(destination);
  };
  if (std::ranges::any_of(isolated_hosts_, is_separating)) return true;
  return blocked_routes_.contains({source, destination}) || blocked_routes_.contains({source, kAnyHost}) ||
         blocked_routes_.contains({kAnyHost, destination});
}

}  // namespace tgfs::simulation
