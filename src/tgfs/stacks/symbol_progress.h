// What the user sees while a resolver reads large files.
#pragma once

#include <string>
#include <thread>

namespace tgfs::stacks {

// Lives during the reads of stacks. After a second it shows the resolvers' progress, if standard error is a
// terminal.
class SymbolProgress {
 public:
  explicit SymbolProgress(std::string session_directory);
  SymbolProgress(const SymbolProgress&) = delete;
  SymbolProgress& operator=(const SymbolProgress&) = delete;

 private:
  void show_progress(const std::stop_token& stop);

  std::string session_directory_;
  std::jthread thread_;
};

}  // namespace tgfs::stacks
