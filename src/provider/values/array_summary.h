// The content of `summaries/EXPRESSION`.
#pragma once

#include <functional>

#include "base/sets/range_set.h"
#include "provider/unwind/machine_state.h"
#include "provider/values/array_view.h"

namespace tgfs::values {

// An array of pointers or of allocatable arrays has one part for each.
struct ArrayPart {
  std::string indexes;  // They precede those of `view`.
  ArrayView view;

  bool operator==(const ArrayPart&) const = default;
};

struct Array {
  std::string type_name;             // Of an element.
  std::optional<NumberType> number;  // Empty if the elements are no numbers, or not in the process's memory.
  Notation notation = Notation::kC;
  std::vector<ArrayPart> parts;       // Each count is known.
  std::vector<uint64_t> outer_shape;  // Of `parts`. UINT64_MAX for a length that varies.
  std::string device;                 // Of a tensor.
  std::optional<ArrayView>
      mask;  // For a single part. Has a byte for each element, which hides it unless it is 0.

  bool operator==(const Array&) const = default;
  // Returns UINT64_MAX after an overflow.
  uint64_t count_elements() const;
  // Returns the length that all parts have in the dimension `index`.
  std::optional<uint64_t> find_common_length(size_t index) const;
  // Returns text such as `[3, 4]`. A length that differs between the parts is `*`.
  std::string format_shape() const;
};

// Fills `buffer` with the concatenation of at most kMaxRangeCount `ranges`.
using RangeReader = std::function<Status(std::span<const Range> ranges, std::span<std::byte> buffer)>;
inline constexpr size_t kMaxRangeCount = 1024;

// `memory` outlives the result.
RangeReader make_range_reader(unwind::Memory& memory);
tl::unexpected<Error> make_unreadable_array_error();

// Returns `NAME: VALUE` lines. Reads each element once, in the order of their addresses.
Result<std::string> summarize_array(const Array& array, const RangeReader& read_ranges);

}  // namespace tgfs::values
