// Samples the main thread of a process, or the thread that it waits for, for as long as its `profile` is
// open. See journal/profiles.md.
#pragma once

#include "provider/process/capture/target.h"
#include "provider/process/profile/call_tree.h"

namespace tgfs::process {

inline constexpr std::string_view kProfileFileName = "profile";

// Each has its own thread, so a process that blocks it costs no other its samples. Thread-safe.
class Profiler {
 public:
  static Result<std::shared_ptr<Profiler>> start(ProcessPointer process,
                                                 std::shared_ptr<ModuleCache> modules);

  struct SharedState;
  explicit Profiler(std::shared_ptr<SharedState> state) : state_(std::move(state)) {}
  Profiler(const Profiler&) = delete;
  // Does not wait for the thread.
  ~Profiler();

  // Returns the samples so far, also after the process's exit, or the cause why there is none.
  Result<CallTree> copy_samples() const;

 private:
  std::shared_ptr<SharedState> state_;
};

}  // namespace tgfs::process
