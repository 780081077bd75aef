// The text of one Python object.
#pragma once

#include "provider/python/object_reader.h"

namespace tgfs::python {

// See Variable::value. Returns `<unreadable>` if `object` is not valid.
std::string format_value(ObjectReader& reader, uint64_t object);

}  // namespace tgfs::python
