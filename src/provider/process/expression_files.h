// The contents of `values/EXPRESSION`, `summaries/EXPRESSION` and `globals/NAME`.
#pragma once

#include "provider/process/variables.h"
#include "provider/values/evaluation.h"

namespace tgfs::process {

// With Form::kLine, `text` is the path of a global. A Python variable hides a native one.
Result<Bytes> read_expression(const VariableRead& read, std::string_view text, values::Form form,
                              QueryContext& queries);

}  // namespace tgfs::process
