#include "base/common/communication_frames.h"

#include <algorithm>
#include <array>
#include <span>

namespace tgfs {
namespace {

using Prefixes = std::span<const std::string_view>;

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

// CUDA's runtime and driver, and HIP, have the same operations after these prefixes.
constexpr auto kDeviceApiPrefixes = std::to_array<std::string_view>({"cuda", "cu", "hip::hip", "hip"});
// Allocations and copies synchronize with the device, and a launch blocks while the queue is full.
constexpr auto kBlockingOperations = std::to_array<std::string_view>({
    "DeviceSynchronize", "CtxSynchronize", "ThreadSynchronize", "StreamSynchronize", "EventSynchronize",
    "Memcpy", "Memset", "Malloc", "MemAlloc", "HostAlloc", "HostMalloc", "Free", "MemFree", "HostFree",
    "LaunchKernel", "LaunchCooperativeKernel", "ModuleLaunchKernel", "ExtLaunchKernel", "ExtModuleLaunchKernel",
    "GraphLaunch", "EventRecord", "DeviceReset"});
constexpr auto kOtherDeviceWaits = std::to_array<std::string_view>({
    "zeEventHostSynchronize", "zeFenceHostSynchronize", "zeCommandQueueSynchronize",
    "zeCommandListHostSynchronize", "clFinish", "clWaitForEvents", "hsa_signal_wait",
    // JAX waits for a thread of XLA, which waits for the device.
    "jax::PyArray::BlockUntil", "jax::AwaitBuffersReady", "jax::BlockUntilReady", "xla::PyArray::BlockUntil",
    "xla::AwaitBuffersReady", "tsl::BlockUntilReady"});
constexpr auto kDeviceLibraryPrefixes = std::to_array<std::string_view>({
    "[libcuda.", "[libcudart.", "[libcudart-", "libcudart_static_", "[libamdhip64.", "[libhsa-runtime64."});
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
  for (const Prefixes prefixes : std::initializer_list<Prefixes>{kPrefixes, kDeviceApiPrefixes,
                                                                 kOtherDeviceWaits, kDeviceLibraryPrefixes}) {
    for (const std::string_view prefix : prefixes) starts[hash_start(prefix)] = true;
  }
  for (const std::string_view prefix : {kFortranPrefix, kNcclPrefix, kTorchPrefix})
    starts[hash_start(prefix)] = true;
  return starts;
}();

bool has_known_start(std::string_view frame) {
  return frame.size() > kNcclPrefix.size() && kKnownStarts[hash_start(frame)];
}

bool has_prefix(std::string_view text, Prefixes prefixes) {
  return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return text.starts_with(prefix); });
}

}  // namespace

DeviceFrame classify_device_frame(std::string_view frame) {
  if (!has_known_start(frame)) return DeviceFrame::kNone;
  for (const std::string_view prefix : kDeviceApiPrefixes) {
    if (!frame.starts_with(prefix)) continue;
    const std::string_view operation = frame.substr(prefix.size());
    if (operation.starts_with("StreamQuery") || operation.starts_with("EventQuery"))
      return DeviceFrame::kPoll;
    if (has_prefix(operation, kBlockingOperations)) return DeviceFrame::kWait;
  }
  if (has_prefix(frame, kOtherDeviceWaits)) return DeviceFrame::kWait;
  return has_prefix(frame, kDeviceLibraryPrefixes) ? DeviceFrame::kInternal : DeviceFrame::kNone;
}

bool is_communication_frame(std::string_view frame) {
  if (!has_known_start(frame)) return false;
  const std::string_view name = frame.substr(0, frame.find_first_of(" ("));
  if (frame.starts_with(kFortranPrefix)) return name.ends_with("_f08_") || name.ends_with("_f08ts_");
  if (frame.starts_with(kNcclPrefix))
    return frame[kNcclPrefix.size()] >= 'A' && frame[kNcclPrefix.size()] <= 'Z';
  if (frame.starts_with(kTorchPrefix)) {
    // A worker thread's loop is the same for every operation, and the reducer runs the application's hooks.
    return !name.ends_with("::runLoop") && !name.ends_with("::execute") &&
           !name.starts_with("c10d::Reducer::");
  }
  return has_prefix(frame, kPrefixes) || classify_device_frame(frame) != DeviceFrame::kNone;
}

}  // namespace tgfs
