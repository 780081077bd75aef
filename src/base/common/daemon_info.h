// Descriptions of a session's daemons.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/common/codec.h"

namespace tgfs {

enum class Role : uint8_t { kFrontEnd, kRelay, kNode };
enum class Health : uint8_t { kUp, kSuspect, kDown };

constexpr std::string_view get_role_name(Role role) {
  if (role == Role::kFrontEnd) return "front_end";
  return role == Role::kRelay ? "relay" : "node";
}

constexpr std::string_view get_health_name(Health health) {
  if (health == Health::kUp) return "up";
  return health == Health::kSuspect ? "suspect" : "down";
}

// What a daemon tells the front end when it joins.
struct DaemonIdentity {
  std::string name;  // Unique in the session. A later incarnation replaces an earlier one.
  Role role = Role::kNode;
  std::string host;
  uint32_t pid = 0;
  std::string address;           // The numeric HOST:PORT on which the daemon accepts links.
  uint64_t incarnation = 0;      // Random and nonzero; new at each start. 0: the daemon has never joined.
  std::string preferred_parent;  // A relay's name, or empty to let the front end choose.

  TGFS_FIELDS(name, role, host, pid, address, incarnation, preferred_parent)
};

struct DaemonStatus {
  DaemonIdentity identity;
  std::string parent;             // Empty for the front end.
  Health health = Health::kDown;  // kUp once this incarnation has answered its parent.
  std::string reason;             // Why `health` is not kUp.

  TGFS_FIELDS(identity, parent, health, reason)
};

using Counters = std::vector<std::pair<std::string, uint64_t>>;

inline std::string get_health_counter_name(Role role, Health health) {
  return fmt::format("{}s_{}", get_role_name(role), get_health_name(health));
}

}  // namespace tgfs
