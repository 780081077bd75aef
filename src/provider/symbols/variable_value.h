// The text of a native variable's value.
#pragma once

#include <span>

#include "provider/symbols/variable.h"

namespace tgfs::symbols {

struct ValueContext {
  unwind::ExpressionContext frame;
  std::span<const uint64_t> vector_registers;  // Two words each. Empty in a caller's frame.
};

// Returns text without addresses, so that equal processes merge, or a mark in angle brackets. A
// VariableBinder has bound the location.
std::string format_value(const Variable& variable, const ValueContext& context);

}  // namespace tgfs::symbols
