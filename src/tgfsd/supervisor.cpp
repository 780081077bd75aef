#include "tgfsd/supervisor.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <set>

#include "base/common/child_process.h"
#include "base/common/codec.h"

namespace tgfs {
namespace {

constexpr auto kTerminationTimeout = std::chrono::seconds(3);
constexpr size_t kMaxReportMessageBytes = 1024;

// One datagram from a daemon to its supervisor.
struct ReadinessReport {
  uint32_t pid = 0;
  std::string error_message;  // Empty if the daemon is ready.
  std::string name;
  std::string address;

  TGFS_FIELDS(pid, error_message, name, address)
};

class ProcessSupervisor final : public Supervisor {
 public:
  explicit ProcessSupervisor(const SessionDirectory* session) : session_(session) {}

  Status open_descriptors();
  Status fork_daemon(const std::string& name,
                     const std::function<void(ReadinessCallback)>& run_daemon) override;
  Status wait_for_readiness(size_t max_starting_count) override;
  AddressesByName take_addresses() override { return std::exchange(addresses_, {}); }
  void wait_for_exits();
  void end_daemons();

 private:
  void handle_events(Duration timeout);
  void read_reports();
  void reap_daemons();
  void record_failure(Error error);

  const SessionDirectory* session_;
  FileDescriptor signal_descriptor_;
  FileDescriptor report_receiver_;
  FileDescriptor report_sender_;
  std::set<pid_t> running_pids_;
  std::set<pid_t> starting_pids_;
  AddressesByName addresses_;
  Status status_;  // The first failure to start, or request to stop.
};

Status ProcessSupervisor::open_descriptors() {
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would free PIDs that `running_pids_` still has.
  auto signal_descriptor = open_signal_descriptor({SIGCHLD});
  if (!signal_descriptor) return forward_error(signal_descriptor);
  signal_descriptor_ = std::move(*signal_descriptor);
  auto sockets = create_socket_pair(SOCK_SEQPACKET);
  if (!sockets) return forward_error(sockets);
  std::tie(report_receiver_, report_sender_) = std::move(*sockets);
  return {};
}

Status ProcessSupervisor::fork_daemon(const std::string& name,
                                      const std::function<void(ReadinessCallback)>& run_daemon) {
  const Result<pid_t> pid = fork_child({.parent_death_signal = SIGTERM});
  if (!pid) return make_error(pid.error().code, "{}: {}", name, pid.error().message);
  if (*pid > 0) {
    running_pids_.insert(*pid);
    starting_pids_.insert(*pid);
    return {};
  }
  signal_descriptor_.reset();
  report_receiver_.reset();
  run_daemon([this, &name](const Result<std::string>& address) {
    ReadinessReport report{
        .pid = static_cast<uint32_t>(getpid()), .name = name, .address = address.value_or("")};
    if (!address)
      report.error_message = (name + ": " + address.error().message).substr(0, kMaxReportMessageBytes);
    const std::string datagram = encode_value(report);
    send(report_sender_.get(), datagram.data(), datagram.size(), MSG_NOSIGNAL);
    report_sender_.reset();
  });
  std::abort();
}

Status ProcessSupervisor::wait_for_readiness(size_t max_starting_count) {
  read_reports();
  while (status_ && starting_pids_.size() > max_starting_count) handle_events(kSessionCheckInterval);
  return status_;
}

void ProcessSupervisor::wait_for_exits() {
  while (status_ && !running_pids_.empty()) handle_events(kSessionCheckInterval);
}

void ProcessSupervisor::end_daemons() {
  const TimePoint deadline = Clock::now() + kTerminationTimeout;
  for (const pid_t pid : running_pids_) {
    kill(pid, SIGTERM);
    kill(pid, SIGCONT);
  }
  while (!running_pids_.empty() && Clock::now() < deadline) {
    handle_events(kTerminationTimeout / 10);
  }
  for (const pid_t pid : running_pids_) kill(pid, SIGKILL);
  for (const pid_t pid : std::exchange(running_pids_, {})) wait_for_child(pid);
}

void ProcessSupervisor::handle_events(Duration timeout) {
  std::array<pollfd, 2> requests = {{{signal_descriptor_.get(), POLLIN}, {report_receiver_.get(), POLLIN}}};
  poll(requests.data(), requests.size(), static_cast<int>(timeout / std::chrono::milliseconds(1)));
  read_reports();
  const int signal_number = read_signal(signal_descriptor_);
  if (signal_number == SIGCHLD) {
    reap_daemons();
  } else if (signal_number != 0) {
    record_failure({ECANCELED, fmt::format("stopped by signal {}", signal_number)});
  }
  if (session_ != nullptr && session_->is_deleted()) {
    record_failure({ENOENT, fmt::format("session directory {} was deleted", session_->get_path())});
  }
}

void ProcessSupervisor::read_reports() {
  std::array<char, 2 * kMaxReportMessageBytes> datagram{};
  ssize_t size = 0;
  while ((size = recv(report_receiver_.get(), datagram.data(), datagram.size(), MSG_DONTWAIT)) > 0) {
    const auto report = decode_value<ReadinessReport>({datagram.data(), static_cast<size_t>(size)}).value();
    starting_pids_.erase(static_cast<pid_t>(report.pid));
    addresses_[report.name] = report.address;
    if (!report.error_message.empty()) record_failure({ECHILD, report.error_message});
  }
}

void ProcessSupervisor::reap_daemons() {
  pid_t pid = 0;
  int exit_status = 0;
  while ((pid = waitpid(-1, &exit_status, WNOHANG)) > 0) {
    running_pids_.erase(pid);
    if (starting_pids_.contains(pid)) read_reports();
    if (starting_pids_.erase(pid) != 0) {
      record_failure({ECHILD, fmt::format("the daemon with PID {} ended before it was ready", pid)});
    }
    if (WIFSIGNALED(exit_status) && WTERMSIG(exit_status) != SIGKILL) {
      write_log("simulation",
                fmt::format("the daemon with PID {} ended with signal {}", pid, WTERMSIG(exit_status)));
    }
  }
}

void ProcessSupervisor::record_failure(Error error) {
  if (status_) status_ = tl::unexpected(std::move(error));
}

}  // namespace

Status run_supervisor(const SessionDirectory* session,
                      const std::function<Status(Supervisor&)>& start_daemons,
                      const std::function<void()>& on_ready) {
  ProcessSupervisor supervisor(session);
  Status status = supervisor.open_descriptors().and_then([&] { return start_daemons(supervisor); });
  if (status) {
    on_ready();
    supervisor.wait_for_exits();
  }
  supervisor.end_daemons();
  return status;
}

}  // namespace tgfs
