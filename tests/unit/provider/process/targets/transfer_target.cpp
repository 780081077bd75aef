// Transfers blocks over a socket with blocking calls, and counts the calls that return early.
//
// Usage: transfer_target BLOCK_COUNT COMPUTE_MICROSECONDS [block-signals]
// Writes its PID, and at the end the number of such calls and a checksum of the received bytes.
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <numeric>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr size_t kBlockBytes = size_t{1} << 20;

std::atomic<int> early_return_count = 0;

void compute_for(std::chrono::microseconds duration) {
  const auto deadline = std::chrono::steady_clock::now() + duration;
  while (std::chrono::steady_clock::now() < deadline) {
  }
}

template <typename Call>
void transfer_block(std::vector<char>& block, Call call) {
  for (size_t done = 0; done < block.size();) {
    done += std::max<ssize_t>(0, call(&block[done], block.size() - done));
    if (done < block.size()) ++early_return_count;
  }
}

void wait_for_timeouts(const std::stop_token& stop_token) {
  const int descriptor = epoll_create1(0);
  for (epoll_event event{}; !stop_token.stop_requested();) {
    compute_for(std::chrono::microseconds(50));
    if (epoll_wait(descriptor, &event, 1, 1) != 0) ++early_return_count;
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  const int block_count = std::stoi(arguments[1]);
  const std::chrono::microseconds compute_time(std::stoi(arguments[2]));
  sigset_t signals;
  sigfillset(&signals);
  if (argument_count > 3) sigprocmask(SIG_SETMASK, &signals, nullptr);
  std::array<int, 2> sockets{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data());
  const std::jthread waiter(wait_for_timeouts);
  uint16_t checksum = 0;
  std::thread receiver([&] {
    std::vector<char> block(kBlockBytes);
    for (int index = 0; index < block_count; ++index) {
      transfer_block(block,
                     [&](char* data, size_t size) { return recv(sockets[1], data, size, MSG_WAITALL); });
      checksum = static_cast<uint16_t>(checksum * 31 + block[index % kBlockBytes] + block.back());
    }
  });
  dprintf(STDOUT_FILENO, "%d\n", getpid());
  std::vector<char> block(kBlockBytes);
  std::iota(block.begin(), block.end(), 0);
  for (int index = 0; index < block_count; ++index) {
    compute_for(compute_time);
    block.back() = static_cast<char>(index);
    transfer_block(block, [&](char* data, size_t size) { return write(sockets[0], data, size); });
  }
  receiver.join();
  dprintf(STDOUT_FILENO, "%d %d\n", early_return_count.load(), checksum);
  return 0;
}
