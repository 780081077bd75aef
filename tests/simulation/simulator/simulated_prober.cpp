#include "simulator/simulated_prober.h"

#include "simulator/daemon_process.h"

namespace tgfs::simulation {
namespace {

class SimulatedTimer final : public Timer {
 public:
  SimulatedTimer(Scheduler& scheduler, DaemonProcess& process, std::function<void()> on_expiry)
      : scheduler_(scheduler), process_(process), on_expiry_(std::move(on_expiry)) {}

  void set_expiry(TimePoint time) override {
    if (std::exchange(expiry_, time) == time || time == kNever) return;
    scheduler_.schedule_at(std::max(time, scheduler_.get_time()), [this, time] {
      process_.run_task([this, time] {
        if (expiry_ != time) return;
        expiry_ = kNever;
        on_expiry_();
      });
    });
  }

 private:
  Scheduler& scheduler_;
  DaemonProcess& process_;
  std::function<void()> on_expiry_;
  TimePoint expiry_ = kNever;
};

}  // namespace

SimulatedProber::SimulatedProber(Scheduler& scheduler, Network& network, DaemonProcess& process)
    : scheduler_(scheduler),
      network_(network),
      process_(process),
      prober_({.get_time = std::bind_front(&Scheduler::get_time, &scheduler),
               .create_timer =
                   [&](std::function<void()> on_expiry) {
                     return std::make_unique<SimulatedTimer>(scheduler, process, std::move(on_expiry));
                   },
               .start_probe = std::bind_front(&SimulatedProber::start_probe, this),
               .list_references = std::bind_front(&SimulatedProber::list_references, this)}) {}

Duration SimulatedProber::confirm_silence(const Socket& socket, Duration link_silence, bool is_connecting) {
  const Duration round_trip_time = process_.get_round_trip_time(socket->link);
  return prober_.confirm_silence({get_address(socket.get_peer()->host), link_silence,
                                  HostProber::get_normal_silence(is_connecting, round_trip_time),
                                  round_trip_time});
}

void SimulatedProber::record_message(const Socket& socket) {
  if (!prober_.has_silent_hosts()) return;
  if (const SocketAddress peer = get_address(socket.get_peer()->host); prober_.is_silent(peer))
    prober_.record_response(peer);
}

SocketAddress SimulatedProber::get_address(HostIndex host) {
  const uint32_t ip = network_.get_ip_address(host);
  const std::string address =
      fmt::format("10.{}.{}.{}:{}", ip >> 16, ip >> 8 & 255, ip & 255, 1 + host % UINT16_MAX);
  hosts_by_address_[address] = host;
  return SocketAddress::parse(address).value();
}

HostProber::ProbeSocket SimulatedProber::start_probe(const SocketAddress& peer) {
  const std::optional<Duration> delay =
      network_.find_probe_delay(process_.get_host(), hosts_by_address_.at(peer.to_string()));
  return [this, delay, send_time = scheduler_.get_time()] {
    return delay && scheduler_.get_time() >= send_time + *delay ? delay : std::nullopt;
  };
}

std::vector<HostProber::Reference> SimulatedProber::list_references() {
  std::vector<HostProber::Reference> references;
  for (const HostIndex host : process_.list_senders()) {
    if (network_.get_ip_address(host) != network_.get_ip_address(process_.get_host()))
      references.push_back({get_address(host)});
  }
  return references;
}

}  // namespace tgfs::simulation
