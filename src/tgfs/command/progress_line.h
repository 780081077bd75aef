// The progress of a long command.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <string_view>

namespace tgfs {

// A status line on standard error, if that is a terminal. The destructor erases it.
class ProgressLine {
 public:
  ProgressLine() = default;
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() { show_text(""); }

  void show_text(std::string_view text) const {
    if (is_terminal_) std::fputs(fmt::format("\r{}\x1b[K", text).c_str(), stderr);
  }

 private:
  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
};

}  // namespace tgfs
