// What a `break` command has set in one process.
#pragma once

#include "base/common/codec.h"
#include "base/common/lease_set.h"

namespace tgfs::process {

struct BreakpointSite {
  // All but the first belong to kCrashLocation.
  enum class Kind : uint8_t {
    kLocation,
    kAbort,
    kMpiAbort,
    kFatalSignal,  // Of libtgfs-crash.so. The first argument is the signal, as for kRaise.
    // Healthy programs call it too, so it is set only once the process has had a handler of SIGSEGV. It then
    // replaces kAbort, which calls it.
    kRaise,
  };

  uint64_t address = 0;  // Run-time.
  Kind kind = Kind::kLocation;

  TGFS_FIELDS(address, kind)
};

struct Breakpoint {
  // These two identify it in its process.
  std::string location;
  std::string lease_name;
  LeaseOwner owner = kNoLeaseOwner;
  Duration hold_duration{};
  Duration lifetime{};  // Unlimited if 0.
  std::vector<BreakpointSite> sites;

  TGFS_FIELDS(location, lease_name, owner, hold_duration, lifetime, sites)
};

}  // namespace tgfs::process
