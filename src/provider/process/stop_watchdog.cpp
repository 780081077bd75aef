#include "provider/process/stop_watchdog.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <map>

#include "base/common/isolated_fork.h"
#include "base/common/process_state.h"

namespace tgfs::process {
namespace {

// After an expiry, the node server has this long to end the lease itself, and to log that.
constexpr Duration kExpiryDelay = std::chrono::milliseconds(250);
// Until it has confirmed the stop, it restarts the lease's time, for which it may have to wait for a CPU.
constexpr Duration kUnconfirmedExpiryDelay = std::chrono::seconds(2);
// A notification precedes the lease's row, for which the node server may have to wait.
constexpr Duration kMinWatchTime = 4 * kRowLockTimeout;
constexpr int kGuardDescriptor = STDERR_FILENO + 1;

[[noreturn]] void run_watchdog(const StopHolder& server, pid_t server_pid) {
  prepare_watchdog_process();
  std::map<uint64_t, WatchedProcess> processes;
  const auto add_process = [&](ProcessId id) -> WatchedProcess& {
    WatchedProcess& watched = processes[id.key];
    watched.id = id;
    watched.poll_time = watched.notification_time = Clock::now();
    watched.row_copy.clear();
    return watched;
  };
  for (bool is_server_alive = true; is_server_alive;) {
    std::array<pollfd, 2> inputs{{{STDIN_FILENO, POLLIN}, {kGuardDescriptor, POLLIN}}};
    poll(inputs.data(), inputs.size(), LeaseWatchdog::kPollInterval / std::chrono::milliseconds(2));
    // A tracer, which shares the node server's descriptors, can outlive it.
    is_server_alive = (inputs[0].revents & POLLHUP) == 0 && getppid() == server_pid;
    ProcessId id;
    for (ResumeAtExit guard; guard.receive_pipe(kGuardDescriptor, std::as_writable_bytes(std::span(&id, 1)));)
      add_process(id).resume_at_exit.adopt_pipe(guard);
    while (::read(STDIN_FILENO, &id, sizeof id) == sizeof id) {
      if (id.key == 0) {
        processes.clear();
      } else {
        add_process(id);
      }
    }
    // The threads of a paused node server keep their locks.
    const TimePoint lock_deadline = Clock::now() + kRowLockTimeout;
    for (auto next = processes.begin(); next != processes.end();) {
      const auto current = next++;
      if (is_server_alive && current->second.poll_time > Clock::now()) continue;
      current->second.poll_time = Clock::now() + LeaseWatchdog::kPollInterval;
      if (!poll_watched_process(current->second, server, is_server_alive, lock_deadline))
        processes.erase(current);
    }
  }
  _exit(EXIT_SUCCESS);
}

}  // namespace

ProcessId get_process_id(const Process& process) {
  struct stat status {};
  fstat(process.get_directory(), &status);
  return {process.get_key(), status.st_ino};
}

Result<std::shared_ptr<Process>> open_without_mutex(ProcessId id) {
  auto process = Process::open_directory(extract_pid(id.key));
  if (!process || get_process_id(**process).inode == id.inode) return process;
  const auto stat = (*process)->read_file("stat").and_then(parse_process_stat);
  if (!stat) return forward_error(stat);
  return make_process_key((*process)->get_pid(), *stat) == id.key ? process : make_exited_error();
}

void prepare_watchdog_process() {
  prctl(PR_SET_NAME, kLeaseWatchdogName);
  sigset_t all_signals;
  sigfillset(&all_signals);
  sigprocmask(SIG_SETMASK, &all_signals, nullptr);
}

bool poll_watched_process(WatchedProcess& watched, const StopHolder& server, bool is_server_alive,
                          TimePoint lock_deadline) {
  const auto process = open_without_mutex(watched.id);
  if (!process) return process.error().code != ESRCH;
  const auto apply_event = [&](StopEvent::Kind kind, bool is_dry_run) {
    return apply_table_request(**process, watched.id.key,
                               {.event = {kind, server},
                                .read_state = nullptr,
                                .lock_deadline = lock_deadline,
                                .is_dry_run = is_dry_run,
                                .row_copy = watched.row_copy});
  };
  const auto at_exit = apply_event(StopEvent::Kind::kEndSession, /*is_dry_run=*/is_server_alive);
  if (!at_exit) return at_exit.error().code != ESRCH;
  if (!is_server_alive) return false;
  watched.holders = at_exit->previous_entry.holders;
  watched.resumes_at_exit = at_exit->signal == StopSignal::kContinue;
  watched.row_copy = watched.resumes_at_exit ? at_exit->row_copy : "";
  watched.resumes_at_exit ? watched.resume_at_exit.arm(**process) : watched.resume_at_exit.disarm();
  const TimePoint expiry = at_exit->previous_entry.get_next_expiry(server.server);
  const bool is_overdue = expiry < Clock::now() - kExpiryDelay &&
                          (at_exit->previous_entry.is_confirmed() || is_process_stopped(getppid()) ||
                           expiry < Clock::now() - kUnconfirmedExpiryDelay);
  if (is_overdue && apply_event(StopEvent::Kind::kExpire, /*is_dry_run=*/false))
    watched.resume_at_exit.disarm();
  return expiry != kNever || Clock::now() < watched.notification_time + kMinWatchTime;
}

Status LeaseWatchdog::watch_process(ProcessId id, const StopHolder& server) {
  if (pid_ == 0 || waitpid(pid_, nullptr, WNOHANG) != 0) {
    pid_ = 0;
    if (!guard_sockets_.first) {
      auto sockets = create_socket_pair(SOCK_SEQPACKET);
      if (!sockets) return forward_error(sockets);
      guard_sockets_ = std::move(*sockets);
    }
    auto pipe = create_pipe();
    if (!pipe) return forward_error(pipe);
    pipe_ = std::move(*pipe);
    for (const int descriptor : {pipe_.first.get(), pipe_.second.get()})
      fcntl(descriptor, F_SETFL, O_NONBLOCK);
    const auto pid = fork_isolated_child(
        {.has_own_session = true},
        {{{pipe_.first.get(), STDIN_FILENO}, {guard_sockets_.first.get(), kGuardDescriptor}}},
        [&, server_pid = getpid()] { run_watchdog(server, server_pid); });
    if (!pid) return forward_error(pid);
    pid_ = *pid;
  }
  if (::write(pipe_.second.get(), &id, sizeof id) == sizeof id) return {};
  return make_system_error(fmt::format("cannot notify the lease watchdog, PID {}", pid_));
}

DescriptorPair LeaseWatchdog::guard_stop(const Process& process, ProcessId id) {
  ResumeAtExit guard;
  guard.arm(process);
  return guard.send_pipe(guard_sockets_.second, std::as_bytes(std::span(&id, 1)));
}

void LeaseWatchdog::dismiss_child() {
  const ProcessId no_process;
  if (pid_ != 0 && ::write(pipe_.second.get(), &no_process, sizeof no_process) != sizeof no_process) return;
  end_child();
}

void LeaseWatchdog::end_child() {
  pipe_ = {};
  if (pid_ != 0) {
    kill(pid_, SIGCONT);
    wait_for_child(std::exchange(pid_, 0));
  }
  // Disarms the pipes that the child has not read.
  for (ResumeAtExit guard; guard_sockets_.first;) {
    if (std::byte byte{}; !guard.receive_pipe(guard_sockets_.first.get(), {&byte, 1})) guard_sockets_ = {};
  }
}

}  // namespace tgfs::process
