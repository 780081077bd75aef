// The text of the variables of a stack's native frames.
#pragma once

#include "provider/entry/file_query.h"
#include "provider/symbols/variable_binding.h"
#include "provider/unwind/code_map.h"
#include "provider/unwind/stack.h"

namespace tgfs::symbols {

// The part of `variables` that comes from an interpreter.
struct InterpretedVariables {
  std::string text;
  std::function<bool(const unwind::Frame&)> hides_frame;  // May be empty.
  bool has_omissions = false;
};

std::string format_variable_line(std::string_view name, std::string_view value);

// Returns `interpreted.text` and a line `FUNCTION.NAME: VALUE` for each argument and local. The frames have
// their registers, and `vector_registers` are those of the innermost.
std::string format_frame_variables(const InterpretedVariables& interpreted,
                                   std::span<const unwind::Frame> frames,
                                   std::span<const uint64_t> vector_registers, unwind::Memory& memory,
                                   unwind::CodeMap& code_map, VariableBinder binder, QueryContext& queries);

}  // namespace tgfs::symbols
