// The variables of a stack's native frames.
#pragma once

#include "provider/entry/file_query.h"
#include "provider/symbols/queried_rules.h"
#include "provider/symbols/variable_binding.h"
#include "provider/symbols/variable_value.h"
#include "provider/unwind/code_map.h"
#include "provider/unwind/stack.h"

namespace tgfs::symbols {

// The part of `variables` that comes from an interpreter.
struct InterpretedVariables {
  std::string text;
  bool has_omissions = false;
};

using FrameFilter = std::function<bool(const unwind::Frame&)>;

struct NativeThread {
  std::span<const unwind::Frame> frames;       // With their registers.
  std::span<const uint64_t> vector_registers;  // Of the innermost frame.
  unwind::Memory& memory;
  unwind::CodeMap& code_map;
  FrameFilter hides_frame;  // May be empty.
};

std::string format_variable_line(std::string_view name, std::string_view value);

class FrameVariables {
 public:
  FrameVariables(const NativeThread& thread, VariableBinder binder, QueryContext& queries);

  // Returns `interpreted.text` and a line `FUNCTION.NAME: VALUE` for each argument and local.
  std::string format_variables(const InterpretedVariables& interpreted);
  // Uses the innermost variable with the name that `expression` starts with. Returns nothing if there is
  // none, and empty text if an answer is missing.
  std::optional<Result<values::Evaluation>> evaluate_local(const values::Expression& expression,
                                                           values::Form form);
  // Whether a result so far is an error, or lacks a value that more registers might give.
  bool has_unavailable_value() const { return has_unavailable_value_; }

 private:
  bool is_shown(const unwind::Frame& frame) const;
  ValueContext make_context(const unwind::Frame& frame) const;
  // Returns an argument as the caller has passed it, in `number` if the kind is kValue. `depth` counts the
  // callers that have been asked.
  VariableLocation find_entry_value(const unwind::Frame& frame, uint64_t argument_index, int depth);
  void bind_location(const unwind::Frame& frame, VariableLocation& location, int depth);
  Result<values::Evaluation> evaluate(const unwind::Frame& frame, Variable& variable,
                                      const ValueRequest& request);

  const NativeThread thread_;
  VariableBinder binder_;
  QueryContext& queries_;
  QueriedRules file_rules_;
  const unwind::Frame* first_proven_frame_ = nullptr;  // Null unless a caller is inferred.
  bool has_unavailable_value_ = false;
};

}  // namespace tgfs::symbols
