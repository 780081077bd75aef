// The Python frames of one thread.
#pragma once

#include "provider/python/object_reader.h"
#include "provider/python/runtime.h"

namespace tgfs::python {

struct Code {
  uint64_t address = 0;
  std::string name;  // Qualified by its class from 3.11 on.
  std::string file;  // `co_filename`.
};

struct Frame {
  std::shared_ptr<const Code> code;
  std::optional<int64_t> line;     // Empty for an instruction that the compiler gave no line.
  int64_t instruction_offset = 0;  // In bytes. Negative before the first instruction.
  uint64_t address = 0;
  // An address in the native frame that evaluates this frame. 0 in 3.9, which records none.
  uint64_t native_stack_address = 0;
  uint64_t interpreter_state = 0;  // Set by read_thread_frames.
};

struct Stack {
  std::vector<Frame> frames;  // Outermost first.
  bool is_complete = true;    // False if the outer frames exceed kMaxFrameCount.
};

inline constexpr size_t kMaxFrameCount = 16384;

// The thread must not run during the call. Returns nothing if the frames are inconsistent, as they may be for
// a few instructions of each call.
std::optional<Stack> read_frames(ObjectReader& reader, uint64_t thread_state);
// The same for all interpreters that a thread has entered.
std::optional<Stack> read_thread_frames(ObjectReader& reader, std::span<const ThreadState> states,
                                        pid_t thread_id);

// Removes the tag that 3.14 stores in a reference from a frame.
inline uint64_t remove_reference_tag(uint64_t reference) { return reference & ~uint64_t{1}; }

}  // namespace tgfs::python
