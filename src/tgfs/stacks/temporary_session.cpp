#include "tgfs/stacks/temporary_session.h"

#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/wait.h>

#include <algorithm>
#include <filesystem>

#include "base/common/child_process.h"
#include "base/common/file_descriptor.h"
#include "runtime/session/session_directory.h"
#include "runtime/session/trusted_path.h"
#include "tgfs/stacks/cleanup_process.h"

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

struct TemporarySession {
  std::string directory;
  std::unique_ptr<CleanupProcess> cleanup;  // Runs `tgfs down` and then removes `directory`.
};

// A file system without a limit reports a total of 0.
bool is_file_system_full(const char* path) {
  constexpr uint64_t kMinFreeBytes = 128 << 10;
  constexpr uint64_t kMinFreeInodeCount = 32;
  struct statvfs status {};
  return statvfs(path, &status) == 0 &&
         ((status.f_blocks > 0 && status.f_bavail * status.f_frsize < kMinFreeBytes) ||
          (status.f_files > 0 && status.f_favail < kMinFreeInodeCount));
}

// In a container, /tmp can be read-only or lack the sticky bit. Returns the error of /tmp if no parent is
// usable.
Result<std::string> create_private_directory(bool needs_free_space) {
  Status first_status;
  for (const char* parent :
       std::initializer_list<const char*>{"/tmp", std::getenv("TMPDIR"), "/var/tmp", "/dev/shm"}) {
    if (parent == nullptr || parent[0] != '/' || (needs_free_space && is_file_system_full(parent))) continue;
    std::string path = fmt::format("{}/tgfs-stacks-XXXXXX", parent);
    const bool is_created = mkdtemp(path.data()) != nullptr;
    const Status status =
        is_created ? check_private_directory(path, "session directory") : make_system_error(path);
    if (status) return path;
    if (is_created) rmdir(path.c_str());
    if (first_status) first_status = status;
  }
  return forward_error(first_status);
}

Result<TemporarySession> start_temporary_session(std::vector<std::string> launch_arguments) {
  Result<std::string> created = create_private_directory(/*needs_free_space=*/true);
  if (!created) created = create_private_directory(/*needs_free_space=*/false);
  if (!created) return forward_error(created);
  const std::string& directory = *created;
  auto cleanup = CleanupProcess::start([&] {
    Status status = run_subcommand("down", directory, {});
    // Only this state can resume the processes on a host that has not confirmed.
    if (const auto session = SessionDirectory::open(directory);
        session && session->has_state(SavedState::kLaunchRecord)) {
      print_diagnostic(
          fmt::format("the temporary session has not ended; run `tgfs down --session {}`", directory));
      return status;
    }
    std::error_code error;
    std::filesystem::remove_all(directory, error);
    return status;
  });
  if (!cleanup) return forward_error(cleanup);
  if (const Status status = run_subcommand("up", directory, std::move(launch_arguments)); !status)
    return forward_error(status);
  return TemporarySession{directory, std::move(*cleanup)};
}

}  // namespace

Result<ExitStatus> run_in_session(const CommandContext& context, std::vector<std::string> launch_arguments,
                                  const SessionAction& action) {
  if (launch_arguments.empty()) {
    auto session = client::Session::connect(context.session_directory);
    if (session) return action(*session, context.session_directory);
    if (session.error().code != ECONNREFUSED) return forward_error(session);
  }
  const bool has_hosts = std::ranges::any_of(launch_arguments, [](const std::string& argument) {
    return argument == "--hosts" || argument == "--hostfile" || argument == "--kubernetes" ||
           (argument.starts_with("--") && argument.ends_with("-job"));
  });
  if (const char* slurm_job = std::getenv("SLURM_JOB_ID"); slurm_job != nullptr && !has_hosts)
    launch_arguments.insert(launch_arguments.end(), {"--slurm-job", slurm_job});
  const auto temporary = start_temporary_session(std::move(launch_arguments));
  if (!temporary) return forward_error(temporary);
  auto session = client::Session::connect(temporary->directory);
  if (!session) return forward_error(session);
  return action(*session, temporary->directory);
}

std::string read_session_id(const std::string& session_directory) {
  // Each front end creates the socket anew.
  const auto directory = SessionDirectory::open(session_directory);
  struct stat status {};
  if (!directory || stat(directory->get_socket_path().c_str(), &status) != 0) return "";
  return fmt::format("{:x}-{:x}-{:x}", status.st_ino, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

void add_launch_options(CLI::App& command, std::vector<std::string>& launch_arguments) {
  static constexpr const char* kGroup = "Temporary session (see `tgfs up`)";
  const auto add_option = [&](const std::string& name, const char* type_name, const char* description) {
    const auto append_argument = [&launch_arguments, name](const std::string& value) {
      launch_arguments.insert(launch_arguments.end(), {name, value});
    };
    command.add_option_function<std::string>(name, append_argument, description)
        ->type_name(type_name)
        ->group(kGroup);
  };
  add_option("--hosts", "SET", "The job's hosts.");
  add_option("--hostfile", "FILE", "The job's host file.");
  add_option("--slurm-job", "ID", "The Slurm job. Default for a temporary session: $SLURM_JOB_ID.");
  add_option("--flux-job", "ID", "The Flux job.");
  add_option("--pbs-job", "ID", "The PBS job.");
  add_option("--lsf-job", "ID", "The LSF job.");
  add_option("--kubernetes", "SELECTOR", "The labels of the job's pods.");
  add_option("--namespace", "NAME", "The pods' namespace.");
  add_option("--container", "NAME", "The job's container.");
  add_option("--launcher", "ssh|srun", "How to start the daemons.");
  add_option("--launcher-command", "TEMPLATE", "Runs the appended command on {host}.");
  add_option("--front-end-host", "HOST", "The one of the hosts that runs the front end.");
  add_option("--network", "CIDR", "The network of the daemons.");
  add_option("--remote-tgfs", "PATH", "The tgfs program on the hosts.");
  command
      .add_flag_callback(
          "--copy-programs", [&launch_arguments] { launch_arguments.emplace_back("--copy-programs"); },
          "Copies tgfs to the hosts.")
      ->group(kGroup);
}

}  // namespace tgfs::stacks
