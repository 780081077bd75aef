// Usage: tgfs_capture_bench PID...
// Prints the median time in which one thread captures the stacks of all PIDs, without names or a session:
// while the sleeping ones stay asleep, and after a stop and a resume have made each of them run.
#include <algorithm>
#include <csignal>
#include <thread>

#include "provider/entry/composition.h"
#include "provider/entry/file_query.h"
#include "provider/process/provider.h"

namespace tgfs {
namespace {

constexpr int kUnchangedRoundCount = 21;
constexpr int kResumedRoundCount = 5;
constexpr auto kSignalDeliveryTime = std::chrono::milliseconds(150);

double time_capture_ms(std::span<const EntryPointer> files, AnswerCache& answers) {
  const TimePoint start_time = Clock::now();
  for (const EntryPointer& file : files) {
    QueryContext queries(answers, {start_time});
    file->read_with_queries({}, Blocking::kAllowed, queries).value();
  }
  return std::chrono::duration<double, std::milli>(Clock::now() - start_time).count();
}

double measure_median(int round_count, const std::function<double()>& run_round) {
  std::vector<double> values(round_count);
  std::ranges::generate(values, run_round);
  std::ranges::sort(values);
  return values[values.size() / 2];
}

void measure_captures(std::span<char*> pids) {
  const auto provider = create_real_process_provider("bench");
  std::vector<EntryPointer> files;
  for (const char* pid : pids)
    files.push_back(
        find_descendant(provider->get_root(), TreePath{"proc", pid, "stack"}, Blocking::kAllowed).value());
  AnswerCache answers;
  time_capture_ms(files, answers);
  const double unchanged_ms =
      measure_median(kUnchangedRoundCount, [&] { return time_capture_ms(files, answers); });
  const double resumed_ms = measure_median(kResumedRoundCount, [&] {
    for (const int signal_number : {SIGSTOP, SIGCONT}) {
      for (const char* pid : pids) kill(std::stoi(pid), signal_number);
      std::this_thread::sleep_for(kSignalDeliveryTime);
    }
    return time_capture_ms(files, answers);
  });
  fmt::print("{{\"capture_ms\": {:.2f}, \"capture_after_resume_ms\": {:.2f}}}\n", unchanged_ms, resumed_ms);
}

}  // namespace
}  // namespace tgfs

int main(int argument_count, char** arguments) {
  if (argument_count < 2) return 2;
  tgfs::measure_captures(std::span(arguments + 1, argument_count - 1));
}
