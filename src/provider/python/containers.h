// The items of Python's built-in containers.
#pragma once

#include "provider/python/object_reader.h"

namespace tgfs::python {

// Whether `object` is an instance of the built-in class `name`, or of a subclass.
bool has_built_in_base(ObjectReader& reader, uint64_t object, std::string_view name);

// A list, a tuple or a deque.
class Sequence {
 public:
  // Returns nothing for another type.
  static std::optional<Sequence> open(ObjectReader& reader, uint64_t object);

  uint64_t get_length() const { return length_; }
  // `index` is below the length. Returns 0 if the item is unreadable.
  uint64_t read_item(ObjectReader& reader, uint64_t index);

 private:
  uint64_t length_ = 0;
  uint64_t items_ = 0;            // Of a list or tuple.
  std::vector<uint64_t> blocks_;  // Of a deque, as far as they are known.
  uint64_t first_slot_ = 0;       // In its first block.
};

// Returns at most `max_count` elements of a set or a frozenset, and nothing for another type.
std::optional<std::vector<uint64_t>> list_set_elements(ObjectReader& reader, uint64_t object,
                                                       size_t max_count);

}  // namespace tgfs::python
