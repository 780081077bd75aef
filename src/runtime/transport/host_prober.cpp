#include "runtime/transport/host_prober.h"

#include <algorithm>
#include <array>
#include <utility>

namespace tgfs {
namespace {

using namespace std::chrono_literals;

// Linux delays an acknowledgment by up to 40 ms, but never that of a SYN.
constexpr Duration kMaxAcknowledgmentDelay = 45ms;
constexpr Duration kMaxAcceptDelay = 2ms;
constexpr Duration kMinProbeTimeout = 3ms;
// On a more distant link, the probes would delay the detection of a lost host too much.
constexpr Duration kMaxRoundTripTime = 10ms;
// At 5% packet loss, four probes in a row fail once in 10,000 times. The later ones correct that.
constexpr int kConfirmingFailureCount = 4;
constexpr int kMaxRapidProbeCount = 8;
constexpr Duration kSilentHostProbeInterval = 100ms;
constexpr Duration kReferenceInterval = 20ms;
constexpr Duration kQueueProbeInterval = 500ms;
constexpr Duration kQueueDelayLifetime = 10s;
// A probe rarely meets the peak of a queue.
constexpr int kQueueDelayFactor = 4;
// Longer than a parent's tick during an operation.
constexpr Duration kSuspicionLifetime = 50ms;
// Longer than a parent waits before it replaces a silent connection.
constexpr Duration kHostLifetime = 5s;
static_assert(kConfirmingFailureCount * kMinProbeTimeout == HostProber::kConfirmationTime);

std::string get_host_key(SocketAddress address) {
  address.set_port(0);
  return address.to_string();
}

Duration get_probe_timeout(Duration round_trip_time) { return kMinProbeTimeout + 2 * round_trip_time; }

}  // namespace

HostProber::HostProber(System system)
    : system_(std::move(system)), timer_(system_.create_timer([this] { check_probes(); })) {}

Duration HostProber::get_normal_silence(bool is_connecting, Duration round_trip_time) {
  return (is_connecting ? kMaxAcceptDelay : kMaxAcknowledgmentDelay) + round_trip_time;
}

// Invariant: only a response ends a host's silence. A pending probe does not, nor does a new connection.
Duration HostProber::confirm_silence(const LinkSilence& link) {
  if (link.duration <= link.normal_duration || link.round_trip_time > kMaxRoundTripTime) return link.duration;
  const TimePoint now = system_.get_time();
  const auto [position, is_new] = hosts_.try_emplace(choose_key(link, now));
  Host& host = position->second;
  host.use_time = now;
  if (is_new) update_timer();
  if (link.duration > kMaxExplainedSilence) return link.duration;
  check_expired_probe(host, now);
  const Duration silence = now - std::max(now - link.duration, host.response_time);
  if (silence <= link.normal_duration) return silence;
  if (!host.is_silent) measure_queue_delay(link, now);
  const bool is_due =
      host.is_silent
          ? now >= host.probe.send_time + kSilentHostProbeInterval
          : silence > std::min(link.normal_duration + kQueueDelayFactor * queue_delay_, kMaxQueueDelay);
  if (is_due && !host.probe.socket) {
    host.probe.address = link.peer;
    host.probe.timeout = get_probe_timeout(link.round_trip_time);
    host.is_probe_due = true;
    host.needs_reference = !host.is_silent && host.failure_count == 0 && silence < kMaxQueueDelay;
    if (host.needs_reference) send_reference_probe(now);
    send_due_probes(now);
  }
  return host.is_silent ? silence : std::min(silence, link.normal_duration + kConfirmationTime);
}

// A firewall can drop the packets of one daemon. The responses of its host's other daemons must not end that
// silence.
std::string HostProber::choose_key(const LinkSilence& link, TimePoint now) const {
  std::string address = link.peer.to_string();
  const Host* daemon = find_entry(address);
  const bool is_overtaken =
      link.duration > 2 * link.normal_duration && has_responded_since(link.peer, now - link.duration);
  return is_overtaken || (daemon != nullptr && daemon->is_silent) ? address : get_host_key(link.peer);
}

bool HostProber::is_silent(const SocketAddress& peer) const {
  return std::ranges::any_of(std::array{find_host(peer), find_entry(peer.to_string())},
                             [](const Host* host) { return host != nullptr && host->is_silent; });
}

bool HostProber::has_responded_since(const SocketAddress& peer, TimePoint time) const {
  const Host* host = find_host(peer);
  return host != nullptr && host->response_time > time;
}

void HostProber::record_response(const SocketAddress& peer) {
  hosts_.erase(peer.to_string());
  if (const auto position = hosts_.find(get_host_key(peer)); position != hosts_.end())
    position->second = {.response_time = system_.get_time(), .use_time = position->second.use_time};
}

const HostProber::Host* HostProber::find_host(const SocketAddress& peer) const {
  return find_entry(get_host_key(peer));
}

const HostProber::Host* HostProber::find_entry(const std::string& key) const {
  const auto position = hosts_.find(key);
  return position == hosts_.end() ? nullptr : &position->second;
}

// The kernel of a host that is short of CPU time responds late, and so would time out each further probe.
void HostProber::check_expired_probe(Host& host, TimePoint now) {
  const Probe& probe = host.expired_probe;
  if (!probe.socket) return;
  if (const std::optional<Duration> round_trip_time = probe.socket()) {
    host = {.response_time = std::min(now, probe.send_time + *round_trip_time), .use_time = host.use_time};
  } else if (now >= probe.send_time + probe.timeout) {
    host.expired_probe = {};
  }
}

bool HostProber::send_probe(Probe& probe, TimePoint now) {
  probe.send_time = now;
  probe.socket = system_.start_probe(probe.address);
  return static_cast<bool>(probe.socket);
}

// The kernel repeats a SYN only after 1 s, so an earlier response has been delayed and not lost.
void HostProber::measure_queue_delay(const LinkSilence& link, TimePoint now) {
  check_queue_probe(now);
  if (now < queue_probe_.send_time + kQueueProbeInterval) return;
  queue_probe_ = {.address = link.peer, .timeout = kMaxQueueDelay};
  queue_probe_round_trip_time_ = link.round_trip_time;
  send_probe(queue_probe_, now);
  update_timer();
}

void HostProber::check_queue_probe(TimePoint now) {
  if (!queue_probe_.socket) return;
  const std::optional<Duration> round_trip_time = queue_probe_.socket();
  if (round_trip_time || now >= queue_probe_.send_time + queue_probe_.timeout) queue_probe_.socket = nullptr;
  const Duration delay = round_trip_time.value_or(Duration{}) - queue_probe_round_trip_time_;
  if (delay < std::max(kMinProbeTimeout, queue_delay_ / 2)) return;
  queue_delay_ = std::min(std::max(delay, queue_delay_), kMaxQueueDelay);
  queue_delay_expiry_ = now + kQueueDelayLifetime;
}

void HostProber::send_reference_probe(TimePoint now) {
  if (reference_probe_.socket ||
      now < std::max(reference_expiry_, reference_probe_.send_time + kReferenceInterval))
    return;
  const auto is_suspected = [now](const Host* host) {
    return host != nullptr &&
           (host->is_silent || (now < host->use_time + kSuspicionLifetime && host->is_probe_due));
  };
  const std::vector<Reference> references = system_.list_references();
  const auto reference = std::ranges::find_if(references, [&](const Reference& candidate) {
    return candidate.round_trip_time <= kMaxRoundTripTime && !is_suspected(find_host(candidate.peer)) &&
           !is_suspected(find_entry(candidate.peer.to_string()));
  });
  if (reference != references.end()) {
    reference_probe_ = {.address = reference->peer, .timeout = get_probe_timeout(reference->round_trip_time)};
    if (send_probe(reference_probe_, now)) return;
  } else if (std::ranges::count_if(hosts_, [&](const auto& entry) {
               return !entry.second.is_silent && is_suspected(&entry.second);
             }) > 1) {
    reference_probe_.send_time = now;  // All hosts have fallen silent together, as behind a queue.
    return;
  }
  reference_expiry_ = now + kReferenceInterval;
}

// The hosts with the fewest failures go first, so a lost rack does not delay the probe of a healthy host.
void HostProber::send_due_probes(TimePoint now) {
  std::vector<Host*> due_hosts;
  size_t socket_count = 0;
  for (auto& [key, host] : hosts_) {
    if (host.probe.socket) ++socket_count;
    if (host.is_probe_due && (!host.needs_reference || now < reference_expiry_)) due_hosts.push_back(&host);
  }
  std::ranges::sort(due_hosts, {}, &Host::failure_count);
  for (Host* host : due_hosts) {
    host->needs_reference = false;
    host->is_probe_due = socket_count++ >= kMaxSocketCount;
    // Invariant: a lack of sockets alone is no evidence about a host.
    if (host->is_probe_due || !send_probe(host->probe, now)) host->is_silent |= host->failure_count > 0;
  }
  has_silent_hosts_ = std::ranges::any_of(hosts_, [](const auto& entry) { return entry.second.is_silent; });
  update_timer();
}

void HostProber::check_probes() {
  const TimePoint now = system_.get_time();
  const auto has_expired = [now](const Probe& probe) {
    return probe.socket && now >= probe.send_time + probe.timeout;
  };
  if (now >= queue_delay_expiry_) queue_delay_ = {};
  check_queue_probe(now);
  if (has_expired(reference_probe_) && std::exchange(reference_probe_.socket, nullptr)())
    reference_expiry_ = now + kReferenceInterval;
  size_t expired_count = std::ranges::count_if(
      hosts_, [](const auto& entry) { return static_cast<bool>(entry.second.expired_probe.socket); });
  for (auto& [key, host] : hosts_) {
    check_expired_probe(host, now);
    if (!has_expired(host.probe)) continue;
    ProbeSocket socket = std::exchange(host.probe.socket, nullptr);
    if (socket()) {
      host = {.response_time = host.probe.send_time, .use_time = host.use_time};
      continue;
    }
    if (!host.expired_probe.socket && expired_count++ < kMaxExpiredSocketCount)
      host.expired_probe = {host.probe.address, kMaxQueueDelay, host.probe.send_time, std::move(socket)};
    host.failure_count = std::min(host.failure_count + 1, kMaxRapidProbeCount);
    host.is_silent |= host.failure_count >= kConfirmingFailureCount;
    host.is_probe_due = host.failure_count < kMaxRapidProbeCount;
  }
  std::erase_if(hosts_, [now](const auto& entry) { return now >= entry.second.use_time + kHostLifetime; });
  send_due_probes(now);
}

void HostProber::update_timer() {
  const auto get_expiry = [](const Probe& probe) {
    return probe.socket ? probe.send_time + probe.timeout : kNever;
  };
  TimePoint expiry = std::min(get_expiry(reference_probe_), get_expiry(queue_probe_));
  if (queue_delay_ != Duration{}) expiry = std::min(expiry, queue_delay_expiry_);
  for (const auto& [key, host] : hosts_)
    expiry = std::min(
        {expiry, get_expiry(host.probe), get_expiry(host.expired_probe), host.use_time + kHostLifetime});
  timer_->set_expiry(expiry);
}

}  // namespace tgfs
