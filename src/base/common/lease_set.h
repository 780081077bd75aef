// Who keeps one process stopped, and which lease a `renew` or `release` means.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/common/error.h"
#include "base/common/time.h"

namespace tgfs {

// Identifies a lease within its session. The front end gives one to each descriptor or named group at its
// first `stop_for`, and sends it with each later command. The NAME of a command replaces it.
using LeaseOwner = uint64_t;
inline constexpr LeaseOwner kNoLeaseOwner = 0;

// Returns the owner of the lease `name`, or `descriptor_owner` if `name` is empty.
LeaseOwner get_lease_owner(std::string_view name, LeaseOwner descriptor_owner);

struct StopHolder {
  uint64_t session = 0;
  uint64_t server = 0;  // The incarnation of the node server that has recorded it.
  LeaseOwner owner = kNoLeaseOwner;
  TimePoint expiry = kNever;  // kNever for a `stop`.

  bool is_lease() const { return expiry != kNever; }
  auto operator<=>(const StopHolder&) const = default;
};

// Returns the lease of `caller.session` and `caller.owner` that expires first, or ENOLCK. A caller without an
// owner gets the only unnamed lease whose owner is not in `open_owners`, and ENOTUNIQ if there are several.
// `holders` has no expired lease.
Result<std::vector<StopHolder>::iterator> find_lease(std::vector<StopHolder>& holders,
                                                     const StopHolder& caller,
                                                     std::span<const LeaseOwner> open_owners);

}  // namespace tgfs
