// Replacement of the interpreter's native frames by the Python frames that they evaluate.
#pragma once

#include "provider/python/discovery.h"
#include "provider/python/frames.h"
#include "provider/unwind/stack.h"

namespace tgfs::python {

// Whether `frame` is in the function that evaluates bytecode.
bool is_evaluation_frame(const unwind::Frame& frame, const Installation& installation);

// Both stacks are from one snapshot of one thread. Leaves `native_stack` as it is if there are no Python
// frames. Each Python frame becomes a frame with text.
void interleave_frames(unwind::Stack& native_stack, const Stack& python_stack,
                       const Installation& installation);

}  // namespace tgfs::python
