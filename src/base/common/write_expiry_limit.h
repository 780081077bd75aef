// The bound on the expiry of a write, on which the front end and its clients rely.
#pragma once

#include "base/common/time.h"

namespace tgfs {

// No expiry is further ahead than this, which thus bounds each wait for one. The front end gives up a node
// that is late for as long.
inline constexpr Duration kMaxExpiryDistance = std::chrono::seconds(10);

}  // namespace tgfs
