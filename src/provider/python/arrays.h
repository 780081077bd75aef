// The layouts of NumPy's arrays and scalars, PyTorch's tensors, `array.array`, `bytes` and `bytearray`.
#pragma once

#include "provider/python/object_reader.h"
#include "provider/values/array_summary.h"

namespace tgfs::python {

// The result has one part. Returns nothing for another type, and for a tensor whose layout fails a check.
std::optional<values::Array> find_array(ObjectReader& reader, uint64_t object);

// Returns `tensor.grad`, which has no parts if it is None. Returns nothing as find_array does.
std::optional<values::Array> find_gradient(ObjectReader& reader, uint64_t tensor);

// Returns the text of a scalar of NumPy or of a `complex`, and nothing for another type.
std::optional<std::string> format_scalar(ObjectReader& reader, uint64_t object);

}  // namespace tgfs::python
