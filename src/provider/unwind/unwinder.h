// Stack unwinding and the text of stacks.
#pragma once

#include "provider/unwind/module.h"

namespace tgfs::unwind {

struct CodeAddress {
  std::shared_ptr<Module> module;  // Null for generated code.
  uint64_t file_offset = 0;
};

class CodeMap {
 public:
  virtual ~CodeMap() = default;

  // Returns nothing if `address` is not in executable memory.
  virtual std::optional<CodeAddress> find_code(uint64_t address) = 0;
};

struct Frame {
  CodeAddress code;
  std::shared_ptr<const CodeLocation> location;
};

struct Stack {
  std::vector<Frame> frames;  // Outermost first.
  bool is_complete = false;   // The unwinder reached the thread's entry point.
};

// A deeper stack keeps its two ends, with the frame `[omitted frames]` between them.
inline constexpr size_t kMaxFrameCount = 16384;

Stack unwind_stack(Registers registers, Memory& memory, CodeMap& code_map);

enum class FrameStyle : uint8_t { kFunction, kSource };

// Returns one line a frame, each starting with `indent`. An incomplete stack starts with `[truncated]`.
std::string format_stack(const Stack& stack, FrameStyle style, std::string_view indent = "");

}  // namespace tgfs::unwind
