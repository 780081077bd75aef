// The value of one Python object, without the objects that it refers to.
#pragma once

#include "provider/python/object_reader.h"

namespace tgfs::python {

struct Value {
  enum class Kind : uint8_t {
    kUnreadable,
    kNone,
    kBool,
    kInteger,  // Of at most 120 bits.
    kFloat,
    kString,      // Of at most 80 characters.
    kSized,       // A longer string, or a container.
    kDefinition,  // A module, class or function.
    kOther,
  };

  Kind kind = Kind::kUnreadable;
  __int128_t integer = 0;  // The length, for kSized.
  double real = 0;
  std::string text;  // The string for kString, otherwise the name of the type.
};

// Leaves the reader's failure flag clear.
Value read_value(ObjectReader& reader, uint64_t object);

// `42`, `0.5`, `True`, `None` or `"text"`; otherwise `<list, length 3>` or `<Tensor>`. Holds no address, so
// that equal states have equal text.
std::string format_value(const Value& value);

}  // namespace tgfs::python
