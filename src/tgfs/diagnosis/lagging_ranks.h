// The ranks that the collectives on GPUs wait for. The stacks do not show them, because a host thread only
// enqueues a collective, and later waits for its device.
#pragma once

#include "tgfs/diagnosis/mismatches.h"

namespace tgfs::diagnosis {

// Uses PyTorch's counters and the report of NCCL. Of the lagging ranks, prefers `idle_ranks`, which wait for
// no rank.
std::optional<Culprits> find_lagging_ranks(std::span<const CommunicationClass> classes,
                                           const RangeSet& idle_ranks);

// Returns the members of the smallest communicator or process group that has all of `ranks`, or the empty
// set.
RangeSet find_shared_communicator(std::span<const CommunicationClass> classes, const RangeSet& ranks);

}  // namespace tgfs::diagnosis
