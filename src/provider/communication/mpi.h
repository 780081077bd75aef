// The pending communication of an MPI rank: the library's requests, and the call that the main thread is in.
#pragma once

#include <functional>

#include "provider/communication/mpi_call.h"
#include "provider/communication/mpi_libraries.h"

namespace tgfs::communication {

// Whether `path` names the library that implements MPI, and not a binding for another language.
bool is_mpi_library(std::string_view path);

// `find_call` samples the main thread. The process runs meanwhile, so the result has operations only if two
// successive passes agree. An error is one of `find_call`.
Result<evidence::Communication> read_mpi_communication(
    MpiLibrary library, const std::function<Result<std::optional<MpiCall>>()>& find_call);

}  // namespace tgfs::communication
