// The one way to start a child process.
#pragma once

#include <sys/types.h>

#include <array>
#include <string>
#include <vector>

#include "base/common/error.h"

namespace tgfs {

struct ChildOptions {
  // Starts a process session, so that the child has no terminal and leads its own process group.
  bool has_own_session = false;
  int parent_death_signal = 0;  // If not 0, the child gets it when the calling thread ends.
};

// As fork(2): returns 0 in the child.
Result<pid_t> fork_child(const ChildOptions& options);

struct ProgramOptions {
  ChildOptions child;
  // The descriptors for standard input, output and error. -1 inherits the caller's.
  std::array<int, 3> streams{-1, -1, -1};
  std::string environment_variable;  // An optional `NAME=VALUE` that is added to the environment.
  std::string executable;            // If not empty, it runs in place of the first argument.
};

// Runs `arguments`, whose first is searched in $PATH, and returns once the program has replaced the child. It
// inherits no other descriptor and no blocked signal; with its own session, no ignored signal either.
Result<pid_t> start_program(const std::vector<std::string>& arguments, const ProgramOptions& options = {});

// Runs `arguments` in this process, which keeps its descriptors and signal state. Returns only on failure.
Error replace_program(const std::vector<std::string>& arguments);

// Reaps `pid`, and returns its status as waitpid(2) does.
int wait_for_child(pid_t pid);

}  // namespace tgfs
