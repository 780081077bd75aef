// The text of a native variable's value.
#pragma once

#include "provider/symbols/object_memory.h"
#include "provider/values/evaluation.h"

namespace tgfs::symbols {

struct ValueRequest {
  values::Form form = values::Form::kLine;
  std::span<const values::Step> steps;  // Those that the accessors come from.
};

// The question for the resolver. It is the same for all values of the subscripts.
VariablePath make_variable_path(const ValueRequest& request);

// The text has no addresses, so that equal processes merge, and has a mark for each value that is not proven.
// A VariableBinder has bound the locations.
Result<values::Evaluation> evaluate_variable(const Variable& variable, const ValueRequest& request,
                                             const ValueContext& context);

}  // namespace tgfs::symbols
