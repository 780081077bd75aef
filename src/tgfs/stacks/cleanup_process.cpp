#include "tgfs/stacks/cleanup_process.h"

#include <poll.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>

#include "base/common/child_process.h"
#include "tgfs/command/command.h"

namespace tgfs::stacks {
namespace {

constexpr std::array kTerminationSignals = {SIGINT, SIGTERM, SIGHUP, SIGPIPE};

std::atomic<CleanupProcess*> latest_process = nullptr;

void handle_termination(int signal_number) {
  while (CleanupProcess* process = latest_process) process->finish();
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

[[noreturn]] void run_child(const FileDescriptor& pipe, const std::function<Status()>& action,
                            const PeriodicTask& task) {
  for (const int signal_number : kTerminationSignals) std::signal(signal_number, SIG_IGN);
  pollfd request{pipe.get(), POLLIN};
  while (TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(task.interval.count()))) == 0) task.run();
  const Status status = action();
  if (!status) print_diagnostic(status.error().message);
  _exit(status ? 0 : 1);
}

}  // namespace

Result<std::unique_ptr<CleanupProcess>> CleanupProcess::start(const std::function<Status()>& action,
                                                              const PeriodicTask& task) {
  auto pipe = create_pipe();
  if (!pipe) return forward_error(pipe);
  auto& [read_end, write_end] = *pipe;
  // The child leaves the terminal's foreground process group.
  const Result<pid_t> pid = fork_child({.has_own_session = true});
  if (!pid) return forward_error(pid);
  if (*pid == 0) {
    // The child keeps the write ends of earlier objects, so their actions wait for its exit.
    write_end.reset();
    run_child(read_end, action, task);
  }
  auto process = std::make_unique<CleanupProcess>();
  process->pid_ = *pid;
  process->pipe_ = std::move(write_end);
  process->previous_ = latest_process;
  latest_process = process.get();
  for (const int signal_number : kTerminationSignals) {
    if (std::signal(signal_number, handle_termination) == SIG_IGN) std::signal(signal_number, SIG_IGN);
  }
  return process;
}

bool CleanupProcess::finish() {
  if (latest_process == this) {
    pipe_.reset();
    exit_status_ = wait_for_child(pid_);
    latest_process = previous_;
  }
  return exit_status_ == 0;
}

}  // namespace tgfs::stacks
