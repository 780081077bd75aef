#include "runtime/transport/loss_repair.h"

#include "runtime/transport/datagram_socket.h"

namespace tgfs {
namespace {

// Bounds the work between two polls of the links.
constexpr int kMaxDatagramsPerEvent = 64;

}  // namespace

LossRepair::LossRepair(EventLoop& loop, FileDescriptor socket, HandshakeRepair& handshakes)
    : timer_(loop.create_timer([this] { send_probes(); })),
      handshakes_(handshakes),
      socket_(std::move(socket)),
      watch_(loop.watch_descriptor(socket_.get(), [this](bool, bool) { receive_datagrams(); })) {}

void LossRepair::add_link(const std::shared_ptr<Link>& link) {
  links_[link->get_id()] = link;
  link_ids_[link->get_endpoint_id()] = link->get_id();
  last_round_trip_time_ = link->get_round_trip_time();
  schedule_.record_connection(link->get_id(), last_round_trip_time_, Clock::now());
  update_timer();
}

void LossRepair::remove_link(const Link& link) {
  if (links_.erase(link.get_id()) != 0) link_ids_.erase(link.get_endpoint_id());
  schedule_.remove_link(link.get_id());
  update_timer();
}

void LossRepair::begin_wait(const Link& link, Duration queue_delay) {
  schedule_.begin_wait(link.get_id(), estimate_round_trip_time(link) + queue_delay, Clock::now());
  update_timer();
}

void LossRepair::end_wait(LinkId id) {
  schedule_.end_wait(id, Clock::now());
  update_timer();
}

void LossRepair::record_output(const Link& link) {
  if (!schedule_.has_waits()) return;
  schedule_.record_output(link.get_id(), Clock::now());
  update_timer();
}

void LossRepair::record_partial_message(LinkId id) {
  schedule_.record_partial_message(id, Clock::now());
  update_timer();
}

void LossRepair::set_host_silent(LinkId id, bool is_silent) {
  schedule_.set_host_silent(id, is_silent, Clock::now());
  update_timer();
}

void LossRepair::repair_link(LinkId id) { send_probe(id, Clock::now()); }

Duration LossRepair::estimate_round_trip_time(const Link& link) const {
  return link.get_descriptor() < 0 ? last_round_trip_time_ : link.get_round_trip_time();
}

void LossRepair::send_probe(LinkId id, TimePoint now) {
  if (const auto link = links_.find(id); link != links_.end()) {
    send_to_peer(*link->second, link->second->make_probe());
  } else {
    handshakes_.retry_connection(id, schedule_.is_lossy(now));
  }
}

void LossRepair::send_probes() {
  const TimePoint now = Clock::now();
  for (const LinkId id : schedule_.take_due_links(now)) send_probe(id, now);
  timer_expiry_ = kNever;
  update_timer();
}

void LossRepair::receive_datagrams() {
  DatagramBuffer buffer;
  for (int count = 0; count < kMaxDatagramsPerEvent; ++count) {
    const std::optional<Datagram> datagram = receive_datagram(socket_.get(), buffer);
    if (!datagram) break;
    handle_datagram(*datagram);
  }
  update_timer();
}

void LossRepair::handle_datagram(const Datagram& datagram) {
  if (!link_ids_.contains(datagram.receiver)) handshakes_.handle_unknown_datagram(datagram);
  const auto id = link_ids_.find(datagram.receiver);
  if (id == link_ids_.end()) return;
  const std::shared_ptr<Link> link = links_.at(id->second);  // Its messages may close it.
  if (link->lacks_data(datagram)) schedule_.record_loss(link->get_id(), Clock::now());
  for (const Datagram& response : link->handle_datagram(datagram)) send_to_peer(*link, response);
  if (link->is_synchronized(datagram)) schedule_.record_confirmation(link->get_id(), Clock::now());
}

// The destination never comes from a datagram, so nobody can direct a burst at a third host.
void LossRepair::send_to_peer(const Link& link, const Datagram& datagram) {
  if (const auto address = link.find_datagram_address()) send_datagram(socket_.get(), *address, datagram);
}

void LossRepair::update_timer() {
  if (std::exchange(timer_expiry_, schedule_.get_wakeup()) != schedule_.get_wakeup())
    timer_->set_expiry(timer_expiry_);
}

}  // namespace tgfs
