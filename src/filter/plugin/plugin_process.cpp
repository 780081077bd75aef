#include "filter/plugin/plugin_process.h"

#include <elf.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>
#include <cstring>
#include <thread>

#include "base/common/digest.h"
#include "base/common/file_version.h"
#include "base/common/isolated_fork.h"
#include "base/common/socket_message.h"
#include "base/common/thread_pool.h"
#include "filter/plugin/plugin_library.h"

namespace tgfs {
namespace {

// For a plug-in that blocks SIGALRM or stops its process.
constexpr timeval kSocketTimeout{3 * kPluginTimeout.count(), 0};

// In the child.
constexpr int kSocketDescriptor = STDERR_FILENO + 1;
constexpr int kPipeDescriptor = kSocketDescriptor + 1;

constexpr size_t kMaxIdleBufferBytes = size_t{2} << 20;

constexpr Duration kBlockedExitTimeout = std::chrono::milliseconds(200);

// Of a file with a build ID.
constexpr size_t kMaxDigestedBytes = 64 << 10;

PluginBuild read_build(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  std::string bytes(kMaxDigestedBytes, '\0');
  const ssize_t size = TEMP_FAILURE_RETRY(pread(file.get(), bytes.data(), bytes.size(), 0));
  if (size <= 0) return {};
  Elf64_Ehdr header{};
  bytes.copy(reinterpret_cast<char*>(&header), sizeof header);
  bytes.resize(size);
  constexpr std::string_view kBuildIdNote("\3\0\0\0GNU\0", 8);  // Its type and name.
  if (bytes.find(kBuildIdNote) == std::string::npos) bytes = read_file(path).value_or(bytes);
  return {compute_digest(bytes).low, header.e_machine};
}

// Answers requests until the daemon closes `socket`. SIGALRM ends a plug-in that exceeds its time.
void serve_plugin(const std::string& path, int socket) noexcept {
  ::alarm(kPluginTimeout.count());
  const FileVersion version = read_plugin_version(path);
  const PluginBuild build = read_build(path);
  const PluginLibrary library(path);
  const bool is_replaced = read_plugin_version(path) != version && read_build(path) != build;
  ::alarm(0);
  std::string buffer;
  while (
      const auto request =
          receive_socket_message(socket, buffer, buffer.max_size()).and_then(decode_value<PluginRequest>)) {
    ::alarm(kPluginTimeout.count());
    PluginReply reply =
        is_replaced ? PluginReply{make_replacement_error().value()} : library.handle_request(*request);
    reply.version = version;
    reply.build = build;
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

bool is_runnable(pid_t pid) {
  const std::string stat = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  return std::string_view(stat).substr(stat.rfind(')') + 1).starts_with(" R");
}

// The caller may be an event loop, and an exit can block on a file that the plug-in has opened.
int reap_killed_process(pid_t pid) {
  constexpr Duration kPollInterval = std::chrono::microseconds(500);
  int wait_status = W_EXITCODE(0, SIGKILL);
  for (Duration blocked_time{}; ::waitpid(pid, &wait_status, WNOHANG) == 0;
       std::this_thread::sleep_for(kPollInterval)) {
    if (is_runnable(pid) || (blocked_time += kPollInterval) < kBlockedExitTimeout) continue;
    get_background_threads().submit_job([pid] { TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0)); });
    break;
  }
  return wait_status;
}

bool is_regular_file(int descriptor) {
  struct statx status {};
  return ::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 &&
         S_ISREG(status.stx_mode);
}

}  // namespace

FileVersion read_plugin_version(const std::string& path) {
  struct stat file {};
  ::stat(path.c_str(), &file);  // After a failure, a new process reports the cause.
  return make_file_version(file);
}

tl::unexpected<Error> make_replacement_error() {
  return make_error(EAGAIN, "its file was replaced, and this read has used both builds; read again");
}

void PluginProcess::forward_output() {
  for (const auto& [stream, buffer] : output_buffers_) {
    const off_t size = ::lseek(buffer.get(), 0, SEEK_END);
    if (size <= 0) continue;
    std::array<char, 4096> bytes{};
    for (off_t offset = 0; offset < size; offset += bytes.size()) {
      std::string_view text(bytes.data(),
                            std::max<ssize_t>(::pread(buffer.get(), bytes.data(), bytes.size(), offset), 0));
      if (!write_all(stream, text)) break;
    }
    std::ignore = ::ftruncate(buffer.get(), 0);
    ::lseek(buffer.get(), 0, SEEK_SET);
  }
}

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
  forward_output();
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
  auto descriptors = std::to_array<PassedDescriptor>({{STDOUT_FILENO, STDOUT_FILENO},
                                                      {STDERR_FILENO, STDERR_FILENO},
                                                      {child_socket.get(), kSocketDescriptor},
                                                      {read_end.get(), kPipeDescriptor}});
  for (PassedDescriptor& passed : std::span(descriptors).first(2)) {
    FileDescriptor buffer(is_regular_file(passed.source) ? ::memfd_create("tgfs-filter", MFD_CLOEXEC) : -1);
    if (buffer) passed.source = (output_buffers_[passed.target] = std::move(buffer)).get();
  }
  make_file_version({});  // The child must not inherit the unfinished initialization of its static variable.
  const Result<pid_t> pid = fork_isolated_child({}, descriptors, [&] { run_child(path); });
  if (!pid) return pid.error().code == EAGAIN ? make_pid_limit_error("process") : forward_error(pid);
  pid_ = *pid;
  lifetime_pipe_ = std::move(write_end);
  socket_ = std::move(parent_socket);
  return {};
}

int PluginProcess::stop_process() {
  if (!socket_) return 0;
  ::kill(pid_, SIGKILL);  // Does not change the status of a process that is already exiting.
  const int wait_status = reap_killed_process(pid_);
  output_buffers_.clear();
  socket_.reset();
  lifetime_pipe_.reset();
  std::string().swap(buffer_);
  return wait_status;
}

}  // namespace tgfs
