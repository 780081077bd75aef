#include "tgfs/stacks/temporary_session.h"

#include <sys/wait.h>

#include <filesystem>

#include "base/common/child_process.h"
#include "base/common/file_descriptor.h"
#include "tgfs/command/command.h"

namespace tgfs::stacks {
namespace {

// Runs this program with `arguments`. Its diagnostics are shown, and its standard output is discarded.
Status run_subcommand(const std::string& name, const std::string& session_directory,
                      std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"/proc/self/exe", name, "--session", session_directory});
  const FileDescriptor null_device(open("/dev/null", O_WRONLY | O_CLOEXEC));
  // An interrupted `tgfs up` ends the daemons that it has started.
  const auto pid = start_program(
      arguments, {.child = {.parent_death_signal = SIGTERM}, .streams = {-1, null_device.get(), -1}});
  if (!pid) return forward_error(pid);
  const int wait_status = wait_for_child(*pid);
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
