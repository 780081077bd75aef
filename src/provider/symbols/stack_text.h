// The text of stacks of raw frames.
#pragma once

#include "provider/entry/file_query.h"
#include "provider/unwind/stack.h"

namespace tgfs::symbols {

enum class FrameStyle : uint8_t { kFunction, kSource };

// Appends the line of `frame`, and with kSource one for each inlined call. Each starts with `indent`. A
// function whose name is unknown or missing is `[FILE+0xOFFSET]`. An unnamed function has its ID even without
// `has_function_id`. Blocks only if `queries` permits it.
void append_frame(std::string& text, const unwind::Frame& frame, FrameStyle style, std::string_view indent,
                  QueryContext& queries, bool has_function_id = false);

// The same for each frame. An incomplete stack starts with `[truncated]`.
void append_stack(std::string& text, const unwind::Stack& stack, FrameStyle style, std::string_view indent,
                  QueryContext& queries);

}  // namespace tgfs::symbols
