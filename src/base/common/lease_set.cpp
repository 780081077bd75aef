#include "base/common/lease_set.h"

#include <algorithm>

#include "base/common/digest.h"

namespace tgfs {
namespace {

// The front end's owners are times in nanoseconds, which lack this bit.
constexpr LeaseOwner kNamedLeaseFlag = uint64_t{1} << 63U;

}  // namespace

LeaseOwner get_lease_owner(std::string_view name, LeaseOwner descriptor_owner) {
  return name.empty() ? descriptor_owner : compute_digest(name).low | kNamedLeaseFlag;
}

Result<std::vector<StopHolder>::iterator> find_lease(std::vector<StopHolder>& holders,
                                                     const StopHolder& caller,
                                                     std::span<const LeaseOwner> open_owners) {
  const auto is_candidate = [&](const StopHolder& holder) {
    if (!holder.is_lease() || holder.session != caller.session) return false;
    if (caller.owner != kNoLeaseOwner) return holder.owner == caller.owner;
    return (holder.owner & kNamedLeaseFlag) == 0 && std::ranges::count(open_owners, holder.owner) == 0;
  };
  const auto candidate_count = std::ranges::count_if(holders, is_candidate);
  if (candidate_count == 0) {
    return make_error(
        ENOLCK, "the caller has no lease: it has expired, or the process was resumed or run by a debugger");
  }
  if (candidate_count > 1 && caller.owner == kNoLeaseOwner) {
    return make_error(
        ENOTUNIQ,
        "the process has {} leases without a name; use `stop_for TIME NAME` and `release NAME`, "
        "or end all of them with `resume`",
        candidate_count);
  }
  return std::ranges::min_element(
      holders, {}, [&](const StopHolder& holder) { return is_candidate(holder) ? holder.expiry : kNever; });
}

}  // namespace tgfs
