#include "tgfs/launch/health.h"

#include <algorithm>
#include <thread>

#include "base/common/text.h"
#include "base/sets/name_set.h"
#include "tgfs/launch/interruption.h"

namespace tgfs {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(5);
// A front end that thousands of daemons are joining can be slow to answer.
constexpr Duration kCountersTimeout = std::chrono::seconds(30);

}  // namespace

HealthCounts get_health_counts(const Counters& counters, Role role) {
  std::map<std::string, uint64_t> values(counters.begin(), counters.end());
  const auto get_count = [&](Health health) { return values[get_health_counter_name(role, health)]; };
  return {get_count(Health::kUp), get_count(Health::kSuspect) + get_count(Health::kDown)};
}

bool has_standby(const Counters& counters) {
  return std::ranges::count(counters, Counters::value_type{"standbys", 1}) > 0;
}

bool has_lost_standby(const Counters& counters) {
  return std::ranges::count(counters, Counters::value_type{"standbys_down", 1}) > 0;
}

std::string format_messages(const MessagesByName& messages) {
  std::map<std::string, std::vector<std::string>> names_by_message;
  for (const auto& [name, message] : messages) names_by_message[message].push_back(name);
  std::string text;
  for (const auto& [message, names] : names_by_message) {
    text += fmt::format("\n  {}: {}", fold_names(names), escape_control_characters(message));
  }
  return text;
}

MessagesByName describe_unhealthy_daemons(const std::vector<DaemonStatus>& topology) {
  MessagesByName messages;
  for (const DaemonStatus& daemon : topology) {
    if (daemon.health == Health::kUp) continue;
    messages[daemon.identity.name] = fmt::format("{}: {}", get_health_name(daemon.health), daemon.reason);
  }
  return messages;
}

Result<bool> wait_until_up(AdminClient& client, std::optional<size_t> daemon_count,
                           const WaitLimits& limits) {
  uint64_t max_up_count = 0;
  TimePoint progress_time = Clock::now();
  while (true) {
    if (const Status status = check_interruption(); !status) return forward_error(status);
    const Duration timeout =
        std::clamp(limits.deadline - Clock::now(), AdminClient::kDefaultTimeout, kCountersTimeout);
    const Result<Counters> counters = client.get_counters(timeout);
    if (!counters) return forward_error(counters);
    const HealthCounts nodes = get_health_counts(*counters, Role::kNode);
    const HealthCounts relays = get_health_counts(*counters, Role::kRelay);
    const uint64_t up_count = nodes.up_count + relays.up_count;
    if (up_count >= daemon_count.value_or(nodes.get_total() + relays.get_total())) return true;
    const TimePoint now = Clock::now();
    if (up_count > max_up_count) {
      max_up_count = up_count;
      progress_time = now;
    }
    if (now > limits.deadline || now - progress_time > limits.stall_timeout) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace tgfs
