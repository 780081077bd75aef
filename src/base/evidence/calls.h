// What the names of a stack's frames tell about a thread.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace tgfs::evidence {

// Returns `frame` without ` at FILE:LINE`.
std::string_view get_function_name(std::string_view frame);

enum class CallKind : uint8_t {
  kCollective,
  kPointToPoint,  // Also a wait for a request or for a window's lock.
  kPoll,          // It returns at once, and the program repeats it.
  kInternal       // A function that does not tell which ranks it waits for.
};

struct Call {
  size_t frame_index = 0;
  std::string name;  // Such as MPI_Allreduce or all_reduce.
  CallKind kind = CallKind::kCollective;
  // It waits for a GPU, whose work is not visible, and may itself wait for other ranks.
  bool awaits_device = false;
  // It accesses a window or a key-value store, so it can return although no other rank has acted.
  bool is_one_sided = false;
};

// Returns the outermost call in `frames` that waits for other ranks or for a device. A local call, such as
// MPI_Pack or MPI_File_write, is none. The search starts at `min_index`.
std::optional<Call> find_waiting_call(std::span<const std::string> frames, size_t min_index = 0);

// Whether `name` is a collective from which a rank can return before the root has every contribution.
bool is_gathering_call(std::string_view name);

bool is_python_frame(std::string_view frame);
// Whether `frame` reads a clock.
bool is_clock_frame(std::string_view frame);
// Whether `frame`, a function of the C library, makes a system call that waits.
bool is_wait_frame(std::string_view frame);
// Whether `frame` copies, reduces or rearranges data in a communication library, in contrast to waiting.
bool is_transfer_frame(std::string_view frame);
// Whether `frame` is a template of the C++ library, which is compiled into the program.
bool is_standard_library_frame(std::string_view frame);

}  // namespace tgfs::evidence
