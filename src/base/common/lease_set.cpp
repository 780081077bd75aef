#include "base/common/lease_set.h"

#include <algorithm>

namespace tgfs {

void LeaseSet::add_lease(LeaseOwner owner, TimePoint expiry) {
  remove_expired_leases();
  leases_.push_back({{owner}, expiry});
}

bool LeaseSet::renew_lease(LeaseOwner owner, std::span<const LeaseOwner> open_owners, TimePoint expiry) {
  const std::span<Lease> leases = select_leases(owner, open_owners);
  if (leases.empty()) return false;
  Lease& renewed = owner == kNoLeaseOwner ? leases.back() : leases.front();
  if (owner == kNoLeaseOwner && expiry > renewed.expiry) {
    for (Lease& other : leases) {
      if (std::ranges::count(other.owners, renewed.owners.front()) == 0)
        other.owners.push_back(renewed.owners.front());
    }
  }
  renewed.expiry = std::max(renewed.expiry, expiry);
  return true;
}

void LeaseSet::release_lease(LeaseOwner owner, std::span<const LeaseOwner> open_owners) {
  const std::span<Lease> leases = select_leases(owner, open_owners);
  if (leases.empty()) return;
  if (const LeaseOwner first_owner = leases.front().owners.front(); first_owner != owner) {
    for (auto& [owners, expiry] : std::span(leases_).subspan(1)) {
      owners.erase(std::remove(owners.begin() + 1, owners.end(), owner), owners.end());
      owners.push_back(first_owner);
    }
  }
  leases_.erase(leases_.begin());
}

TimePoint LeaseSet::get_expiry() const {
  return leases_.empty() ? TimePoint() : std::ranges::max_element(leases_, {}, &Lease::expiry)->expiry;
}

void LeaseSet::remove_expired_leases() {
  std::erase_if(leases_, [now = Clock::now()](const Lease& lease) { return lease.expiry <= now; });
}

std::span<LeaseSet::Lease> LeaseSet::select_leases(LeaseOwner owner,
                                                   std::span<const LeaseOwner> open_owners) {
  remove_expired_leases();
  std::ranges::sort(leases_, {}, &Lease::expiry);
  const auto end = std::stable_partition(leases_.begin(), leases_.end(), [&](const Lease& lease) {
    return owner == kNoLeaseOwner ? std::ranges::count(open_owners, lease.owners.front()) == 0
                                  : std::ranges::count(lease.owners, owner) > 0;
  });
  if (owner == kNoLeaseOwner && end == leases_.begin()) return leases_;
  return {leases_.begin(), end};
}

tl::unexpected<Error> make_expired_lease_error() {
  return make_error(
      ENOLCK, "the stop lease of this descriptor or group has ended, and another one holds the process");
}

}  // namespace tgfs
