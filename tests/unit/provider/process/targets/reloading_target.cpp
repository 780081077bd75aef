// Usage: reloading_target MODE FIRST_LIBRARY SECOND_LIBRARY
// Spins below a function of the first library. After a SIGUSR1, it puts the second library's code at the same
// address as MODE says, and spins below that. Writes its PID before each spin. A mode that starts with
// `alternate` switches all the time, and the byte in ./wait_exponent scales the interval by a power of 2.
// With `sleep` it sleeps instead, and with `fault` another thread keeps faulting.
// The mode `poll_fault` keeps the first library, and wakes all the time.
#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using Function = void (*)(void (*)());

struct Range {
  char* start = nullptr;
  char* end = nullptr;
};

volatile sig_atomic_t is_spinning = 0;

void spin_until_signal() {
  is_spinning = 1;
  dprintf(STDOUT_FILENO, "%d\n", getpid());
  while (is_spinning != 0) {
  }
}

bool is_sleeper = false;
constexpr Clock::duration kMinWaitTime = std::chrono::microseconds(300);
constexpr Clock::duration kMaxWaitTime = std::chrono::milliseconds(100);
Clock::duration wait_time;

template <int LibraryIndex>
void wait_briefly() {
  const auto end_time = Clock::now() + wait_time + std::chrono::microseconds(LibraryIndex);
  if (is_sleeper) usleep(wait_time / std::chrono::microseconds(1));
  while (Clock::now() < end_time) {
  }
}

void fault_forever() {
  void* page = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  while (madvise(page, 1, MADV_DONTNEED) == 0) *static_cast<volatile char*>(page) = 1;
}

Function find_function(void* library) {
  return reinterpret_cast<Function>(dlsym(library, "call_from_library"));
}

uint8_t read_wait_exponent() {
  static const int descriptor = open("wait_exponent", O_RDONLY);
  uint8_t exponent = 0;
  return pread(descriptor, &exponent, 1, 0) == 1 ? exponent : 0;
}

std::vector<Range> list_mappings(const std::string& path) {
  std::vector<Range> ranges;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (!line.ends_with(path.substr(1))) continue;
    Range& range = ranges.emplace_back();
    std::sscanf(line.c_str(), "%p-%p", reinterpret_cast<void**>(&range.start),
                reinterpret_cast<void**>(&range.end));
  }
  return ranges;
}

// Causes no page fault, and leaves the size of the address space unchanged.
void swap_mappings(const Range& first, const Range& second) {
  const size_t size = first.end - first.start;
  void* spare = mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mremap(first.start, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, spare);
  mremap(second.start, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, first.start);
  mremap(spare, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, second.start);
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  std::signal(SIGUSR1, [](int) { is_spinning = 0; });
  const std::string mode = arguments[1];
  is_sleeper = mode.find("sleep") != std::string::npos;
  if (mode.ends_with("fault")) std::thread(fault_forever).detach();
  Clock::duration base_wait_time = kMaxWaitTime;
  for (int index = 0; mode.starts_with("alternate"); ++index) {
    const Clock::time_point start_time = Clock::now();
    void* library = dlopen(arguments[2 + index % 2], RTLD_NOW);
    // On a slow machine, nearly every snapshot would otherwise be in the loader.
    base_wait_time = std::clamp(4 * (Clock::now() - start_time), kMinWaitTime, base_wait_time);
    wait_time = std::min(base_wait_time * (1 << read_wait_exponent()), kMaxWaitTime);
    if (index == 0) dprintf(STDOUT_FILENO, "%d\n", getpid());
    find_function(library)(index % 2 == 0 ? wait_briefly<0> : wait_briefly<1>);
    dlclose(library);
  }
  void* library = dlopen(arguments[2], RTLD_NOW);
  Function function = find_function(library);
  if (mode == "poll_fault") {
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    function([] {
      while (usleep(1) == 0) {
      }
    });
  }
  if (mode == "mremap") find_function(dlopen(arguments[3], RTLD_NOW))([] {});
  const std::vector<Range> first_ranges = list_mappings(arguments[2]);
  const std::vector<Range> second_ranges = list_mappings(arguments[3]);
  function(spin_until_signal);

  for (size_t index = 0; index < second_ranges.size(); ++index)
    swap_mappings(first_ranges[index], second_ranges[index]);
  if (mode != "mremap") {
    dlclose(library);
    if (mode == "rename") rename(arguments[3], arguments[2]);
    if (mode == "overwrite")
      sendfile(open(arguments[2], O_WRONLY), open(arguments[3], O_RDONLY), nullptr, INT32_MAX);
    function = find_function(dlopen(arguments[2], RTLD_NOW));
  }
  function(spin_until_signal);
}
