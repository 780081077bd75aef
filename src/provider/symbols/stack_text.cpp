#include "provider/symbols/stack_text.h"

#include "base/common/function_ids.h"
#include "base/common/stack_formats.h"
#include "base/common/text.h"
#include "provider/symbols/line_table.h"
#include "provider/symbols/name_table.h"

namespace tgfs::symbols {

void append_frame(std::string& text, const unwind::Frame& frame, FrameStyle style, std::string_view indent,
                  QueryContext& queries, bool has_function_id) {
  const bool has_lines = style == FrameStyle::kSource;
  text += indent;
  if (!frame.file) {
    if (is_unnamed_frame(frame.text))
      queries.add_failure({EIO, "the headers of a mapped file are unreadable, so symbols are missing"});
    const std::string label =
        escape_control_characters(has_lines && !frame.source_text.empty() ? frame.source_text : frame.text);
    text += has_function_id ? label : remove_function_ids(label);
  } else if (const Bytes label = find_function_label(queries, frame, has_function_id); !label.view.empty()) {
    text += label.view;
  } else {
    text += format_unnamed_frame(escape_control_characters(frame.file->get_name()),
                                 frame.function_start.value_or(frame.address));
  }
  const Bytes source_frames = has_lines && frame.file ? find_source_frames(queries, frame) : Bytes();
  for (const char character : source_frames.view) {
    text += character;
    if (character == '\n') text += indent;
  }
  text += '\n';
}

void append_stack(std::string& text, const unwind::Stack& stack, FrameStyle style, std::string_view indent,
                  QueryContext& queries) {
  if (!stack.is_complete) text.append(indent).append("[truncated]\n");
  for (const unwind::Frame& frame : stack.frames) append_frame(text, frame, style, indent, queries);
}

}  // namespace tgfs::symbols
