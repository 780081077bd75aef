// The hosts of `--hosts` and `--hostfile`.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/common/error.h"

namespace tgfs {

using HostList = std::vector<std::string>;

inline constexpr size_t kMaxHostCount = size_t{1} << 20;

// Returns each host once, whatever its case, in the order written. Takes sets in Slurm syntax that whitespace
// or commas separate, `#` comments, and the host files of Open MPI (`cn1 slots=4`), MPICH (`cn1:4`), LSF and
// Grid Engine
// (`cn1 4`) and PBS (a line for each slot). Returns EINVAL with the line and the cause.
Result<HostList> parse_host_list(std::string_view text);

// Splits `hosts` into at most `fan_out` subtrees of nearly equal size, as few as a tree of minimal depth
// allows. The first host of a subtree launches the others and runs their relay.
std::vector<HostList> split_into_subtrees(const HostList& hosts, uint32_t fan_out);

// Returns `relay_count` evenly spaced hosts, or all if there are fewer.
HostList choose_relay_hosts(const HostList& hosts, size_t relay_count);

}  // namespace tgfs
