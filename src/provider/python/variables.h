// The values of Python variables, as text.
#pragma once

#include "base/common/digest.h"
#include "provider/python/frames.h"

namespace tgfs::python {

struct Variable {
  std::string name;
  // `42`, `0.5`, `True`, `None` or `"text"`; otherwise `<list, length 3>` or `<Tensor>`. Holds no address, so
  // that equal states have equal text.
  std::string value;
};

inline constexpr size_t kMaxVariableCount = 1024;  // Of one frame or module.

// Returns the arguments and the bound local variables of `frame`, at the snapshot of `reader`.
std::vector<Variable> read_local_variables(ObjectReader& reader, const Frame& frame);

// Returns the globals of the module that defines the code of `frame`.
std::vector<Variable> read_global_variables(ObjectReader& reader, const Frame& frame);

// Returns the value of the global `name` of a module in the `sys.modules` of `interpreter_state`.
std::optional<std::string> find_global_variable(ObjectReader& reader, uint64_t interpreter_state,
                                                std::string_view module_name, std::string_view name);

// Changes when a number, a short string, the length of a container or the type of a value changes.
Digest compute_variables_digest(std::span<const Variable> variables);

}  // namespace tgfs::python
