// The blocking MPI call of a thread.
#pragma once

#include <vector>

#include "provider/entry/file_query.h"
#include "provider/unwind/stack.h"

namespace tgfs::communication {

struct MpiCall {
  std::string name;  // As in C: `MPI_Bcast`. A description if it is unknown or does not block.
  bool is_collective = false;
  // Those of Fortran are the integers that it passes by reference. An unknown one is empty.
  std::array<std::optional<uint64_t>, 9> arguments;
};

// `stack` has the registers of its frames. Returns nothing if it has no frame of MPI.
std::optional<MpiCall> find_mpi_call(const unwind::Stack& stack, unwind::Memory& memory,
                                     unwind::Memory& file_memory, QueryContext& queries);

}  // namespace tgfs::communication
