#include "filter/plugin_process.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>
#include <cstring>

#include "filter/plugin_server.h"

namespace tgfs {
namespace {

constexpr Duration kIdleTimeout = std::chrono::seconds(5);
// For a plug-in that blocks SIGALRM or stops its process.
constexpr timeval kSocketTimeout{3 * kPluginTimeout.count(), 0};

// Returns whether a tenth of the host's PIDs are free. A large simulated cluster has too few for a lasting
// plug-in process beside every daemon; see journal/plugin-isolation.md.
bool has_spare_pids() {
  static const long max_pid_count = std::atol(read_file("/proc/sys/kernel/pid_max").value_or("").c_str());
  const std::string load = read_file("/proc/loadavg").value_or("");
  const long task_count = std::atol(&load[load.find('/') + 1]);
  return task_count <= max_pid_count - max_pid_count / 10;
}

// Runs after fork(2). glibc reinitializes the locks of malloc, stdio and the dynamic loader in the child, so
// this is safe in a daemon that has other threads.
[[noreturn]] void run_child(const std::string& path, int socket) {
  constexpr int kSocketDescriptor = STDERR_FILENO + 1;
  ::dup2(socket, kSocketDescriptor);
  ::fcntl(kSocketDescriptor, F_SETFD, FD_CLOEXEC);
  ::closefrom(kSocketDescriptor + 1);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::prctl(PR_SET_NAME, "tgfs-filter");
  const rlimit no_core_files{};  // Every node would write one.
  ::setrlimit(RLIMIT_CORE, &no_core_files);
  for (const int number : {SIGALRM, SIGHUP, SIGINT, SIGSEGV, SIGTERM}) std::signal(number, SIG_DFL);
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  serve_plugin(path, kSocketDescriptor);
  ::_exit(EXIT_SUCCESS);
}

tl::unexpected<Error> explain_failure(const Error& transfer_error, int wait_status) {
  if (transfer_error.code == EAGAIN || (WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGALRM)) {
    return make_error(ETIMEDOUT, "exceeded the time limit of {} s", kPluginTimeout.count());
  }
  if (transfer_error.code != EPIPE && transfer_error.code != ECONNRESET)
    return tl::unexpected(transfer_error);
  if (WIFEXITED(wait_status))
    return make_error(EOWNERDEAD, "exited with status {}", WEXITSTATUS(wait_status));
  return make_error(EOWNERDEAD, "crashed: {}", ::strsignal(WTERMSIG(wait_status)));
}

}  // namespace

Result<PluginReply> PluginProcess::send_request(const PluginRequest& request) {
  idle_since_.reset();
  // A process that was killed while idle is replaced.
  if (pollfd hangup{socket_.get()}; ::poll(&hangup, 1, 0) > 0) stop_process();
  const bool should_keep_process = socket_ || has_spare_pids();
  if (!socket_) {
    if (const Status status = start_process(); !status) return forward_error(status);
  }
  buffer_.clear();
  ByteWriter(buffer_).write(request);
  auto reply =
      send_plugin_message(socket_.get(), buffer_)
          .and_then([&] { return receive_plugin_message(socket_.get(), buffer_, 2 * kMaxPluginResultBytes); })
          .and_then(decode_value<PluginReply>);
  if (!reply) return explain_failure(reply.error(), stop_process());
  // After an error, the next request loads the file again, which its author may have rebuilt.
  if (reply->error || !should_keep_process) stop_process();
  if (reply->error) return tl::unexpected(*reply->error);
  return reply;
}

void PluginProcess::stop_if_idle(TimePoint now) {
  if (!idle_since_) idle_since_ = now;
  if (now - *idle_since_ >= kIdleTimeout) stop_process();
}

Status PluginProcess::start_process() {
  int descriptors[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors) != 0) {
    return make_system_error("cannot create a socket");
  }
  FileDescriptor parent_socket(descriptors[0]);
  const FileDescriptor child_socket(descriptors[1]);
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    ::setsockopt(parent_socket.get(), SOL_SOCKET, option, &kSocketTimeout, sizeof kSocketTimeout);
  }
  pid_ = ::fork();
  if (pid_ < 0) return make_system_error("cannot start a process");
  if (pid_ == 0) run_child(path_, child_socket.get());
  socket_ = std::move(parent_socket);
  return {};
}

int PluginProcess::stop_process() {
  int wait_status = 0;
  if (!socket_) return wait_status;
  ::kill(pid_, SIGKILL);  // Does not change the status of a process that is already exiting.
  TEMP_FAILURE_RETRY(::waitpid(pid_, &wait_status, 0));
  socket_.reset();
  std::string().swap(buffer_);
  return wait_status;
}

}  // namespace tgfs
