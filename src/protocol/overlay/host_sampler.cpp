#include "protocol/overlay/host_sampler.h"

#include <algorithm>

namespace tgfs {
namespace {

// The relay gets this multiple of the time that the first other daemon of its host has taken.
constexpr int kResponseTimeFactor = 3;

RoutePointer find_node(const Route& route, uint64_t id) {
  const auto child = std::ranges::find_if(
      route.children, [id](const RoutePointer& candidate) { return candidate->nodes.contains(id); });
  return (*child)->role == Role::kNode ? *child : find_node(**child, id);
}

}  // namespace

bool HostSampler::has_sample(const Peer& relay) const {
  const auto position = samples_.find(relay.daemon->incarnation);
  return position != samples_.end() && relay.monitor.get_message_time() <= position->second.start_time;
}

bool HostSampler::start_sample(const Route& route, const RangeSet& nodes) {
  Route sample;
  const uint64_t stride = nodes.size() / kSampleSize + 1;
  uint64_t index = 0;
  nodes.for_each([&](uint64_t id) {
    if (index++ % stride == stride / 2) sample.children.push_back(find_node(route, id));
  });
  if (!peers_.reserve_peers(sample, nodes, timing_.max_bypass_link_count)) return false;
  for (const RoutePointer& node : sample.children) peers_.send_heartbeat(peers_.use_peer(node));
  const Duration now = peers_.get_running_time();
  samples_[route.incarnation] = {std::move(sample.children), now, now};
  return true;
}

HostState HostSampler::check_host(const Peer& relay) {
  Sample& sample = samples_.at(relay.daemon->incarnation);
  const Duration now = sample.use_time = peers_.get_running_time();
  const auto record_response = [&](Duration time) {
    sample.response_time = std::min(time, sample.response_time.value_or(time));
  };
  bool is_silent = relay.monitor.is_silent();
  for (const RoutePointer& node : sample.nodes) {
    const LinkMonitor& monitor = peers_.use_peer(node).monitor;
    if (monitor.get_state() == LinkState::kRefused || monitor.get_state() == LinkState::kBlocked)
      return HostState::kResponsive;
    if (monitor.get_message_time() > sample.start_time) record_response(monitor.get_message_time());
    is_silent &= monitor.is_silent();
  }
  // Invariant: a host is not silent while any of its daemons responds. A firewall may drop only some ports.
  if (relay.monitor.is_silent() && !sample.response_time &&
      peers_.has_responsive_peer(get_host(relay.daemon->address), sample.start_time))
    record_response(now);
  if (!sample.response_time) return is_silent ? HostState::kSilent : HostState::kLate;
  return now - sample.start_time >= kResponseTimeFactor * (*sample.response_time - sample.start_time)
             ? HostState::kResponsive
             : HostState::kLate;
}

void HostSampler::remove_unused_samples() {
  const Duration min_time = peers_.get_running_time() - timing_.heartbeat_interval;
  std::erase_if(samples_, [min_time](const auto& entry) { return entry.second.use_time < min_time; });
}

}  // namespace tgfs
