// The number that MPICH's launcher has given a group of MPI_Comm_spawn. No variable of the environment has
// it.
#pragma once

#include "provider/process/identity/loader_state.h"

namespace tgfs::process {

// `maps` is the content of /proc/PID/maps. Returns 0 if the number is unknown, as before MPI_Init.
uint32_t read_spawned_group_number(unwind::Memory& memory, const LoaderState& loader_state,
                                   std::string_view maps);

}  // namespace tgfs::process
