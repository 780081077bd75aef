#include "tgfs/launch/interruption.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>

namespace tgfs {
namespace {

std::atomic<int> caught_signal = 0;

void record_signal(int number) { caught_signal = number; }

// A writer sends SIGIO after it wakes the reader, so the signal may be for data that was already read.
void record_end_of_input(int /*number*/) {
  const int saved_errno = errno;
  pollfd input{.fd = STDIN_FILENO, .events = POLLRDHUP};
  if (poll(&input, 1, 0) == 1) record_signal(SIGHUP);
  errno = saved_errno;
}

}  // namespace

void catch_interruptions() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    if (std::signal(number, record_signal) == SIG_IGN) std::signal(number, SIG_IGN);
  }
}

void catch_end_of_input() {
  std::signal(SIGIO, record_end_of_input);
  fcntl(STDIN_FILENO, F_SETOWN, getpid());
  fcntl(STDIN_FILENO, F_SETFL, O_ASYNC);
  record_end_of_input(SIGIO);  // The input may have ended already.
}

Status check_interruption() {
  const int number = caught_signal.exchange(0);
  if (number != 0) return make_error(EINTR, "interrupted by SIG{}", sigabbrev_np(number));
  return {};
}

}  // namespace tgfs
