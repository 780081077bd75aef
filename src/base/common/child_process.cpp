#include "base/common/child_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "base/common/file_descriptor.h"

namespace tgfs {
namespace {

// Returns the array that `exec` takes, which points into `arguments`.
std::vector<char*> build_argument_array(const std::vector<std::string>& arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index)
    pointers[index] = const_cast<char*>(arguments[index].c_str());
  return pointers;
}

std::vector<char*> build_environment_array(const std::string& added_variable) {
  const std::string prefix = added_variable.substr(0, added_variable.find('=')) + '=';
  std::vector<char*> pointers;
  for (char** variable = environ; variable != nullptr && *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with(prefix)) pointers.push_back(*variable);
  }
  if (!added_variable.empty()) pointers.push_back(const_cast<char*>(added_variable.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// The parent may have other threads, so every call is async-signal-safe.
[[noreturn]] void execute_program(char* const* arguments, char* const* environment,
                                  const ProgramOptions& options, int error_pipe) {
  error_pipe = fcntl(error_pipe, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (options.streams[stream] >= 0 && dup2(options.streams[stream], stream) >= 0) fcntl(stream, F_SETFD, 0);
  }
  error_pipe = dup2(error_pipe, STDERR_FILENO + 1);
  fcntl(error_pipe, F_SETFD, FD_CLOEXEC);
  closefrom(error_pipe + 1);
  for (int number = 1; options.child.has_own_session && number < NSIG; ++number) std::signal(number, SIG_DFL);
  sigset_t signals;
  sigemptyset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  execvpe(options.executable.empty() ? arguments[0] : options.executable.c_str(), arguments, environment);
  const int code = errno;
  std::ignore = write(error_pipe, &code, sizeof code);
  _exit(EXIT_FAILURE);
}

Error make_execution_error(const std::vector<std::string>& arguments, int code) {
  return {code, fmt::format("cannot run {}: {}", arguments.front(), std::strerror(code))};
}

}  // namespace

Result<pid_t> fork_child(const ChildOptions& options) {
  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) return make_system_error("cannot fork (see kernel.pid_max and `ulimit -u`)");
  if (pid > 0) return pid;
  if (options.has_own_session) setsid();
  // A parent that ended before the prctl sends no signal.
  if (options.parent_death_signal != 0 &&
      (prctl(PR_SET_PDEATHSIG, options.parent_death_signal) != 0 || getppid() != parent)) {
    _exit(EXIT_FAILURE);
  }
  return 0;
}

Result<pid_t> start_program(const std::vector<std::string>& arguments, const ProgramOptions& options) {
  const std::vector<char*> argument_array = build_argument_array(arguments);
  const std::vector<char*> environment_array = build_environment_array(options.environment_variable);
  auto error_pipe = create_pipe();
  if (!error_pipe) return forward_error(error_pipe);
  Result<pid_t> pid = fork_child(options.child);
  if (!pid) return pid;
  if (*pid == 0)
    execute_program(argument_array.data(), environment_array.data(), options, error_pipe->second.get());
  error_pipe->second.reset();
  int code = 0;
  if (TEMP_FAILURE_RETRY(read(error_pipe->first.get(), &code, sizeof code)) <= 0) return pid;
  wait_for_child(*pid);
  return tl::unexpected(make_execution_error(arguments, code));
}

Error replace_program(const std::vector<std::string>& arguments) {
  execvp(arguments.front().c_str(), build_argument_array(arguments).data());
  return make_execution_error(arguments, errno);
}

int wait_for_child(pid_t pid) {
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
  return status;
}

}  // namespace tgfs
