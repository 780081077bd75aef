#include "base/common/communication_frames.h"

#include <algorithm>
#include <array>
#include <cstdint>

namespace tgfs {
namespace {

// mpi4py's own frames are absent on purpose: they are unnamed, and the MPI call follows them.
// clang-format off
constexpr auto kPrefixes = std::to_array<std::string_view>({
    // MPI in C, C++ and Fortran, and coarrays.
    "MPI_", "PMPI_", "MPIX_", "PMPIX_", "MPI::", "PMPI::", "pmpi_", "pmpir_", "pmpix_", "_gfortran_caf_",
    "[libmpi.", "[libmpi_", "[libmpifort.",
    // Open MPI.
    "ompi_", "ompix_", "opal_", "mca_", "[libopen-pal.", "[mca_",
    // MPICH, Intel MPI, Cray MPICH and MVAPICH.
    "MPIR_", "MPID_", "MPIDI_", "MPII_", "MPIC_", "[libmpich",
    // OpenSHMEM.
    "shmem_", "pshmem_", "shmemx_", "pshmemx_", "oshmem_", "nvshmem_", "nvshmemx_", "[liboshmem.", "[libsma.",
    // NCCL, RCCL and Gloo.
    "pnccl", "[libnccl.", "[librccl.", "gloo::", "void gloo::", "[libgloo."});
// clang-format on

// Applications also use these prefixes, or the library's frames with them call application code.
constexpr std::string_view kFortranPrefix = "mpi_";
constexpr std::string_view kNcclPrefix = "nccl";
constexpr std::string_view kTorchPrefix = "c10d::";

constexpr size_t hash_start(std::string_view text) {
  return (static_cast<uint8_t>(text[0]) * 31U + static_cast<uint8_t>(text[1])) % 1024;
}

// Rejects most frames with one lookup: the cut runs on every line of every member.
constexpr auto kKnownStarts = [] {
  std::array<bool, 1024> starts{};
  for (const std::string_view prefix : kPrefixes) starts[hash_start(prefix)] = true;
  for (const std::string_view prefix : {kFortranPrefix, kNcclPrefix, kTorchPrefix})
    starts[hash_start(prefix)] = true;
  return starts;
}();

}  // namespace

bool is_communication_frame(std::string_view frame) {
  if (frame.size() <= kNcclPrefix.size() || !kKnownStarts[hash_start(frame)]) return false;
  const std::string_view name = frame.substr(0, frame.find_first_of(" ("));
  if (frame.starts_with(kFortranPrefix)) return name.ends_with("_f08_") || name.ends_with("_f08ts_");
  if (frame.starts_with(kNcclPrefix))
    return frame[kNcclPrefix.size()] >= 'A' && frame[kNcclPrefix.size()] <= 'Z';
  if (frame.starts_with(kTorchPrefix)) {
    // A worker thread's loop is the same for every operation, and the reducer runs the application's hooks.
    return !name.ends_with("::runLoop") && !name.ends_with("::execute") &&
           !name.starts_with("c10d::Reducer::");
  }
  return std::ranges::any_of(kPrefixes, [&](std::string_view prefix) { return frame.starts_with(prefix); });
}

}  // namespace tgfs
