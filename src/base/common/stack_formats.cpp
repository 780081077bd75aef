#include "base/common/stack_formats.h"

#include <absl/strings/str_replace.h>

namespace tgfs {

std::string escape_dot_label(const std::string& text) {
  return absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"&", "&amp;"}});
}

std::string escape_folded_frame(const std::string& frame) {
  return absl::StrReplaceAll(frame, {{";", "\\x3b"}});
}

}  // namespace tgfs
