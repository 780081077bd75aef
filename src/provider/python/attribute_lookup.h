// The value of `OBJECT.NAME`, in Python's order of lookup, as far as that runs no code.
#pragma once

#include "provider/python/bindings.h"

namespace tgfs::python {

// Returns an attribute of `object` or its class, or an item of a dictionary. Returns 0 if there is none, or
// if a descriptor such as a property computes it.
uint64_t find_attribute(ObjectReader& reader, uint64_t object, std::string_view name);

}  // namespace tgfs::python
