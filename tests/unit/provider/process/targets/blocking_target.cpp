// Blocks in the call that its argument names, and writes that call's result. SIGUSR1 lets the call complete.
#include <fcntl.h>
#include <linux/futex.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/select.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <string>
#include <string_view>
#include <thread>

namespace {

void spin_forever() {
  for (const volatile bool is_running = true; is_running;) {
  }
}

// After a first SIGUSR1, alternates between computation and short waits for any signal.
int count_accepted_signals() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  TEMP_FAILURE_RETRY(sigwaitinfo(&signals, nullptr));
  const timespec timeout{.tv_nsec = 200'000};
  int signal_count = 0;
  for (int round = 0; round < 1000; ++round) {
    if (sigtimedwait(&signals, nullptr, &timeout) > 0) ++signal_count;
    const auto end_time = std::chrono::steady_clock::now() + std::chrono::microseconds(500);
    while (std::chrono::steady_clock::now() < end_time) {
    }
  }
  return signal_count;
}

// Spends nearly all its time in calls that do not sleep, and that any signal shortens. Writes the count of
// short calls after a SIGUSR1.
int count_short_reads() {
  static std::array<char, 256 << 20> buffer;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const int descriptor = open("/dev/zero", O_RDONLY);
  int short_count = 0;
  for (int index = 0; sigpending(&signals) == 0 && sigismember(&signals, SIGUSR1) == 0; ++index) {
    if (read(descriptor, buffer.data(), buffer.size()) != std::ssize(buffer)) ++short_count;
    if (index == 10) dprintf(STDOUT_FILENO, "%d\n", getpid());
  }
  return short_count;
}

// Handles or ignores SIGURG, blocks it or not, and sleeps or not, in all orders. Returns how often the
// handler ran.
int count_handled_signals() {
  static volatile sig_atomic_t signal_count = 0;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGURG);
  for (int round = 0; round < 10000; ++round) {
    pthread_sigmask(round % 5 < 2 ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
    std::signal(
        SIGURG, round % 3 == 0 ? SIG_DFL : +[](int) { signal_count = signal_count + 1; });
    const auto end_time = std::chrono::steady_clock::now() + std::chrono::microseconds(100);
    while (std::chrono::steady_clock::now() < end_time) {
    }
    if (round % 7 == 0) usleep(200);
  }
  return signal_count;
}

// Waits in the call `name` until its timeout of 2 s, and returns its errno. A stop fails each with EINTR.
int wait_for_timeout(std::string_view name) {
  std::array<int, 2> sockets{};
  std::array<int, 2> pipe_ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()) != 0 || pipe(pipe_ends.data()) != 0) return errno;
  const timeval timeout{.tv_sec = 2};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(sockets[0], SOL_SOCKET, option, &timeout, sizeof timeout);
  std::array<char, 4096> buffer{};
  while (send(sockets[0], buffer.data(), buffer.size(), MSG_DONTWAIT) > 0) {
  }
  const iovec segment{buffer.data(), buffer.size()};
  if (name == "preadv2") preadv2(sockets[0], &segment, 1, -1, 0);
  if (name == "pwritev2") pwritev2(sockets[0], &segment, 1, -1, 0);
  // With a file on a disk, the call could first sleep in its read.
  if (const int file = memfd_create("source", 0); name == "sendfile" && write(file, "x", 1) == 1) {
    off_t offset = 0;
    sendfile(sockets[0], file, &offset, 1);
  }
  if (name == "splice") splice(sockets[0], nullptr, pipe_ends[1], nullptr, 1, 0);
  if (name == "io_uring_enter") {
    io_uring_params parameters{};
    const auto ring = syscall(SYS_io_uring_setup, 1, &parameters);
    const timespec ring_timeout{.tv_sec = 2};
    // IORING_ENTER_EXT_ARG and its argument, of Linux 5.11.
    const std::array<uint64_t, 3> argument = {0, 0, std::bit_cast<uint64_t>(&ring_timeout)};
    syscall(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS | 8U, argument.data(), sizeof argument);
  }
  return errno;
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  [[gnu::used]] static int needs_stop;  // `variables` cannot take it from a sample.
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  const std::string_view mode = arguments[1];
  if (mode == "execute") {
    // Only the first program writes its PID.
    if (arguments[2] == nullptr) dprintf(STDOUT_FILENO, "%d\n", getpid());
    std::thread(spin_forever).detach();
    std::thread([&] {
      // A read of any speed fits in some of the intervals.
      const int exec_count = arguments[2] != nullptr ? std::stoi(arguments[2]) : 0;
      usleep(1000 << std::countr_one(static_cast<uint8_t>(exec_count)));
      execl(arguments[0], arguments[0], "execute", std::to_string(exec_count + 1).c_str(), nullptr);
    }).detach();
    spin_forever();
  }

  if (mode == "late_handler") {
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    dprintf(STDOUT_FILENO, "%d\n", count_handled_signals());
    return 0;
  }

  if (mode == "timeout") {
    std::thread([&] {
      dprintf(STDOUT_FILENO, "%d\n", getpid());
      dprintf(STDOUT_FILENO, "%d\n", wait_for_timeout(arguments[2]));
    }).detach();
    spin_forever();
  }

  if (mode == "long_reads") {
    dprintf(STDOUT_FILENO, "%d\n", count_short_reads());
    return 0;
  }

  if (mode == "sigtimedwait") {
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    dprintf(STDOUT_FILENO, "%d\n", count_accepted_signals());
    return 0;
  }

  static std::array<char, 1 << 22> buffer;
  std::array<int, 2> sockets{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data());
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const std::jthread peer([&] {
    TEMP_FAILURE_RETRY(sigwaitinfo(&signals, nullptr));
    mode == "write" ? recv(sockets[1], buffer.data(), buffer.size(), MSG_WAITALL)
                    : send(sockets[1], "", 1, 0);
  });
  const int epoll_descriptor = epoll_create1(0);
  epoll_event event{EPOLLIN};
  epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, sockets[0], &event);
  fd_set descriptors{};
  FD_SET(sockets[0], &descriptors);
  timeval timeout{.tv_sec = 1000};
  if (mode == "recv") send(sockets[1], "", 1, 0);

  dprintf(STDOUT_FILENO, "%d\n", getpid());
  ssize_t result = -1;
  if (mode == "write") result = write(sockets[0], buffer.data(), buffer.size());
  if (mode == "recv") result = recv(sockets[0], buffer.data(), 2, MSG_WAITALL);
  if (mode == "epoll_wait") result = epoll_wait(epoll_descriptor, &event, 1, 1000000);
  if (mode == "select") result = select(sockets[0] + 1, &descriptors, nullptr, nullptr, &timeout);
  if (mode == "sigsuspend") {
    sigset_t temporary_mask;
    sigfillset(&temporary_mask);
    result = sigsuspend(&temporary_mask);
  }
  if (mode == "futex") {
    // As sem_clockwait with CLOCK_MONOTONIC on a semaphore that processes share.
    timespec deadline{};
    clock_gettime(CLOCK_MONOTONIC, &deadline);
    deadline.tv_sec += 1000;
    uint32_t word = 0;
    result = syscall(SYS_futex, &word, FUTEX_WAIT_BITSET, 0, &deadline, nullptr, FUTEX_BITSET_MATCH_ANY);
  }
  dprintf(STDOUT_FILENO, "%zd\n", result);
  return 0;
}
