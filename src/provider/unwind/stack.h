// A stack of raw frames, which have files and addresses, but no names.
#pragma once

#include "provider/unwind/loaded_file.h"

namespace tgfs::unwind {

struct Frame {
  // Null if the frame has `text` instead: a marker, generated code, or a frame of an interpreter.
  LoadedFilePointer file;
  // Link-time. In a caller it is the return address minus 1, which is inside the call instruction.
  uint64_t address = 0;
  // The link-time start of the call frame information that covers `address`, if there is any.
  std::optional<uint64_t> function_start;

  std::string text;
  std::string source_text;  // Replaces `text` in the files with source lines, unless it is empty.

  // The frame occupies the stack from `stack_pointer` up to `frame_address` (the CFA). 0 if unknown.
  uint64_t stack_pointer = 0;
  uint64_t frame_address = 0;
  // Run-time values. Null without UnwindOptions::keeps_registers.
  std::shared_ptr<const Registers> registers;
  // With `registers`: the frame pointer that leads to the next frame, which may be inferred. 0 if unknown.
  uint64_t derived_frame_pointer = 0;
};

struct Stack {
  std::vector<Frame> frames;  // Outermost first.
  bool is_complete = false;   // The unwinder reached the thread's entry point.
  // The innermost frame's return address is in a register that is unknown, and could not be proven.
  bool has_inferred_link_register = false;
};

}  // namespace tgfs::unwind
