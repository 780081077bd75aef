// The process groups of `torch.distributed`, and the operation that a thread waits in.
#pragma once

#include "provider/communication/state.h"
#include "provider/python/frames.h"
#include "provider/unwind/loaded_file.h"

namespace tgfs::communication {

struct TorchState {
  State state;
  // Each c10d::ProcessGroup of the rank, and its members unless they are unreadable.
  std::vector<std::pair<uint64_t, GroupPointer>> native_groups;
  uint64_t waiting_native_group = 0;  // That of the one request.
};

// Reads the Python objects, while the thread of `stack` does not run. Returns nothing if the process has no
// default group.
std::optional<TorchState> read_torch_state(python::ObjectReader& reader, const python::Stack& stack,
                                           uint64_t interpreter_state);

// Adds the counts of collectives from the back ends, which are in `libraries`.
void add_collective_counts(TorchState& torch, std::span<const unwind::LoadedFilePointer> libraries,
                           unwind::Memory& memory, unwind::Memory& file_memory);

}  // namespace tgfs::communication
