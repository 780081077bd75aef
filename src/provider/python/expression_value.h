// The value of an expression that starts at a Python object. No Python code runs.
#pragma once

#include "provider/python/object_reader.h"
#include "provider/values/evaluation.h"

namespace tgfs::python {

// Returns ENOENT for a missing attribute or key, and ERANGE for an index.
Result<values::Evaluation> evaluate_steps(ObjectReader& reader, uint64_t object,
                                          std::span<const values::Step> steps, values::Form form);

}  // namespace tgfs::python
