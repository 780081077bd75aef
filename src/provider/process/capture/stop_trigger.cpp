#include "provider/process/capture/stop_trigger.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <csignal>
#include <functional>

#include "provider/process/capture/stop_hazards.h"
#include "provider/process/evidence/sockets.h"

namespace tgfs::process {
namespace {

using namespace std::chrono_literals;

// A thread in a transfer sleeps more often than this. Elapsed time would prove nothing: a thread that was
// woken in a call may wait for a CPU for long.
constexpr Duration kMinCpuTimeWithoutSleep = 3ms;
constexpr Duration kMaxCpuTimeDuringRetries = 100ms;
// A loop of the shortest system calls spends more than this share of its time in user mode.
constexpr double kMinUserModeShare = 0.02;
// The kernel reports that time in steps of 10 ms, which is that share of this interval.
constexpr Duration kUserModeInterval = 500ms;
// A thread that has made a transfer within this time is expected to make another.
constexpr Duration kTransferInterval = 1s;
// The elapsed time proves nothing for a thread that waits for a CPU.
constexpr Duration kMinCpuTimeWithoutTransfer = 20ms;
// Of a pipe, and of the buffers of stdio and Python.
constexpr int64_t kPipeCapacity = 64 << 10;
constexpr int64_t kStreamBufferCapacity = 8 << 10;
// Of the buffer that stdio gives a terminal.
constexpr int64_t kMaxLineBytes = 1024;
// Exceeds the unread bytes that a pseudoterminal holds.
constexpr int64_t kTerminalCapacity = 32 << 10;
// Every MPI rank has a TCP connection to its launcher.
constexpr int64_t kMaxLauncherTrafficBytes = 1 << 20;

// A process that has reaped a child within this time is expected to reap those that are as young.
constexpr Duration kChildExitInterval = 2s;

bool has_descriptor(const Process& process, absl::FunctionRef<bool(int, std::string_view)> predicate) {
  const auto descriptors = list_ids(process.get_pinned_path("fd").c_str());
  return !descriptors || std::ranges::any_of(*descriptors, [&](int descriptor) {
    return predicate(descriptor, process.read_link(fmt::format("fd/{}", descriptor)));
  });
}

bool is_blocking(const Process& process, int descriptor) {
  const std::string info = process.read_file(fmt::format("fdinfo/{}", descriptor)).value_or("");
  return (parse_leading_number(find_field(info, "flags").value_or(""), 8) & O_NONBLOCK) == 0;
}

bool is_active_terminal(const Process& process, int descriptor, std::string_view target) {
  constexpr time_t kMaxAgeSeconds = 9;  // Linux updates a terminal's modification time in steps of 8 s.
  struct stat status {};
  return target.starts_with("/dev/pts/") &&
         fstatat(process.get_directory(), fmt::format("fd/{}", descriptor).c_str(), &status, 0) == 0 &&
         time(nullptr) - status.st_mtime <= kMaxAgeSeconds && is_blocking(process, descriptor);
}

// Returns all bytes that the nearest ancestor with a pseudoterminal's master, such as mpirun, has read.
std::optional<int64_t> count_terminal_reader_bytes(const Process& process) {
  const auto read_number = [](const Process& owner, const std::string& file_name, std::string_view name) {
    return parse_leading_number(find_field(owner.read_file(file_name).value_or(""), name).value_or(""));
  };
  const auto is_master = [](int /*descriptor*/, std::string_view target) {
    return target.ends_with("/ptmx");
  };
  for (auto pid = static_cast<pid_t>(read_number(process, "status", "PPid"));;) {
    const auto ancestor = Process::open_directory(pid);
    if (!ancestor) return std::nullopt;
    if (has_descriptor(**ancestor, is_master)) {
      const auto byte_count = static_cast<int64_t>(read_number(**ancestor, "io", "rchar"));
      return byte_count != 0 ? std::optional(byte_count) : std::nullopt;
    }
    pid = static_cast<pid_t>(read_number(**ancestor, "status", "PPid"));
  }
}

// Returns nothing if the process can make calls that /proc/PID/io and a SocketMonitor both miss.
std::optional<SocketMonitor::Sockets> list_blocking_sockets(const Process& process, int min_descriptor) {
  SocketMonitor::Sockets sockets;
  const bool is_unknown = has_descriptor(process, [&](int descriptor, std::string_view target) {
    if (descriptor >= min_descriptor && target.starts_with("socket:") && is_blocking(process, descriptor))
      sockets.emplace(target, descriptor);
    return sockets.size() > SocketMonitor::kMaxSocketCount ||
           (!arch::kCanRestartSystemCalls && target == "anon_inode:[eventpoll]");
  });
  return is_unknown ? std::nullopt : std::optional(std::move(sockets));
}

}  // namespace

int choose_ignored_signal(const ThreadStatus& status) {
  constexpr uint64_t kIgnoredByDefault =
      get_signal_bit(SIGURG) | get_signal_bit(SIGWINCH) | get_signal_bit(SIGCHLD);
  // Sending a job control signal discards others, even if it is ignored.
  constexpr uint64_t kUsableIfIgnored = get_signal_bit(SIGPIPE) | get_signal_bit(SIGXFSZ);
  const uint64_t signals =
      ((kIgnoredByDefault & ~status.caught_signals) | (kUsableIfIgnored & status.ignored_signals)) &
      ~status.blocked_signals;
  if ((signals & get_signal_bit(SIGURG)) != 0) return SIGURG;
  return static_cast<int>(std::bit_width(signals));
}

TimePoint TransferHistory::update_interrupt_time(const Process& process, pid_t thread_id,
                                                 const ThreadStatus& status, SocketMonitor* socket_monitor) {
  const std::lock_guard lock(mutex_);
  const TimePoint previous_time = std::exchange(observation_time_, Clock::now());
  bool may_have_transferred = has_transferred_without_sleep(process, thread_id);
  has_new_transfer_ = false;
  // A signal shortens any other transfer only where that would sleep.
  if (std::exchange(sleep_count_, status.sleep_count) < status.sleep_count) {
    const int64_t byte_count = file_writes_.read_counters(process, thread_id).interruptible_byte_count;
    may_have_transferred |= byte_count - std::exchange(written_byte_count_, byte_count) > PIPE_BUF;
    // The first observation gives record_blocked_call the time to see a call.
    const bool includes_standard_streams =
        uses_standard_socket_ || (socket_monitor != nullptr && previous_time == TimePoint());
    const auto sockets = list_blocking_sockets(process, includes_standard_streams ? 0 : STDERR_FILENO + 1);
    if (sockets && socket_monitor != nullptr) {
      const uint64_t count = socket_monitor->update_activity_count(process, *sockets);
      may_have_transferred |= std::exchange(socket_activity_count_, count) != count;
    } else {
      may_have_transferred |= !sockets || !sockets->empty();
    }
  }
  if (may_have_transferred) {
    interrupt_time_ = std::max(observation_time_ + kObservationTime, previous_time + kTransferInterval);
    transfer_cpu_time_ = read_thread_cpu_time(process, thread_id);
  }
  if (interrupt_time_ > observation_time_ || status.state != 'R' || !transfer_cpu_time_)
    return interrupt_time_;
  if (read_thread_cpu_time(process, thread_id) - *transfer_cpu_time_ < kMinCpuTimeWithoutTransfer)
    return observation_time_ + kMinCpuTimeWithoutTransfer;
  transfer_cpu_time_.reset();
  return interrupt_time_;
}

bool TransferHistory::has_transferred_without_sleep(const Process& process, pid_t thread_id) {
  const IoCounters counters = file_writes_.read_counters(process, thread_id);
  const auto update_count = [](std::atomic<int64_t>& last_count, int64_t count) {
    return count - last_count.exchange(count);
  };
  const int64_t read_count = update_count(last_read_count_, counters.read_byte_count);
  const int64_t written_count = update_count(last_written_count_, counters.channel_byte_count);
  const int64_t call_count = update_count(last_write_call_count_, counters.write_call_count);
  // Every rank prints to a standard stream, but not in such large writes.
  const bool exceeds_pipe_capacity = written_count > kPipeCapacity + (call_count - 1) * kStreamBufferCapacity;
  const auto is_device = [](int /*descriptor*/, std::string_view target) { return is_memory_device(target); };
  // A write to these does not sleep while the reader keeps up, but the next one may.
  const auto is_blocking_channel = [&](int descriptor, std::string_view target) {
    return (descriptor > STDERR_FILENO || exceeds_pipe_capacity) &&
           (target.starts_with("socket:") || target.starts_with("pipe:")) && is_blocking(process, descriptor);
  };
  if (read_count > PIPE_BUF && has_descriptor(process, is_device)) has_new_transfer_ = true;
  if (written_count > PIPE_BUF && has_descriptor(process, is_blocking_channel)) has_new_transfer_ = true;
  // A thread that also reads much is exchanging messages through a socket.
  if (written_count > kTerminalChunkBytes + std::max<int64_t>(call_count - 1, 0) * kMaxLineBytes &&
      read_count < written_count / 2 &&
      has_descriptor(process, std::bind_front(is_active_terminal, std::cref(process))) &&
      !uses_tcp(process, counters.channel_byte_count) &&
      may_have_reached_terminal(process, counters.channel_byte_count))
    has_new_transfer_ = true;
  return has_new_transfer_;
}

bool TransferHistory::uses_tcp(const Process& process, int64_t channel_byte_count) {
  if (Clock::now() < tcp_check_time_.load() + kTransferInterval || uses_tcp_) return uses_tcp_;
  SocketTable sockets = read_socket_table();
  int64_t byte_count = 0;
  uses_tcp_ = has_descriptor(process, [&](int /*descriptor*/, std::string_view target) {
    byte_count += static_cast<int64_t>(sockets[std::string(target)].byte_count);
    return byte_count >= std::min(channel_byte_count / 2, kMaxLauncherTrafficBytes);
  });
  tcp_check_time_ = Clock::now();
  return uses_tcp_;
}

bool TransferHistory::may_have_reached_terminal(const Process& process, int64_t channel_byte_count) {
  const std::optional<int64_t> read_count = count_terminal_reader_bytes(process);
  if (!read_count) return false;
  // Each of the two differences takes its counters in the order in which a delay cannot exempt the thread.
  const int64_t difference = channel_byte_count - terminal_reader_byte_count_.exchange(*read_count);
  min_unread_byte_count_ = std::min<int64_t>(min_unread_byte_count_, difference);
  return channel_byte_count - *read_count <= min_unread_byte_count_ + kTerminalCapacity;
}

void TransferHistory::record_blocked_call(const BlockedContext& context) {
  constexpr auto kCalls = std::to_array<uint64_t>(
      {SYS_sendto, SYS_sendmsg, SYS_sendmmsg, SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg});
  if (std::ranges::count(kCalls, context.system_call) > 0 &&
      static_cast<uint32_t>(context.registers[arch::kArgumentRegisters[0]].value_or(0)) <= STDERR_FILENO)
    uses_standard_socket_ = true;
}

bool TransferHistory::is_waiting() {
  const std::lock_guard lock(mutex_);
  return transfer_cpu_time_.has_value();
}

void TransferHistory::record_stop(bool was_sleeping) {
  const std::lock_guard lock(mutex_);
  sleep_count_ += was_sleeping ? 2 : 1;
  observation_time_ = Clock::now();
}

TimePoint ChildExitHistory::update_quiet_time(const Process& process, absl::FunctionRef<bool()> is_cautious,
                                              absl::FunctionRef<bool()> awaits_young_children) {
  const uint64_t count = process.read_stat().value_or(ProcessStat()).child_page_fault_count;
  const TimePoint now = Clock::now();
  std::unique_lock lock(mutex_);
  if (const auto previous_count = std::exchange(child_page_fault_count_, count);
      previous_count.value_or(0) != count) {
    change_time_ = now;
    if (previous_count || is_cautious()) quiet_time_ = now + TransferHistory::kObservationTime;
  }
  was_recently_active_ = now - change_time_ <= kChildExitInterval;
  if (quiet_time_ > now || !was_recently_active_) return quiet_time_;
  lock.unlock();
  return awaits_young_children() && has_young_child(process, kChildExitInterval)
             ? now + TransferHistory::kObservationTime
             : TimePoint();
}

bool InterruptPolicy::allows_interrupt(const Process& process, pid_t thread_id, const ThreadStatus& status,
                                       bool is_retry) {
  const std::lock_guard lock(mutex_);
  const auto [cpu_time, run_count] = read_scheduler_counters(process, thread_id);
  if (std::exchange(sleep_count_, status.sleep_count) != status.sleep_count || !sleep_count_cpu_time_)
    sleep_count_cpu_time_ = cpu_time;
  if (!is_retry) first_attempt_cpu_time_ = cpu_time;
  const bool is_allowed = !stays_in_kernel(process, thread_id, cpu_time) &&
                          (cpu_time - *sleep_count_cpu_time_ >= kMinCpuTimeWithoutSleep ||
                           cpu_time - first_attempt_cpu_time_ >= kMaxCpuTimeDuringRetries);
  expected_run_count_ =
      is_allowed && cpu_time - *sleep_count_cpu_time_ >= kMinCpuTimeWithoutSleep ? run_count : 0;
  return is_allowed;
}

bool InterruptPolicy::has_only_computed(const Process& process, pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  if (expected_run_count_ == 0) return false;
  const auto [cpu_time, run_count] = read_scheduler_counters(process, thread_id);
  if (run_count != expected_run_count_ || stays_in_kernel(process, thread_id, cpu_time))
    expected_run_count_ = 0;
  return expected_run_count_ != 0;
}

void InterruptPolicy::record_stop() {
  const std::lock_guard lock(mutex_);
  ++sleep_count_;
  if (expected_run_count_ != 0) ++expected_run_count_;
}

bool InterruptPolicy::stays_in_kernel(const Process& process, pid_t thread_id, Duration cpu_time) {
  const Duration interval = cpu_time - interval_start_cpu_time_;
  if (stays_in_kernel_ == false && interval < kUserModeInterval) return false;
  const auto stat = process.read_thread_file(thread_id, "stat").and_then(parse_process_stat);
  if (!stat) return true;
  // A new thread has no step of either time yet.
  stays_in_kernel_ = stat->cpu_ticks != stat->user_ticks &&
                     convert_to_seconds(stat->user_ticks - interval_start_user_ticks_) <=
                         kMinUserModeShare * std::chrono::duration<double>(interval).count();
  if (interval >= kUserModeInterval) {
    interval_start_cpu_time_ = cpu_time;
    interval_start_user_ticks_ = stat->user_ticks;
  }
  return *stays_in_kernel_;
}

}  // namespace tgfs::process
