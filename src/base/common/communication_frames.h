// The frames of communication libraries, which the default cut and the diagnosis recognize by their text.
#pragma once

#include <cstdint>
#include <string_view>

namespace tgfs {

// The value of `cut` that ends a stack at its outermost communication frame.
inline constexpr std::string_view kCommunicationCut = "@communication";

// Whether `frame`, a line of a stack file without its indentation, is a function of MPI, OpenSHMEM, NCCL,
// Gloo or PyTorch's c10d, or a device frame. That includes internal and unnamed functions, since a tail call
// removes the public one.
bool is_communication_frame(std::string_view frame);

enum class DeviceFrame : uint8_t {
  kNone,
  kWait,     // An entry point of CUDA, HIP, Level Zero, OpenCL or JAX that can block until the device has
             // finished.
  kPoll,     // One that only tests for that.
  kInternal  // A function of a runtime or driver that does not tell the operation.
};

DeviceFrame classify_device_frame(std::string_view frame);

}  // namespace tgfs
