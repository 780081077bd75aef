// The markers in stacks, and escaping for the formats `dot` and `folded`. The arguments have no control
// characters.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tgfs {

// Follows the frames that the unwinder has inferred, but not proven.
inline constexpr std::string_view kInferredCallersFrame = "[inferred callers]";
inline constexpr std::string_view kGeneratedCodeFrame = "[anonymous]";

// Returns `[FILE+0xOFFSET]`.
std::string format_unnamed_frame(std::string_view file_name, uint64_t offset);
bool is_unnamed_frame(std::string_view frame);

// Returns `text` for a quoted Graphviz label, which interprets backslash sequences and HTML entities.
std::string escape_dot_label(const std::string& text);

// Returns `frame` without the semicolon that separates the frames of a folded stack.
std::string escape_folded_frame(const std::string& frame);

}  // namespace tgfs
