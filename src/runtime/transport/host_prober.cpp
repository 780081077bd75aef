#include "runtime/transport/host_prober.h"

namespace tgfs {
namespace {

constexpr Duration kProbeInterval = std::chrono::milliseconds(100);
constexpr Duration kAnswerLifetime = std::chrono::seconds(1);
// Each takes a descriptor.
constexpr size_t kMaxProbeCount = 128;

}  // namespace

bool HostProber::has_answered(const std::string& address, const SocketAddress& own_address, TimePoint now) {
  if (probes_.size() >= kMaxProbeCount && !probes_.contains(address)) return false;
  Probe& probe = probes_[address];
  probe.use_time = now;
  if (probe.socket && get_tcp_status(probe.socket.get()).is_established) {
    probe.socket.reset();
    probe.answer_expiry = probe.next_send_time + kAnswerLifetime;
  }
  if (now >= probe.next_send_time) {
    probe.next_send_time = now + kProbeInterval;
    auto socket = SocketAddress::parse(address).and_then(
        [&](const SocketAddress& destination) { return start_connection(destination, own_address); });
    probe.socket = socket ? std::move(*socket) : FileDescriptor();
    if (probe.socket) disable_linger(probe.socket);
  }
  return now < probe.answer_expiry;
}

bool HostProber::remove_unused_probes(TimePoint now) {
  std::erase_if(probes_, [now](const auto& entry) { return now - entry.second.use_time >= kAnswerLifetime; });
  return !probes_.empty();
}

}  // namespace tgfs
