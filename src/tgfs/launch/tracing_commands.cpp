// `tgfs allow-tracing`, and the hidden subcommand that it starts.
#include <sys/prctl.h>

#include <filesystem>

#include "base/common/child_process.h"
#include "base/common/process_state.h"
#include "provider/process/capture/trace_refusal.h"
#include "provider/process/polling.h"
#include "runtime/anchor/protocol.h"
#include "runtime/anchor/server.h"
#include "runtime/session/job_signals.h"
#include "tgfs/launch/commands.h"
#include "tgfs/launch/session_processes.h"

namespace tgfs {
namespace {

constexpr Duration kAnchorTimeout = std::chrono::seconds(30);

// The anchor is no child of the rank, which may wait for all its children, and has none of its variables.
void start_anchor(const FileDescriptor& socket) {
  const Result<pid_t> pid = fork_child({});
  if (pid != 0) return static_cast<void>(pid.map(wait_for_child));
  clearenv();
  const int null_device = open("/dev/null", O_WRONLY);
  std::ignore = start_program(
      {get_tgfs_path(), "anchor"},
      {.child = {.has_own_session = true}, .streams = {socket.get(), null_device, null_device}});
  _exit(EXIT_SUCCESS);
}

// Returns EAGAIN if the anchor is starting or exiting.
Status try_grant() {
  const auto anchor = process::connect_to_anchor();
  if (!anchor) process::bind_anchor_socket().map(start_anchor);
  // After its reply, the anchor stays until this process has exited. One that is suspended with another job
  // finds the request when it continues.
  std::optional<pid_t> pid;
  if (anchor && process::send_anchor_request(*anchor, {}))
    pid = is_process_stopped(anchor->pid) ? anchor->pid : process::receive_anchor_reply(*anchor);
  if (!pid)
    return make_error(EAGAIN, "the tracing anchor did not reply within {}", format_duration(kAnchorTimeout));
  if (prctl(PR_SET_PTRACER, *pid != 0 ? *pid : anchor->pid) != 0) return make_system_error("PR_SET_PTRACER");
  return {};
}

Result<ExitStatus> run_with_tracing_allowed(std::vector<std::string> arguments) {
  if (!arguments.empty() && arguments[0] == "--") arguments.erase(arguments.begin());
  if (arguments.empty()) return make_error(EINVAL, "allow-tracing needs a program and its arguments");
  Status status;
  if (process::read_ptrace_scope() == process::kRelationalPtraceScope)
    process::wait_until(kAnchorTimeout,
                        [&] { return (status = try_grant()) || status.error().code != EAGAIN; });
  // The job matters more than its stacks.
  if (!status) print_diagnostic(fmt::format("running without tracing: {}", status.error().message));
  return tl::unexpected(replace_program(arguments));
}

}  // namespace

void add_tracing_commands(CommandLine& command_line) {
  auto command = std::make_shared<CLI::App*>();
  *command = &command_line.add_command(
      "allow-tracing",
      "Runs a rank so that a later session can read it under Yama: mpirun tgfs allow-tracing PROGRAM...",
      [command](const CommandContext& /*context*/) {
        return run_with_tracing_allowed((*command)->remaining());
      });
  // CLI11 passes the program's arguments on unchanged only if no positional takes them, but accepts a leading
  // `--` only if there is one.
  (*command)->prefix_command()->validate_positionals();
  (*command)->add_option("PROGRAM", "The program, and then its arguments.")->check(!CLI::Validator());
  command_line
      .add_command(
          "anchor", "Starts the node servers that may trace this host's ranks.",
          [](const CommandContext& /*context*/) {
            ignore_job_signals();
            const auto daemon_path = std::filesystem::path(get_tgfs_path()).replace_filename("tgfsd");
            return process::run_tracing_anchor(daemon_path).map([] { return ExitStatus::kComplete; });
          })
      .group("");
}

}  // namespace tgfs
