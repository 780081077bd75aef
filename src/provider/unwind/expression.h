// Evaluation of the DWARF expressions in call frame information. libdw decodes them, but evaluates them only
// inside libdwfl, which cannot share its caches between processes.
#pragma once

#include <elfutils/libdw.h>

#include <vector>

#include "provider/unwind/machine_state.h"

namespace tgfs::unwind {

using Expression = std::vector<Dwarf_Op>;

struct ExpressionContext {
  const Registers& registers;
  Memory& memory;
  std::optional<uint64_t> frame_address;   // The canonical frame address (CFA).
  std::optional<uint64_t> object_address;  // For the expressions of a type.
};

// Returns nothing if `expression` needs an unknown register, unreadable memory or an unsupported operation.
std::optional<uint64_t> evaluate_value(const Expression& expression, const ExpressionContext& context);

// Returns the value that is stored at the location that `expression` describes.
std::optional<uint64_t> evaluate_location(const Expression& expression, const ExpressionContext& context);

}  // namespace tgfs::unwind
