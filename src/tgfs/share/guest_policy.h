// The one place where a guest's requests are admitted. A request without a rule in guest_policy.cpp is
// refused.
#pragma once

#include "tgfs/remote/request_policy.h"
#include "tgfs/share/grant.h"

namespace tgfs::share {

// The limits of one credential, for all its connections together.
inline constexpr size_t kMaxGuestConnectionCount = 16;
inline constexpr size_t kMaxGuestFileCount = 16;
inline constexpr size_t kMaxGuestCallCount = 32;

// Each call of the result returns the policy of a new stream. They share the limits.
remote::PolicyFactory create_guest_policy_factory(uint64_t credential_id, Grant grant);

}  // namespace tgfs::share
