// The leases that `stop_for` has given on one process.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/common/time.h"

namespace tgfs {

// The front end gives one to each descriptor or named group at its first `stop_for`, and sends it with
// each later command.
using LeaseOwner = uint64_t;
inline constexpr LeaseOwner kNoLeaseOwner = 0;

// An owner changes only its own unexpired leases. kNoLeaseOwner changes those of owners that are not in
// `open_owners`, or anyone's if there are none. Of several, that is the one which expires first, so that no
// other client's stop gets shorter. kNoLeaseOwner renews the last one.
class LeaseSet {
 public:
  void add_lease(LeaseOwner owner, TimePoint expiry);
  // Returns false if `owner` has no lease.
  bool renew_lease(LeaseOwner owner, std::span<const LeaseOwner> open_owners, TimePoint expiry);
  void release_lease(LeaseOwner owner, std::span<const LeaseOwner> open_owners);
  // Of the last lease. In the past if there is none.
  TimePoint get_expiry() const;

 private:
  struct Lease {
    // A command without an owner may have been meant for another lease than it changed. So the owner of that
    // lease shares the others.
    std::vector<LeaseOwner> owners;
    TimePoint expiry;
  };

  void remove_expired_leases();
  // Moves the leases that `owner` may change to the front, in the order of their expiry, and returns them.
  std::span<Lease> select_leases(LeaseOwner owner, std::span<const LeaseOwner> open_owners);

  std::vector<Lease> leases_;
};

// The error of `renew` if only other owners have leases.
tl::unexpected<Error> make_expired_lease_error();

}  // namespace tgfs
