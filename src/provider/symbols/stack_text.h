// The text of stacks of raw frames.
#pragma once

#include "provider/entry/file_query.h"
#include "provider/unwind/stack.h"

namespace tgfs::symbols {

enum class FrameStyle : uint8_t { kFunction, kSource };

// Appends one line a frame, each starting with `indent`. An incomplete stack starts with `[truncated]`. A
// function whose name is unknown or missing is `[FILE+0xOFFSET]`. Does not block.
void append_stack(std::string& text, const unwind::Stack& stack, FrameStyle style, std::string_view indent,
                  QueryContext& queries);

}  // namespace tgfs::symbols
