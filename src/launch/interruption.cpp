#include "launch/interruption.h"

#include <atomic>
#include <csignal>
#include <cstring>

namespace tgfs {
namespace {

std::atomic<int> caught_signal = 0;

void record_signal(int number) { caught_signal = number; }

}  // namespace

void catch_interruptions() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    if (std::signal(number, record_signal) == SIG_IGN) std::signal(number, SIG_IGN);
  }
}

Status check_interruption() {
  const int number = caught_signal.exchange(0);
  if (number != 0) return make_error(EINTR, "interrupted by SIG{}", sigabbrev_np(number));
  return {};
}

}  // namespace tgfs
