// Usage: tgfs_provider_bench PID...
// Times the real provider on one thread, without a session, and prints JSON. bench/real_stacks/run drives it.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "provider/entry/composition.h"
#include "provider/process/provider.h"

namespace tgfs {
namespace {

constexpr int kWarmReadCount = 50;
constexpr int kPauseSampleCount = 500;

double get_microseconds() {
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now().time_since_epoch())
      .count();
}

EntryPointer open_stack(ProcessProvider& provider, const std::string& pid) {
  return find_descendant(provider.get_root(), TreePath{"proc", pid, "stack"}, Blocking::kAllowed).value();
}

std::vector<std::string> read_stacks(const std::vector<EntryPointer>& files) {
  std::vector<std::string> stacks;
  for (const auto& file : files) stacks.emplace_back(file->read({}, Blocking::kAllowed).value().view);
  return stacks;
}

// The target measures its own pause: the longest gap between two of its readings of the clock.
std::vector<double> measure_pauses(ProcessProvider& provider) {
  auto& longest_gap = *new (mmap(nullptr, sizeof(std::atomic<double>), PROT_READ | PROT_WRITE,
                                 MAP_SHARED | MAP_ANONYMOUS, -1, 0)) std::atomic<double>();
  const pid_t pid = fork();
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (double previous = get_microseconds();;) {
      const double now = get_microseconds();
      if (now - previous > longest_gap) longest_gap = now - previous;
      previous = now;
    }
  }
  const std::vector files = {open_stack(provider, std::to_string(pid))};
  std::vector<double> pauses;
  for (int index = 0; index < kPauseSampleCount; ++index) {
    longest_gap = 0;
    read_stacks(files);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    pauses.push_back(longest_gap);
  }
  return pauses;
}

nlohmann::json measure_provider(std::span<char*> pids) {
  nlohmann::json figures;
  double start_time = get_microseconds();
  const auto provider = create_real_process_provider("bench");
  std::vector<EntryPointer> files;
  for (const char* pid : pids) files.push_back(open_stack(*provider, pid));
  for (int index = 0; index <= kWarmReadCount; ++index) {
    const auto stacks = read_stacks(files);
    figures["read_ms"].push_back((get_microseconds() - start_time) / 1000);
    figures["stacks"].push_back(stacks);
    start_time = get_microseconds();
  }
  figures["pause_us"] = measure_pauses(*provider);
  return figures;
}

}  // namespace
}  // namespace tgfs

int main(int argument_count, char** arguments) {
  fmt::print("{}\n", tgfs::measure_provider(std::span(arguments + 1, argument_count - 1)).dump());
}
