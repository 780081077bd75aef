// The markers in stacks, and escaping for the formats `dot` and `folded`. The arguments have no control
// characters.
#pragma once

#include <string>
#include <string_view>

namespace tgfs {

// Follows the frames that the unwinder has inferred, but not proven.
inline constexpr std::string_view kInferredCallersFrame = "[inferred callers]";
inline constexpr std::string_view kGeneratedCodeFrame = "[anonymous]";

// Returns `text` for a quoted Graphviz label, which interprets backslash sequences and HTML entities.
std::string escape_dot_label(const std::string& text);

// Returns `frame` without the semicolon that separates the frames of a folded stack.
std::string escape_folded_frame(const std::string& frame);

}  // namespace tgfs
