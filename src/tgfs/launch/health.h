// Waits for daemons to come up, and describes those that are not.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/admin_client.h"

namespace tgfs {

// A message for each of several daemons or hosts, by name.
using MessagesByName = std::map<std::string, std::string>;

// Returns the line "  NAMES: MESSAGE" for each distinct message, each after a newline.
std::string format_messages(const MessagesByName& messages);

// Returns the state and its reason for each daemon that is not up.
MessagesByName describe_unhealthy_daemons(const std::vector<DaemonStatus>& topology);

struct HealthCounts {
  uint64_t up_count = 0;
  uint64_t unhealthy_count = 0;

  uint64_t get_total() const { return up_count + unhealthy_count; }
};

HealthCounts get_health_counts(const Counters& counters, Role role);
bool has_standby(const Counters& counters);
// Whether the front end has had a standby that nobody has removed, and that cannot take over.
bool has_lost_standby(const Counters& counters);

// The `stall_timeout` for daemons on the front end's host.
inline constexpr Duration kLocalStallTimeout = std::chrono::seconds(30);

struct WaitLimits {
  TimePoint deadline = kNever;
  Duration stall_timeout = Duration::max();  // The longest time in which no further daemon comes up.
};

// Waits until `daemon_count` relays and node servers are up or, without a count, all in the roster. Returns
// false if a limit ends the wait.
Result<bool> wait_until_up(AdminClient& client, std::optional<size_t> daemon_count, const WaitLimits& limits);

}  // namespace tgfs
