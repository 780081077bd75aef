// The values of a thread's Python variables, as text.
#pragma once

#include "provider/python/frames.h"

namespace tgfs::python {

struct Variable {
  std::string name;
  std::string value;  // See format_value.
};

inline constexpr size_t kMaxVariableCount = 8192;

// Returns the globals of the main script as `NAME`, without modules, classes and functions. Then the
// arguments and locals of each frame as `FUNCTION.NAME`, outermost first. Stops at kMaxVariableCount.
std::vector<Variable> read_variables(ObjectReader& reader, const Stack& stack, uint64_t interpreter_state);

struct Global {
  Result<std::string> value;
  bool is_in_module = false;  // The path starts with a module that is no global of the main script.
};

// `path` is a global of the main script or `MODULE.NAME`, and may go on with `.ATTRIBUTE` or `.KEY`. `stack`
// is the main thread's, and `interpreter_state` the PyInterpreterState that has imported the modules.
std::optional<Global> find_global_variable(ObjectReader& reader, const Stack& stack,
                                           uint64_t interpreter_state, std::string_view path);

}  // namespace tgfs::python
