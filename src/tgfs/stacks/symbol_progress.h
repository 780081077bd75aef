// What the user sees while a resolver reads large files.
#pragma once

#include <string>
#include <thread>

#include "base/common/time.h"

namespace tgfs::stacks {

// Lives during the reads of stacks. After a second it shows the resolvers' progress, if standard error is a
// terminal. The destructor reports the files that the reads have given up waiting for.
class SymbolProgress {
 public:
  explicit SymbolProgress(std::string session_directory);
  SymbolProgress(const SymbolProgress&) = delete;
  SymbolProgress& operator=(const SymbolProgress&) = delete;
  ~SymbolProgress();

 private:
  void show_progress(const std::stop_token& stop);

  std::string session_directory_;
  TimePoint start_time_ = Clock::now();
  std::jthread thread_;
};

}  // namespace tgfs::stacks
