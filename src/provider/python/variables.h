// The values of a thread's Python variables, as text.
#pragma once

#include "provider/python/frames.h"
#include "provider/values/evaluation.h"

namespace tgfs::python {

struct Variable {
  std::string name;
  std::string value;  // See format_value.
};

inline constexpr size_t kMaxVariableCount = 8192;

// Returns the globals of the main script as `NAME`, without modules, classes and functions. Then the
// arguments and locals of each frame as `FUNCTION.NAME`, outermost first. Stops at kMaxVariableCount.
std::vector<Variable> read_variables(ObjectReader& reader, const Stack& stack, uint64_t interpreter_state);

struct Lookup {
  Result<values::Evaluation> value;
  bool is_in_module = false;  // The expression starts with a module that is no global of the main script.
};

// `expression` starts with a local of `stack`, a global of the main script or of a frame's module, or a
// module, in this order. Returns nothing if none has the name. `interpreter_state` has imported the modules.
std::optional<Lookup> evaluate_expression(ObjectReader& reader, const Stack& stack,
                                          uint64_t interpreter_state, const values::Expression& expression,
                                          values::Form form);

}  // namespace tgfs::python
