#include "tgfsd/process_setup.h"

#include <sched.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <tuple>

#include "base/common/child_process.h"
#include "base/common/text.h"
#include "runtime/session/job_signals.h"

namespace tgfs {
namespace {

[[noreturn]] void exit_with_child_readiness(pid_t child, const FileDescriptor& pipe) {
  char byte = 0;
  if (read(pipe.get(), &byte, 1) == 1) _exit(EXIT_SUCCESS);
  const int status = wait_for_child(child);
  if (WIFSIGNALED(status))
    print_error(fmt::format("ended by signal {} before it was ready", WTERMSIG(status)));
  _exit(EXIT_FAILURE);
}

// Unlike fmt::print, does not throw if the reader has gone.
void write_line(std::FILE* stream, std::string_view text) {
  std::fputs((escape_control_characters(text) + '\n').c_str(), stream);
  std::fflush(stream);
}

}  // namespace

void print_error(std::string_view message) { write_line(stderr, fmt::format("tgfsd: {}", message)); }

void write_log(std::string_view daemon_name, std::string_view message) {
  std::fputs(format_log_line(daemon_name, message).c_str(), stderr);
}

Result<FileDescriptor> open_signal_descriptor(std::initializer_list<int> other_signals) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT}) sigaddset(&signals, number);
  for (const int number : other_signals) sigaddset(&signals, number);
  // The kernel queues a blocked signal even if it is ignored, as SIGHUP is under `nohup`.
  struct sigaction hangup {};
  if (sigaction(SIGHUP, nullptr, &hangup) == 0 && hangup.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
  ignore_job_signals();
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  FileDescriptor descriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!descriptor) return make_system_error("cannot create a signalfd");
  return descriptor;
}

int read_signal(const FileDescriptor& signal_descriptor) {
  signalfd_siginfo information{};
  if (read(signal_descriptor.get(), &information, sizeof information) <= 0) return 0;
  if (information.ssi_signo != SIGCHLD && is_slurm_step_daemon(static_cast<pid_t>(information.ssi_pid))) {
    log_event("ignored signal {}, which Slurm sent to the job", information.ssi_signo);
    return 0;
  }
  return static_cast<int>(information.ssi_signo);
}

void reserve_descriptors(int descriptor_count) {
  const int64_t highest_descriptor = std::min<int64_t>(descriptor_count, sysconf(_SC_OPEN_MAX)) - 1;
  const FileDescriptor copy(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(highest_descriptor)));
}

void request_prompt_wakeups() {
  // `struct sched_attr`, which glibc declares only from version 2.41 on.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  // At most the default of 0.7 to 3 ms. With the minimum of 0.1 ms, captures are preempted halfway.
  attributes.runtime_ns = 700'000;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

Status Startup::detach() {
  closefrom(STDERR_FILENO + 1);
  auto pipe = create_pipe();
  if (!pipe) return forward_error(pipe);
  auto& [read_end, write_end] = *pipe;
  parent_pipe_ = std::move(write_end);
  const Result<pid_t> child = fork_child({.has_own_session = true});
  if (!child) return forward_error(child);
  if (*child > 0) {
    parent_pipe_.reset();
    exit_with_child_readiness(*child, read_end);
  }
  is_detached_ = true;
  return {};
}

Status Startup::open_log_file(const std::string& path) {
  return tgfs::open_log_file(path).map([&](FileDescriptor file) {
    log_file_ = std::move(file);
    log_path_ = std::filesystem::absolute(path);
  });
}

void Startup::report_ready(std::string_view address) {
  write_line(stdout, fmt::format("ready {}", address));
  const FileDescriptor pipe = std::move(parent_pipe_);
  release_caller();
  if (log_ != nullptr) log_->start_output(log_path_);
  if (pipe) std::ignore = write(pipe.get(), "", 1);
}

void Startup::release_caller() {
  parent_pipe_.reset();
  if (is_detached_) {
    const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
    for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_device.get(), stream);
    std::ignore = chdir("/");
  }
  if (log_file_) dup2(log_file_.get(), STDERR_FILENO);
  log_file_.reset();
}

}  // namespace tgfs
