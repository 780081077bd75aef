#include "tgfs/stacks/temporary_session.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <filesystem>

#include "tgfs/command/command.h"

namespace tgfs::stacks {
namespace {

// Runs this program with `arguments`. Its diagnostics are shown, and its standard output is discarded.
Status run_subcommand(const std::string& name, const std::string& session_directory,
                      std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"tgfs", name, "--session", session_directory});
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
  const pid_t pid = fork();
  if (pid < 0) return make_system_error("fork");
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGTERM);  // An interrupted `tgfs up` ends the daemons that it has started.
    dup2(open("/dev/null", O_WRONLY | O_CLOEXEC), STDOUT_FILENO);
    execv("/proc/self/exe", pointers.data());
    _exit(static_cast<int>(ExitStatus::kError));
  }
  int wait_status = 0;
  TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0));
  const auto status =
      WIFEXITED(wait_status) ? static_cast<ExitStatus>(WEXITSTATUS(wait_status)) : ExitStatus::kError;
  if (status == ExitStatus::kComplete || status == ExitStatus::kPartial) return {};
  return make_error(EIO, "`tgfs {}` failed for the temporary session", name);
}

}  // namespace

Result<TemporarySession> start_temporary_session(std::vector<std::string> launch_arguments) {
  std::string directory = "/tmp/tgfs-stacks-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return make_system_error(directory);
  auto cleanup = CleanupProcess::start([&] {
    Status status = run_subcommand("down", directory, {});
    std::error_code error;
    std::filesystem::remove_all(directory, error);
    return status;
  });
  if (!cleanup) return forward_error(cleanup);
  if (const Status status = run_subcommand("up", directory, std::move(launch_arguments)); !status)
    return forward_error(status);
  return TemporarySession{directory, std::move(*cleanup)};
}

}  // namespace tgfs::stacks
