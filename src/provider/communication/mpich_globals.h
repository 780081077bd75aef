// MPICH exports none of its state, and distributions strip it. Its globals are found by their contents.
#pragma once

#include "provider/communication/mpi_libraries.h"

namespace tgfs::communication {

// Byte offsets. The sizes of its two objects identify a build.
struct MpichLayout {
  int major_version;
  uint32_t communicator_bytes, request_bytes;
  uint64_t address_count, first_address, address_bytes;       // MPIDI_av_table_t
  uint64_t pool_bytes, pool_allocated_count, pool_kind;       // MPIR_Object_alloc_t
  uint64_t context, rank, size, communicator_kind, rank_map;  // MPIR_Comm
  uint64_t ucx_request;                                       // MPIR_Request
};
// In both versions of MPIR_Object_alloc_t.
inline constexpr uint64_t kPoolBlocks = 16, kPoolBlockCount = 24, kPoolDirectObjects = 48,
                          kPoolDirectCount = 56;

// Link-time addresses.
struct MpichGlobals {
  const MpichLayout* layout = nullptr;
  uint64_t request_pools = 0;
  uint64_t communicator_pool = 0;
  uint64_t world = 0;                            // The first of the built-in communicators.
  std::vector<uint64_t> address_table_pointers;  // The candidates for `av_table0`.
};

// Searches each file's data once.
Result<std::shared_ptr<const MpichGlobals>> find_mpich_globals(const MpiLibrary& library);

}  // namespace tgfs::communication
