// Stack unwinding.
#pragma once

#include "provider/unwind/stack.h"

namespace tgfs::unwind {

struct CodeLocation {
  LoadedFilePointer file;                   // Null for generated code.
  std::shared_ptr<const FrameRules> rules;  // Never null.
};

class CodeMap {
 public:
  virtual ~CodeMap() = default;

  // Returns nothing if `address` is not in executable memory.
  virtual std::optional<CodeLocation> find_code(uint64_t address) = 0;
};

// A deeper stack keeps its two ends, with the frame `[omitted frames]` between them.
inline constexpr size_t kMaxFrameCount = 16384;

struct UnwindOptions {
  bool keeps_registers = false;
};

Stack unwind_stack(Registers registers, Memory& memory, CodeMap& code_map, const UnwindOptions& options = {});

}  // namespace tgfs::unwind
