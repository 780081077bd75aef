#include "filter/plugin/plugin_process.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>
#include <cstring>

#include "base/common/isolated_fork.h"
#include "base/common/socket_message.h"
#include "filter/plugin/plugin_library.h"

namespace tgfs {
namespace {

// For a plug-in that blocks SIGALRM or stops its process.
constexpr timeval kSocketTimeout{3 * kPluginTimeout.count(), 0};

// In the child.
constexpr int kSocketDescriptor = STDERR_FILENO + 1;
constexpr int kPipeDescriptor = kSocketDescriptor + 1;

constexpr size_t kMaxIdleBufferBytes = size_t{2} << 20;

// Answers requests until the daemon closes `socket`. SIGALRM ends a plug-in that exceeds its time.
void serve_plugin(const std::string& path, int socket) noexcept {
  ::alarm(kPluginTimeout.count());
  const PluginLibrary library(path);
  ::alarm(0);
  std::string buffer;
  while (
      const auto request =
          receive_socket_message(socket, buffer, buffer.max_size()).and_then(decode_value<PluginRequest>)) {
    ::alarm(kPluginTimeout.count());
    const PluginReply reply = library.handle_request(*request);
    ::alarm(0);
    if (!send_socket_message(socket, encode_value(reply))) return;
  }
}

// Makes the kernel kill this process when the write end of `pipe` closes.
void arm_lifetime_pipe(int pipe) {
  ::fcntl(pipe, F_SETOWN, ::getpid());
  ::fcntl(pipe, F_SETSIG, SIGKILL);
  ::fcntl(pipe, F_SETFL, O_ASYNC);
}

// Runs after fork(2). glibc reinitializes the locks of malloc, stdio and the dynamic loader in the child, so
// this is safe in a daemon that has other threads.
[[noreturn]] void run_child(const std::string& path) {
  for (const int descriptor : {kSocketDescriptor, kPipeDescriptor}) ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  arm_lifetime_pipe(kPipeDescriptor);
  ::prctl(PR_SET_NAME, "tgfs-filter");
  const rlimit no_core_files{};  // Every node would write one.
  ::setrlimit(RLIMIT_CORE, &no_core_files);
  for (const int number : {SIGALRM, SIGHUP, SIGINT, SIGSEGV, SIGTERM}) std::signal(number, SIG_DFL);
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  // If the plug-in calls exit(3), the daemon's static destructors must not run.
  ::on_exit([](int status, void* /*argument*/) { ::_exit(status); }, nullptr);
  serve_plugin(path, kSocketDescriptor);
  ::_exit(EXIT_SUCCESS);
}

tl::unexpected<Error> make_termination_error(int wait_status) {
  if (WIFEXITED(wait_status))
    return make_error(EOWNERDEAD, "exited with status {}", WEXITSTATUS(wait_status));
  if (WTERMSIG(wait_status) == SIGALRM) {
    return make_error(ETIMEDOUT, "exceeded the time limit of {} s", kPluginTimeout.count());
  }
  return make_error(EOWNERDEAD, "crashed: {}", ::strsignal(WTERMSIG(wait_status)));
}

}  // namespace

bool PluginProcess::is_running() const {
  pollfd hangup{socket_.get()};
  return socket_ && ::poll(&hangup, 1, 0) <= 0;
}

Result<PluginReply> PluginProcess::send_request(const PluginRequest& request) {
  buffer_.clear();
  ByteWriter(buffer_).write(request);
  auto reply =
      send_socket_message(socket_.get(), buffer_)
          .and_then([&] { return receive_socket_message(socket_.get(), buffer_, 2 * kMaxPluginResultBytes); })
          .and_then(decode_value<PluginReply>);
  if (buffer_.capacity() > kMaxIdleBufferBytes) std::string().swap(buffer_);
  if (reply) return reply;
  const int wait_status = stop_process();
  const int code = reply.error().code;
  if (code == EAGAIN) return make_termination_error(W_EXITCODE(0, SIGALRM));
  if (code == EPIPE || code == ECONNRESET) return make_termination_error(wait_status);
  return reply;
}

Status PluginProcess::start_process(const std::string& path) {
  stop_process();
  auto sockets = create_socket_pair(SOCK_STREAM);
  if (!sockets) return forward_error(sockets);
  auto& [parent_socket, child_socket] = *sockets;
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    ::setsockopt(parent_socket.get(), SOL_SOCKET, option, &kSocketTimeout, sizeof kSocketTimeout);
  }
  auto pipe = create_pipe();
  if (!pipe) return forward_error(pipe);
  auto& [read_end, write_end] = *pipe;
  const auto descriptors = std::to_array<PassedDescriptor>({{STDOUT_FILENO, STDOUT_FILENO},
                                                            {STDERR_FILENO, STDERR_FILENO},
                                                            {child_socket.get(), kSocketDescriptor},
                                                            {read_end.get(), kPipeDescriptor}});
  const Result<pid_t> pid = fork_isolated_child({}, descriptors, [&] { run_child(path); });
  if (!pid) return pid.error().code == EAGAIN ? make_pid_limit_error("process") : forward_error(pid);
  pid_ = *pid;
  lifetime_pipe_ = std::move(write_end);
  socket_ = std::move(parent_socket);
  return {};
}

int PluginProcess::stop_process() {
  int wait_status = 0;
  if (!socket_) return wait_status;
  ::kill(pid_, SIGKILL);  // Does not change the status of a process that is already exiting.
  TEMP_FAILURE_RETRY(::waitpid(pid_, &wait_status, 0));
  socket_.reset();
  lifetime_pipe_.reset();
  std::string().swap(buffer_);
  return wait_status;
}

}  // namespace tgfs
