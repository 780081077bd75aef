// A bounded sample of the data that a frame can reach, to tell whether a program's state has changed.
#pragma once

#include "provider/python/frames.h"
#include "provider/python/values.h"

namespace tgfs::python {

struct StateLeaf {
  enum class Origin : uint8_t {
    kObject,
    kIterator,  // Its position.
    kText,      // A number within a string that only its variable refers to. The string's hash omits it.
    kBuffer     // `value` is the address of `byte_count` bytes of an array, which have not been read.
  };

  uint64_t key = 0;  // A hash of the path from the frame: a variable, then attributes, keys and indexes.
  // The low bits of an integer, the bits of a float, the hash of a short string, or the length of a
  // container.
  uint64_t value = 0;
  Value::Kind kind = Value::Kind::kNone;
  Origin origin = Origin::kObject;
  uint64_t byte_count = 0;

  bool operator==(const StateLeaf&) const = default;
};

inline constexpr size_t kMaxStateLeafCount = 512;

// Starts from the locals, the globals that the frame's code names, and the iterators of its enclosing loops.
// Follows three levels of references, breadth first.
std::vector<StateLeaf> read_state_leaves(ObjectReader& reader, const Frame& frame);

// Returns the first number among the operands of the call that `frame` is in. If the call has none, the
// result can be stale.
std::optional<double> read_numeric_argument(ObjectReader& reader, const Frame& frame);

}  // namespace tgfs::python
