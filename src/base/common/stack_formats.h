// Escaping for the formats `dot` and `folded`. The arguments have no control characters.
#pragma once

#include <string>

namespace tgfs {

// Returns `text` for a quoted Graphviz label, which interprets backslash sequences and HTML entities.
std::string escape_dot_label(const std::string& text);

// Returns `frame` without the semicolon that separates the frames of a folded stack.
std::string escape_folded_frame(const std::string& frame);

}  // namespace tgfs
