// The run-time addresses of a breakpoint's location.
#pragma once

#include "provider/process/breakpoints/breakpoint.h"
#include "provider/process/capture/address_space.h"

namespace tgfs::process {

// Searches the program, and the libraries if that lacks `location`. The result is empty if an answer is
// missing.
Result<std::vector<BreakpointSite>> find_breakpoint_sites(AddressSpace& address_space,
                                                          std::string_view location, QueryContext& queries);

}  // namespace tgfs::process
