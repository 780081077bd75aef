// A bounded sample of the data that a frame can reach, to tell whether a program's state has changed.
#pragma once

#include "provider/python/frames.h"
#include "provider/python/values.h"

namespace tgfs::python {

// Depends on no address and no reference count.
struct StateLeaf {
  uint64_t key = 0;  // A hash of the path from the frame: a variable, then attributes, keys and indexes.
  // The low bits of an integer, the bits of a float, the hash of a short string, or the length of a
  // container.
  uint64_t value = 0;
  Value::Kind kind = Value::Kind::kNone;

  bool operator==(const StateLeaf&) const = default;
};

inline constexpr size_t kMaxStateLeafCount = 512;

// Starts from the locals, the globals that the frame's code names, and the iterators of its enclosing loops.
// Follows three levels of references, breadth first.
std::vector<StateLeaf> read_state_leaves(ObjectReader& reader, const Frame& frame);

}  // namespace tgfs::python
