#include "base/common/lease_set.h"

#include <algorithm>

namespace tgfs {

void LeaseSet::add_lease(LeaseOwner owner, TimePoint expiry) {
  remove_expired_leases();
  leases_.push_back({{owner}, expiry});
}

bool LeaseSet::renew_lease(LeaseOwner owner, TimePoint expiry) {
  const auto lease = find_lease(owner);
  if (lease == leases_.end()) return false;
  Lease& renewed = owner == kNoLeaseOwner ? leases_.back() : *lease;
  if (owner == kNoLeaseOwner && expiry > renewed.expiry) {
    for (Lease& other : leases_) {
      if (std::ranges::count(other.owners, renewed.owners.front()) == 0)
        other.owners.push_back(renewed.owners.front());
    }
  }
  renewed.expiry = std::max(renewed.expiry, expiry);
  return true;
}

void LeaseSet::release_lease(LeaseOwner owner) {
  const auto lease = find_lease(owner);
  if (lease == leases_.end()) return;
  const LeaseOwner first_owner = lease->owners.front();
  leases_.erase(lease);
  if (first_owner == owner) return;
  for (auto& [owners, expiry] : leases_) {
    owners.erase(std::remove(owners.begin() + 1, owners.end(), owner), owners.end());
    owners.push_back(first_owner);
  }
}

TimePoint LeaseSet::get_expiry() const {
  return leases_.empty() ? TimePoint() : std::ranges::max_element(leases_, {}, &Lease::expiry)->expiry;
}

void LeaseSet::remove_expired_leases() {
  std::erase_if(leases_, [now = Clock::now()](const Lease& lease) { return lease.expiry <= now; });
}

std::vector<LeaseSet::Lease>::iterator LeaseSet::find_lease(LeaseOwner owner) {
  remove_expired_leases();
  std::ranges::sort(leases_, {}, &Lease::expiry);
  return std::ranges::find_if(leases_, [owner](const Lease& lease) {
    return owner == kNoLeaseOwner || std::ranges::count(lease.owners, owner) > 0;
  });
}

tl::unexpected<Error> make_expired_lease_error() {
  return make_error(
      ENOLCK, "the stop lease of this descriptor or group has ended, and another one holds the process");
}

}  // namespace tgfs
