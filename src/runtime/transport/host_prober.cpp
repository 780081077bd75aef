#include "runtime/transport/host_prober.h"

#include <algorithm>
#include <utility>

#include "runtime/transport/tcp_socket.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;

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

HostProber::HostProber(EventLoop& loop, const SocketAddress& own_address, ReferenceSource list_references)
    : own_address_(own_address),
      list_references_(std::move(list_references)),
      timer_(loop.create_timer([this] { check_probes(); })) {}

// Invariant: only a response ends a host's silence. A pending probe does not, nor does a new connection.
Duration HostProber::confirm_silence(const LinkSilence& link) {
  if (link.duration <= link.normal_duration || link.round_trip_time > kMaxRoundTripTime) return link.duration;
  const TimePoint now = Clock::now();
  const auto [position, is_new] = hosts_.try_emplace(get_host_key(link.peer));
  Host& host = position->second;
  host.use_time = now;
  if (is_new) update_timer();
  if (link.duration > kMaxExplainedSilence) return link.duration;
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

bool HostProber::is_silent(const SocketAddress& peer) const {
  const Host* host = find_host(peer);
  return host != nullptr && host->is_silent;
}

bool HostProber::has_responded_since(const SocketAddress& peer, TimePoint time) const {
  const Host* host = find_host(peer);
  return host != nullptr && host->response_time > time;
}

void HostProber::record_response(const SocketAddress& peer) { hosts_.erase(get_host_key(peer)); }

const HostProber::Host* HostProber::find_host(const SocketAddress& peer) const {
  const auto position = hosts_.find(get_host_key(peer));
  return position == hosts_.end() ? nullptr : &position->second;
}

bool HostProber::send_probe(Probe& probe, TimePoint now) {
  probe.send_time = now;
  probe.socket = start_host_probe(probe.address, own_address_).value_or(FileDescriptor());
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
  const TcpStatus status = get_tcp_status(queue_probe_.socket.get());
  if (status.is_established || now >= queue_probe_.send_time + queue_probe_.timeout)
    queue_probe_.socket.reset();
  const Duration delay = status.round_trip_time - queue_probe_round_trip_time_;
  if (!status.is_established || delay < std::max(kMinProbeTimeout, queue_delay_ / 2)) return;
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
  const std::vector<Reference> references = list_references_();
  const auto reference = std::ranges::find_if(references, [&](const Reference& candidate) {
    return candidate.round_trip_time <= kMaxRoundTripTime && !is_suspected(find_host(candidate.peer));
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
    if (host->is_probe_due || !send_probe(host->probe, now)) host->is_silent = true;
  }
  has_silent_hosts_ = std::ranges::any_of(hosts_, [](const auto& entry) { return entry.second.is_silent; });
  update_timer();
}

void HostProber::check_probes() {
  const TimePoint now = Clock::now();
  const auto take_outcome = [now](Probe& probe) -> std::optional<bool> {
    if (!probe.socket || now < probe.send_time + probe.timeout) return std::nullopt;
    return has_host_responded(std::exchange(probe.socket, {}).get());
  };
  if (now >= queue_delay_expiry_) queue_delay_ = {};
  check_queue_probe(now);
  if (take_outcome(reference_probe_) == true) reference_expiry_ = now + kReferenceInterval;
  for (auto& [key, host] : hosts_) {
    const std::optional<bool> has_response = take_outcome(host.probe);
    if (has_response == true) {
      host = {.response_time = host.probe.send_time, .use_time = host.use_time};
    } else if (has_response == false) {
      host.failure_count = std::min(host.failure_count + 1, kMaxRapidProbeCount);
      host.is_silent |= host.failure_count >= kConfirmingFailureCount;
      host.is_probe_due = host.failure_count < kMaxRapidProbeCount;
    }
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
    expiry = std::min({expiry, get_expiry(host.probe), host.use_time + kHostLifetime});
  timer_->set_expiry(expiry);
}

}  // namespace tgfs
