// What a Python program can do about an exception that a signal raises.
#pragma once

#include "provider/python/frames.h"

namespace tgfs::python {

// Whether the instruction of `frame` is within a `try` or `with` block. True if that is unknown, as
// before 3.11.
bool may_catch_exception(ObjectReader& reader, const Frame& frame);

// False only if the interpreter of `frame` has not imported `signal`, so that its handlers are the default
// ones.
bool may_have_signal_handlers(ObjectReader& reader, const Frame& frame);

}  // namespace tgfs::python
