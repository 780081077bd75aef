#include "runtime/transport/host_prober.h"

#include <algorithm>

#include "runtime/transport/tcp_socket.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinProbeInterval = 3ms;
// On a more distant link, the probes would delay the detection of a lost host too much.
constexpr Duration kMaxRoundTripTime = 10ms;
// At 5% packet loss, four probes in a row fail once in 10,000 times. The later ones correct that.
constexpr int kConfirmingFailureCount = 4;
constexpr int kMaxFailureCount = 8;

}  // namespace

HostProber::HostProber(EventLoop& loop, const SocketAddress& own_address)
    : own_address_(own_address), timer_(loop.create_timer([this] { check_probes(); })) {}

Duration HostProber::confirm_silence(const LinkSilence& link) {
  if (link.duration <= link.normal_duration || link.duration > kMaxExplainedSilence ||
      link.round_trip_time > kMaxRoundTripTime)
    return link.duration;
  SocketAddress key = link.peer;
  key.set_port(0);
  const TimePoint now = Clock::now();
  Host& host = hosts_.try_emplace(key.to_string(), Host{.probe_time = now}).first->second;
  const Duration silence = now - std::max(now - link.duration, host.response_time);
  if (silence <= link.normal_duration || host.failure_count >= kConfirmingFailureCount) return silence;
  if (!host.socket) {
    host.address = link.peer;
    host.interval = kMinProbeInterval + 2 * link.round_trip_time;
    if (count_sockets() < kMaxSocketCount) send_probe(host);
    update_timer();
  }
  return host.socket ? link.normal_duration : silence;
}

size_t HostProber::count_sockets() const {
  return std::ranges::count_if(hosts_,
                               [](const auto& entry) { return static_cast<bool>(entry.second.socket); });
}

void HostProber::send_probe(Host& host) {
  host.probe_time = Clock::now();
  if (auto socket = start_host_probe(host.address, own_address_)) host.socket = std::move(*socket);
}

void HostProber::check_probes() {
  const TimePoint now = Clock::now();
  for (auto& [key, host] : hosts_) {
    if (!host.socket || now < host.probe_time + host.interval) continue;
    const bool has_response = has_host_responded(host.socket.get());
    host.socket.reset();
    if (has_response) {
      host.response_time = host.probe_time;
      host.failure_count = 0;
    } else if (++host.failure_count < kMaxFailureCount) {
      send_probe(host);
    }
  }
  std::erase_if(hosts_, [now](const auto& entry) {
    return !entry.second.socket && now >= entry.second.probe_time + kMaxExplainedSilence;
  });
  update_timer();
}

void HostProber::update_timer() {
  TimePoint expiry = kNever;
  for (const auto& [key, host] : hosts_)
    expiry = std::min(expiry, host.probe_time + (host.socket ? host.interval : kMaxExplainedSilence));
  timer_->set_expiry(expiry);
}

}  // namespace tgfs
