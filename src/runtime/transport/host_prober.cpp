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
constexpr int kMaxRapidProbeCount = 8;
constexpr Duration kSilentHostProbeInterval = 100ms;
// Longer than a parent waits before it replaces a silent connection.
constexpr Duration kHostLifetime = 5s;
static_assert(kConfirmingFailureCount * kMinProbeInterval == HostProber::kConfirmationTime);

}  // namespace

HostProber::HostProber(EventLoop& loop, const SocketAddress& own_address)
    : own_address_(own_address), timer_(loop.create_timer([this] { check_probes(); })) {}

// Invariant: only a response ends a host's silence. A pending probe does not, nor does a new connection.
Duration HostProber::confirm_silence(const LinkSilence& link) {
  if (link.duration <= link.normal_duration || link.round_trip_time > kMaxRoundTripTime) return link.duration;
  SocketAddress key = link.peer;
  key.set_port(0);
  const TimePoint now = Clock::now();
  const auto [position, is_new] = hosts_.try_emplace(key.to_string());
  Host& host = position->second;
  host.use_time = now;
  if (is_new) update_timer();
  if (link.duration > kMaxExplainedSilence) return link.duration;
  const Duration silence = now - std::max(now - link.duration, host.response_time);
  if (silence <= link.normal_duration) return silence;
  const auto is_confirmed = [&host] { return host.failure_count >= kConfirmingFailureCount; };
  if (!host.socket && (!is_confirmed() || now >= host.probe_time + kSilentHostProbeInterval)) {
    host.address = link.peer;
    host.interval = kMinProbeInterval + 2 * link.round_trip_time;
    send_probe(host);
    update_timer();
  }
  return is_confirmed() ? silence : std::min(silence, link.normal_duration + kConfirmationTime);
}

size_t HostProber::count_sockets() const {
  return std::ranges::count_if(hosts_,
                               [](const auto& entry) { return static_cast<bool>(entry.second.socket); });
}

void HostProber::send_probe(Host& host) {
  host.probe_time = Clock::now();
  if (count_sockets() < kMaxSocketCount)
    host.socket = start_host_probe(host.address, own_address_).value_or(FileDescriptor());
  if (!host.socket) host.failure_count = kMaxRapidProbeCount;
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
    } else if (host.failure_count < kMaxRapidProbeCount && ++host.failure_count < kMaxRapidProbeCount) {
      send_probe(host);
    }
  }
  std::erase_if(hosts_, [now](const auto& entry) { return now >= entry.second.use_time + kHostLifetime; });
  update_timer();
}

void HostProber::update_timer() {
  TimePoint expiry = kNever;
  for (const auto& [key, host] : hosts_)
    expiry = std::min(expiry, host.socket ? host.probe_time + host.interval : host.use_time + kHostLifetime);
  timer_->set_expiry(expiry);
}

}  // namespace tgfs
