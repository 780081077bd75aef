// Apart from time_shares.cpp, which the protocol links: the patterns of calls.cpp need pthread_once.
#include <algorithm>

#include "base/evidence/calls.h"
#include "base/evidence/time_shares.h"

namespace tgfs::evidence {

TimeUse classify_time_use(std::span<const std::string> frames, TimeUse default_use) {
  if (const std::optional<Call> call = find_waiting_call(frames))
    return call->awaits_device ? TimeUse::kWork : TimeUse::kCommunication;
  const bool is_sleep = std::ranges::any_of(frames, [](const std::string& frame) {
    return frame.find("nanosleep") != std::string::npos || frame.find("sched_yield") != std::string::npos;
  });
  return is_sleep ? TimeUse::kSleep : default_use;
}

}  // namespace tgfs::evidence
