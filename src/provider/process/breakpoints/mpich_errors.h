// The function through which MPI_ERRORS_ARE_FATAL ends a rank of MPICH.
#pragma once

#include "provider/unwind/loaded_file.h"

namespace tgfs::process {

// MPICH exports only the callers of MPIR_Handle_fatal_error, which also serve MPI_ERRORS_RETURN. Returns the
// run-time address of the callee that loads that function's message. Finds none on aarch64.
std::optional<uint64_t> find_mpich_fatal_error_handler(unwind::Memory& memory,
                                                       const unwind::LoadedFile& file);

}  // namespace tgfs::process
