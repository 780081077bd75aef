#include "provider/process/profile/helper_observer.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <algorithm>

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

Activity read_activity(const Process& process, pid_t thread_id) {
  const BlockedContext context = read_blocked_context(process, thread_id).value_or(BlockedContext());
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
  const bool is_idle = !is_running && read_activity(*process, thread_id) == Activity::kIdle;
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
    const Activity activity = read_activity(*helper, helper_thread_id);
    observation.is_awaited |= is_idle && activity != Activity::kIdle;
    if (index < sampled_count && activity == Activity::kSleepOrIo)
      observation.work_time += time * std::ssize(threads) / static_cast<int64_t>(sampled_count);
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
