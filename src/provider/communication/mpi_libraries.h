// The readers of each MPI library's memory. docs/communication.md has the builds that they were checked with.
#pragma once

#include <pthread.h>

#include "provider/communication/library_memory.h"
#include "provider/communication/state.h"
#include "provider/unwind/loaded_file.h"

namespace tgfs::communication {

// The layouts are those of x86-64. On aarch64, each mutex moves the fields after it by this many bytes.
inline constexpr uint32_t kMutexShift = sizeof(pthread_mutex_t) - 40;

struct MpiLibrary {
  const unwind::LoadedFile& file;
  unwind::Memory& memory;
  unwind::Memory& file_memory;              // For constant pages, which a file backs. It times out.
  unwind::LoadedFilePointer ucx_component;  // Open MPI's, if it is a file of its own.
  std::optional<uint64_t> argument_handle;  // A communicator's handle in C or Fortran, for `argument_group`.
};

inline tl::unexpected<Error> make_uninitialized_error() {
  return make_error(ENODATA, "MPI is not initialized, or is finalized");
}

// Each makes one pass over the memory, while the process runs.
bool is_open_mpi(const MpiLibrary& library);
Result<State> read_open_mpi_state(const MpiLibrary& library);
Result<State> read_mpich_state(const MpiLibrary& library);

}  // namespace tgfs::communication
