#include "provider/process/profile/helper_observer.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cmath>
#include <ctime>

#include "provider/process/capture/thread_state.h"

namespace tgfs::process {
namespace {

// These keep the cost independent of the number of helpers.
constexpr Duration kMaxSearchInterval = std::chrono::seconds(1);
constexpr size_t kMaxProcessCount = 32;
constexpr size_t kSampledThreadCount = 8;
constexpr size_t kMaxCheckedThreadCount = 64;  // While the sampled thread leaves its CPU idle.

enum class Activity : uint8_t {
  kIdle,  // It waits for another thread or process of this host.
  kRunnable,
  kSleepOrIo,
};

bool is_tcp_socket(const Process& process, uint64_t descriptor) {
  std::array<char, 16> protocol{};
  getxattr(process.get_pinned_path(fmt::format("fd/{}", descriptor)).c_str(), "system.sockprotoname",
           protocol.data(), protocol.size() - 1);
  return std::string_view(protocol.data()).starts_with("TCP");
}

// As a socket of Python with a timeout does.
bool polls_tcp_socket(const Process& process, uint64_t address, uint64_t descriptor_count) {
  if (descriptor_count != 1) return false;
  const FileDescriptor memory = process.open_file("mem").value_or(FileDescriptor());
  pollfd entry{};
  return pread(memory.get(), &entry, sizeof entry, static_cast<off_t>(address)) == sizeof entry &&
         is_tcp_socket(process, entry.fd);
}

// Returns the requested length of the sleep in `context`, the remaining time if it has a deadline, or else 0.
double read_sleep_seconds(const Process& process, const BlockedContext& context) {
  const auto get_argument = [&](size_t index) {
    return context.registers[arch::kArgumentRegisters[index]].value_or(0);
  };
  uint64_t address = 0;
  timespec start_time{};
  switch (context.system_call.value_or(UINT64_MAX)) {
    case SYS_nanosleep:
      address = get_argument(0);
      break;
    case SYS_clock_nanosleep:
      address = get_argument(2);
      if ((get_argument(1) & TIMER_ABSTIME) != 0)
        clock_gettime(static_cast<clockid_t>(get_argument(0)), &start_time);
      break;
    case SYS_pselect6:
      address = get_argument(4);
      break;
    default:
      return 0;
  }
  const FileDescriptor memory = process.open_file("mem").value_or(FileDescriptor());
  timespec end_time{};
  if (pread(memory.get(), &end_time, sizeof end_time, static_cast<off_t>(address)) != sizeof end_time)
    return 0;
  const auto convert_to_seconds = [](const timespec& time) {
    return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
  };
  return std::max(convert_to_seconds(end_time) - convert_to_seconds(start_time), 0.0);
}

Activity read_activity(const Process& process, pid_t thread_id, const BlockedContext& context) {
  const uint64_t first_argument = context.registers[arch::kArgumentRegisters[0]].value_or(0);
  switch (context.system_call.value_or(UINT64_MAX)) {
    case SYS_futex:
      return Activity::kIdle;
    case SYS_nanosleep:
    case SYS_clock_nanosleep:
      return Activity::kSleepOrIo;
#ifdef SYS_select
    case SYS_select:
#endif
    case SYS_pselect6:  // Without descriptors, it is the sleep of Python before 3.11.
      return first_argument == 0 ? Activity::kSleepOrIo : Activity::kIdle;
#ifdef SYS_poll
    case SYS_poll:
#endif
    case SYS_ppoll:
      return polls_tcp_socket(process, first_argument,
                              context.registers[arch::kArgumentRegisters[1]].value_or(0))
                 ? Activity::kSleepOrIo
                 : Activity::kIdle;
    case SYS_read:
    case SYS_recvfrom:
    case SYS_recvmsg:
      if (is_tcp_socket(process, first_argument)) return Activity::kSleepOrIo;
      break;
    default:
      break;
  }
  const char state = read_thread_status(process, thread_id).value_or(ThreadStatus()).state;
  return state == 'R' ? Activity::kRunnable : state == 'D' ? Activity::kSleepOrIo : Activity::kIdle;
}

}  // namespace

void HelperObserver::find_helpers(const ProcessPointer& process) {
  std::map<pid_t, ObservedProcess> previous = std::exchange(processes_, {});
  threads_.clear();
  std::vector<pid_t> pids{process->get_pid()};
  for (size_t index = 0; index < std::min(pids.size(), kMaxProcessCount); ++index) {
    const pid_t pid = pids[index];
    ObservedProcess observed = std::exchange(previous[pid], {});
    if (!observed.process || observed.process->has_exited())
      observed = {index == 0 ? process : Process::open(pid).value_or(nullptr), read_cpu_time(pid)};
    if (!observed.process) continue;
    std::vector<pid_t> thread_ids = observed.threads.list_active_threads(*observed.process);
    for (const pid_t thread_id : thread_ids) threads_.emplace_back(observed.process, thread_id);
    if (std::ranges::count(thread_ids, pid) == 0) thread_ids.push_back(pid);
    for (const pid_t thread_id : thread_ids) {
      const std::string children = observed.process->read_thread_file(thread_id, "children").value_or("");
      for (const std::string_view field : split_fields(children, ' ')) {
        if (const auto child = parse_unsigned<pid_t>(field)) pids.push_back(*child);
      }
    }
    processes_.emplace(pid, std::move(observed));
  }
  const std::vector<pid_t> listed_ids = process->list_threads().value_or(std::vector<pid_t>());
  const std::set<pid_t> previous_ids = std::exchange(thread_ids_, {listed_ids.begin(), listed_ids.end()});
  creates_threads_ |= !previous_ids.empty() && !std::ranges::includes(previous_ids, thread_ids_);
  // A helper is found once it has run between two searches, so the first ones are frequent.
  next_search_time_ = Clock::now() + std::min((Clock::now() - start_time_) / 2, kMaxSearchInterval);
}

HelperObservation HelperObserver::observe_helpers(const ProcessPointer& process, pid_t thread_id,
                                                  bool is_running, Duration time, std::minstd_rand& random) {
  HelperObservation observation;
  const bool is_idle =
      !is_running &&
      read_activity(*process, thread_id,
                    read_blocked_context(*process, thread_id).value_or(BlockedContext())) == Activity::kIdle;
  auto threads = threads_;
  if (creates_threads_) {
    for (const pid_t id : process->list_threads().value_or(std::vector<pid_t>())) {
      if (!thread_ids_.contains(id)) threads.emplace_back(process, id);
    }
  }
  std::ranges::shuffle(threads, random);
  const auto sampled_count = std::min(threads.size(), kSampledThreadCount);
  for (size_t index = 0; index < std::min(threads.size(), kMaxCheckedThreadCount); ++index) {
    if (index >= sampled_count && (!is_idle || observation.is_awaited)) break;
    const auto& [helper, helper_thread_id] = threads[index];
    if (helper_thread_id == thread_id) continue;
    const BlockedContext context = read_blocked_context(*helper, helper_thread_id).value_or(BlockedContext());
    const Activity activity = read_activity(*helper, helper_thread_id, context);
    observation.is_awaited |= is_idle && activity != Activity::kIdle;
    if (index >= sampled_count || activity != Activity::kSleepOrIo) continue;
    const Duration sample_time = time * std::ssize(threads) / static_cast<int64_t>(sampled_count);
    observation.work_time += sample_time;
    // A longer sleep is a heartbeat's, which a search may find in only some ranks.
    if (const double seconds = read_sleep_seconds(*helper, context); seconds < 1) {
      observation.weighted_sleep_time +=
          std::chrono::duration_cast<Duration>(sample_time * std::log2(1 + 1000 * seconds));
    }
  }
  for (auto& [pid, observed] : processes_) {
    const std::optional<Duration> previous_time = std::exchange(observed.cpu_time, read_cpu_time(pid));
    if (previous_time && observed.cpu_time > previous_time)
      observation.work_time += *observed.cpu_time - *previous_time;
  }
  if (Clock::now() >= next_search_time_) find_helpers(process);
  return observation;
}

}  // namespace tgfs::process
