#include "base/common/stack_formats.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace tgfs {

std::string format_unnamed_frame(std::string_view file_name, uint64_t offset) {
  return fmt::format("[{}+{:#x}]", file_name, offset);
}

bool is_unnamed_frame(std::string_view frame) {
  return frame.starts_with('[') && frame.find("+0x") != std::string_view::npos;
}

std::string escape_dot_label(const std::string& text) {
  return absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"&", "&amp;"}});
}

std::string escape_folded_frame(const std::string& frame) {
  return absl::StrReplaceAll(frame, {{";", "\\x3b"}});
}

}  // namespace tgfs
