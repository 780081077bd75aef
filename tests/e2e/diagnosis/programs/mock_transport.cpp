// A rank whose library leaves no trace of its messages in /proc or in shared memory, as with RDMA. The
// argument selects the scenario. It prints one line when it is in place.
#include <unistd.h>

#include <condition_variable>
#include <cstdio>
#include <cstring>
#include <mutex>
#include <string_view>

namespace {

constexpr size_t kCellCount = 1 << 22;

volatile long poll_count = 0;
volatile bool is_ready = false;
volatile long* cells = nullptr;

}  // namespace

// It sleeps for a completion event if `poll_count` is 0.
extern "C" [[gnu::noipa]] void MPI_Barrier() {  // NOLINT(readability-identifier-naming)
  if (poll_count == 0) usleep(20000);
  for (long count = 0; count < poll_count; ++count) continue;
}

// One long transfer, which writes each page once. As with a network adapter, its 800 kB/s do not depend on
// the CPU.
extern "C" [[gnu::noipa]] void MPI_Recv() {  // NOLINT(readability-identifier-naming)
  auto time = std::chrono::steady_clock::now();
  for (size_t index = 0;; ++index, time += std::chrono::microseconds(10)) {
    while (std::chrono::steady_clock::now() < time) continue;
    ++cells[index % kCellCount];
  }
}

int main(int, char** arguments) {
  const std::string_view scenario = arguments[1];
  cells = static_cast<long*>(std::memset(new long[kCellCount], 1, kCellCount * sizeof(long)));
  if (scenario == "spinning_calls") poll_count = 1'000'000;
  if (scenario == "one_call") poll_count = 1L << 62;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable condition;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::hours(1);
  std::puts("");
  std::fflush(stdout);
  if (scenario == "one_transfer") MPI_Recv();
  while (scenario == "timed_waits" && !is_ready) condition.wait_for(lock, std::chrono::milliseconds(50));
  while (scenario == "timed_waits_until_deadline" && std::chrono::steady_clock::now() < deadline)
    condition.wait_for(lock, std::chrono::milliseconds(50));
  // The only state of this loop is one word of a large array.
  for (; cells[kCellCount / 3] != 0; --cells[kCellCount / 3]) MPI_Barrier();
}
