#include "base/common/isolated_fork.h"

#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <cstring>
#include <mutex>
#include <optional>
#include <thread>

#include "base/common/file_descriptor.h"

namespace tgfs {
namespace {

constexpr size_t kMaxDescriptorCount = 8;
constexpr unsigned kCloseRangeUnshare = 2;

struct Request {
  const ChildOptions& options;
  std::vector<PassedDescriptor> descriptors;
  const std::function<void()>& run_child;
  sigset_t signal_mask{};
  std::optional<Result<pid_t>> result;
};

struct DescriptorMessage {
  explicit DescriptorMessage(size_t count)
      : header{.msg_iov = &data,
               .msg_iovlen = 1,
               .msg_control = control.data(),
               .msg_controllen = CMSG_SPACE(count * sizeof(int))} {}

  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> control{};
  msghdr header;
};

[[noreturn]] void enter_child(const Request& request, std::span<int> descriptors) {
  int end = STDERR_FILENO + 1;
  for (const PassedDescriptor& passed : request.descriptors) end = std::max(end, passed.target + 1);
  for (int& descriptor : descriptors) descriptor = fcntl(descriptor, F_DUPFD, end);
  for (int descriptor = 0; descriptor < end; ++descriptor) close(descriptor);
  for (int stream = 0; stream <= STDERR_FILENO; ++stream) open("/dev/null", O_RDWR);
  for (size_t index = 0; index < descriptors.size(); ++index) {
    if (dup2(descriptors[index], request.descriptors[index].target) < 0) _exit(EXIT_FAILURE);
  }
  closefrom(end);
  pthread_sigmask(SIG_SETMASK, &request.signal_mask, nullptr);
  request.run_child();
  _exit(EXIT_FAILURE);
}

// The thread uses its descriptors through syscall(2), because a sanitizer assumes one table for all threads.
class ForkThread {
 public:
  Status start() try {
    const std::lock_guard caller_lock(caller_mutex_);
    if (socket_) return {};
    auto sockets = create_socket_pair(SOCK_SEQPACKET);
    if (!sockets) return forward_error(sockets);
    std::thread(&ForkThread::serve_requests, this, sockets->second.get()).detach();
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return has_own_table_.has_value(); });
    socket_ = std::move(sockets->first);
    if (!*has_own_table_) sockets->second.release();
    return {};
  } catch (const std::system_error&) {
    return make_pid_limit_error("thread");
  }

  Result<pid_t> submit_request(Request& request) {
    const std::lock_guard caller_lock(caller_mutex_);
    const size_t count = request.descriptors.size();
    DescriptorMessage message(count);
    cmsghdr* control = CMSG_FIRSTHDR(&message.header);
    *control = {CMSG_LEN(count * sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    for (size_t index = 0; index < count; ++index)
      std::memcpy(CMSG_DATA(control) + index * sizeof(int), &request.descriptors[index].source, sizeof(int));
    if (TEMP_FAILURE_RETRY(sendmsg(socket_.get(), &message.header, MSG_NOSIGNAL)) < 0)
      return make_system_error("cannot pass descriptors to a child process");
    std::unique_lock lock(mutex_);
    request_ = &request;
    changed_.notify_all();
    changed_.wait(lock, [&] { return request.result.has_value(); });
    return *request.result;
  }

  const pid_t process_id = getpid();

 private:
  void serve_requests(int socket) {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
    // Containers refuse `unshare`, and close_range needs Linux 5.9. Without both, each child closes its
    // copies.
    const bool has_own_table =
        syscall(SYS_close_range, socket + 1, ~0U, kCloseRangeUnshare) == 0 || unshare(CLONE_FILES) == 0;
    if (has_own_table) closefrom(socket + 1);
    for (int descriptor = 0; has_own_table && descriptor < socket; ++descriptor)
      syscall(SYS_close, descriptor);
    std::unique_lock lock(mutex_);
    has_own_table_ = has_own_table;
    while (true) {
      changed_.notify_all();
      changed_.wait(lock, [this] { return request_ != nullptr; });
      Request& request = *std::exchange(request_, nullptr);
      request.result = fork_for_request(socket, request);
    }
  }

  static Result<pid_t> fork_for_request(int socket, const Request& request) {
    DescriptorMessage message(kMaxDescriptorCount);
    if (syscall(SYS_recvmsg, socket, &message.header, MSG_CMSG_CLOEXEC) < 0)
      return make_system_error("cannot pass descriptors to a child process");
    const cmsghdr* control = CMSG_FIRSTHDR(&message.header);
    std::vector<int> descriptors(control == nullptr ? 0 : (control->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    if (!descriptors.empty())
      std::memcpy(descriptors.data(), CMSG_DATA(control), std::span(descriptors).size_bytes());
    Result<pid_t> pid = descriptors.size() == request.descriptors.size()
                            ? fork_child(request.options)
                            : make_error(EMFILE, "cannot pass descriptors to a child process");
    if (pid == 0) enter_child(request, descriptors);
    for (const int descriptor : descriptors) syscall(SYS_close, descriptor);
    return pid;
  }

  std::mutex caller_mutex_;  // Admits one request at a time, and guards `socket_`.
  FileDescriptor socket_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable changed_;
  std::optional<bool> has_own_table_;
  Request* request_ = nullptr;
};

ForkThread& get_fork_thread() {
  static std::mutex mutex;
  static ForkThread* thread = nullptr;  // Never destroyed, because the thread never ends.
  const std::lock_guard lock(mutex);
  if (thread == nullptr || thread->process_id != getpid()) thread = new ForkThread;
  return *thread;
}

}  // namespace

Status prepare_isolated_forks() { return get_fork_thread().start(); }

Result<pid_t> fork_isolated_child(const ChildOptions& options, std::span<const PassedDescriptor> descriptors,
                                  const std::function<void()>& run_child) {
  Request request{options, {descriptors.begin(), descriptors.end()}, run_child};
  std::erase_if(request.descriptors,
                [](const PassedDescriptor& passed) { return fcntl(passed.source, F_GETFD) < 0; });
  if (request.descriptors.empty() || request.descriptors.size() > kMaxDescriptorCount)
    return make_error(EINVAL, "a child takes 1 to {} descriptors", kMaxDescriptorCount);
  pthread_sigmask(SIG_SETMASK, nullptr, &request.signal_mask);
  return prepare_isolated_forks().and_then([&] { return get_fork_thread().submit_request(request); });
}

}  // namespace tgfs
