// The addresses of the elements of an array or of a slice, in any source language.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "provider/values/expression.h"
#include "provider/values/number.h"

namespace tgfs::values {

struct Dimension {
  std::optional<uint64_t> count;  // Unknown behind a pointer, and for the last one of an assumed-size array.
  int64_t byte_stride = 0;
  // A slice keeps the indexes of its array.
  int64_t first_index = 0;
  int64_t index_step = 1;

  bool operator==(const Dimension&) const = default;
};

// Without dimensions, it is a single object.
struct ArrayView {
  uint64_t address = 0;  // Of the first element.
  std::vector<Dimension> dimensions;
  size_t sliced_count = 0;  // The next subscript applies to the dimension with this index.

  bool operator==(const ArrayView&) const = default;
  // Returns UINT64_MAX after an overflow, or if a count is unknown.
  uint64_t count_elements() const;
};

// An index removes its dimension. Python counts a negative one from the end, and cuts a slice at the bounds.
// Otherwise, a subscript beyond them gives ERANGE.
Status apply_subscript(ArrayView& view, const Subscript& subscript, Notation notation);

// Returns `[1][2]`, `(1,2)` or `[1,2]`, and no text without `offsets`, which count from 0 in each dimension.
std::string format_indexes(const ArrayView& view, std::span<const uint64_t> offsets, Notation notation);

// Calls `visit` for each element until it returns false. Only in Fortran does the first index vary fastest.
void visit_elements(const ArrayView& view, Notation notation,
                    absl::FunctionRef<bool(const std::string& indexes, uint64_t address)> visit);

}  // namespace tgfs::values
