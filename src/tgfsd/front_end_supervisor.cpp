#include "tgfsd/front_end_supervisor.h"

#include <poll.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <filesystem>

#include "base/common/child_process.h"
#include "provider/process/stop_table.h"
#include "runtime/session/dead_mount.h"
#include "tgfsd/forwarder_daemon.h"
#include "tgfsd/front_end_daemon.h"
#include "tgfsd/hang_detector.h"
#include "tgfsd/mount_daemon.h"
#include "tgfsd/session_end.h"
#include "tgfsd/standby_daemon.h"

namespace tgfs {
namespace {

constexpr int kStaleExitStatus = 3;  // The session directory lacks what a successor needs.
constexpr Duration kMinStartInterval = std::chrono::milliseconds(100);
// Each failed start doubles the interval, and each hung start the time limit, at most this often.
constexpr int kMaxDoublingCount = 4;

ProcessActivity observe_process(pid_t pid, const FrontEndActivity& activity) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  const std::string stat = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  return {.heartbeat_count = activity.heartbeat_count,
          .cpu_time = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec),
          .is_runnable = stat.find(") R ") != std::string::npos};
}

class FrontEndSupervisor {
 public:
  FrontEndSupervisor(DaemonOptions options, Startup& startup, SessionDirectory session,
                     FileDescriptor signals, Supervision supervision)
      : options_(std::move(options)),
        startup_(startup),
        session_(std::move(session)),
        signals_(std::move(signals)),
        supervision_(std::move(supervision)) {}

  Status run() {
    if (Status status = mount_.start(options_, session_); !status) return status;
    for (int failed_start_count = 0;;) {
      const TimePoint start_time = Clock::now();
      const Result<int> exit_status = start_front_end().map([this](pid_t pid) { return wait_for_exit(pid); });
      const FrontEndPhase phase = supervision_.activity.phase;
      if (is_stopping_ || phase == FrontEndPhase::kExiting) return {};
      if (phase != FrontEndPhase::kStarting) supervision_.is_takeover = phase == FrontEndPhase::kTakingOver;
      if (phase == FrontEndPhase::kTakingOver || phase == FrontEndPhase::kSteppingDown) {
        change_role();
        continue;
      }
      // The first one has printed its error for the caller.
      if (phase == FrontEndPhase::kStarting && supervision_.restart_cause.empty())
        return exit_status ? make_error(ECHILD, "") : Status(forward_error(exit_status));
      failed_start_count =
          phase == FrontEndPhase::kStarting ? std::min(failed_start_count + 1, kMaxDoublingCount) : 0;
      const bool is_stale =
          exit_status && WIFEXITED(*exit_status) && WEXITSTATUS(*exit_status) == kStaleExitStatus;
      // Invariant: the journal ends only with a session directory that no successor can use.
      if (is_stale || session_.is_deleted())
        return make_error(ECHILD, "cannot replace the front end; continue the session with `tgfs up`");
      std::ignore = session_.save_state(SavedState::kReplacement, supervision_.restart_cause);
      for (const TimePoint next_start_time = start_time + kMinStartInterval * (1 << failed_start_count);
           !is_stopping_ && Clock::now() < next_start_time;)
        wait_for_event(next_start_time - Clock::now());
      if (is_stopping_) return {};
    }
  }

 private:
  void change_role() {
    if (supervision_.is_takeover) {
      supervision_.restart_cause =
          fmt::format("the front end at {} was lost", std::exchange(options_.primary_address, {}));
      return;
    }
    const auto& bytes = supervision_.activity.successor;
    ContactReport& successor = supervision_.successor.emplace();
    ByteReader({bytes.data(), bytes.size()}).read(successor);
    options_.primary_address = successor.front_end_address;
    supervision_.restart_cause = "the front end has stepped down";
  }

  Result<pid_t> start_front_end() {
    supervision_.activity.phase = FrontEndPhase::kStarting;
    const Result<pid_t> pid = fork_child({.parent_death_signal = SIGKILL});
    if (pid && *pid == 0) {
      signals_.reset();
      mount_.close_device();
      const Status status = run_child();
      if (!status) print_error(status.error().message);
      const int failure_status = !status && status.error().code == ESTALE ? kStaleExitStatus : EXIT_FAILURE;
      std::exit(status ? EXIT_SUCCESS
                       : failure_status);  // NOLINT(concurrency-mt-unsafe): as a return from main.
    }
    if (!pid) return pid;
    // The error of a later start goes to the front end's log.
    std::ignore = startup_.open_log_file(options_.log_file.empty() ? session_.get_log_path("front_end")
                                                                   : options_.log_file);
    startup_.release_caller();
    return pid;
  }

  Status run_child() {
    const Result<SessionDirectory> session = SessionDirectory::open(session_.get_path());
    if (!session || session->find_supervisor_pid() != getppid())
      return make_error(ESTALE, "the session directory {} was moved or replaced", session_.get_path());
    options_.mount_point.clear();  // A check of it would wait for a paused mount.
    if (options_.is_forwarder) return run_forwarder(options_, startup_, &supervision_);
    // A successor must not bring back the nodes that `tgfs remove` took off the roster.
    if (!supervision_.restart_cause.empty()) options_.expected_nodes.clear();
    if (!options_.primary_address.empty()) return run_standby(options_, startup_, supervision_);
    return run_front_end(options_, startup_, &supervision_);
  }

  // Returns true after `timeout` without a signal.
  bool wait_for_event(Duration timeout) {
    pollfd request{signals_.get(), POLLIN};
    const auto timeout_ms =
        std::chrono::ceil<std::chrono::milliseconds>(std::max(timeout, Duration())).count();
    const bool has_timed_out = poll(&request, 1, static_cast<int>(timeout_ms)) == 0;
    if (const int number = read_signal(signals_); number != 0 && number != SIGCHLD) is_stopping_ = true;
    if (mount_.has_crashed()) restart_mount();
    return has_timed_out;
  }

  // A start has no heartbeat, and may wait for a slow disk. The first start has a caller that limits it.
  bool should_sample(int interval_count) const {
    return supervision_.activity.phase != FrontEndPhase::kStarting ||
           (!supervision_.restart_cause.empty() && interval_count % (2 << hung_start_count_) == 0);
  }

  int wait_for_exit(pid_t pid) {
    HangDetector detector;
    bool has_hung = false;
    int status = 0;
    for (int interval_count = 0; waitpid(pid, &status, WNOHANG) != pid;) {
      const bool has_timed_out = wait_for_event(kHeartbeatInterval);
      if (is_stopping_ && !has_timed_out) {
        for (const int forwarded_number : {SIGTERM, SIGCONT}) kill(pid, forwarded_number);
      }
      if (has_timed_out && should_sample(++interval_count) &&
          detector.add_sample(observe_process(pid, supervision_.activity)))
        has_hung = kill(pid, SIGKILL) == 0;
    }
    if (supervision_.activity.phase == FrontEndPhase::kStarting) {
      if (has_hung)
        write_log("supervisor", fmt::format("killed the front end with PID {}, whose start hung", pid));
      hung_start_count_ = std::min(hung_start_count_ + (has_hung ? 1 : 0), kMaxDoublingCount);
      return status;
    }
    hung_start_count_ = 0;
    supervision_.restart_cause =
        fmt::format("the front end with PID {} {}", pid,
                    has_hung              ? "hung, and was killed"
                    : WIFSIGNALED(status) ? fmt::format("ended with signal {}", WTERMSIG(status))
                                          : fmt::format("exited with status {}", WEXITSTATUS(status)));
    return status;
  }

  void restart_mount() {
    if (is_stopping_ || supervision_.activity.phase == FrontEndPhase::kExiting) return mount_.close_device();
    const Status status = mount_.restart();
    write_log("supervisor",
              status ? "replaced the mount's process, which has crashed" : status.error().message);
  }

  DaemonOptions options_;
  Startup& startup_;
  SessionDirectory session_;
  FileDescriptor signals_;
  Supervision supervision_;
  MountProcess mount_;
  bool is_stopping_ = false;
  int hung_start_count_ = 0;  // In succession.
};

}  // namespace

Status supervise_front_ends(DaemonOptions options, Startup& startup) {
  const Result<SessionDirectory> session = SessionDirectory::create(options.session_directory);
  if (!session) return forward_error(session);
  const auto lock = session->acquire_supervisor_lock();
  if (!lock) return forward_error(lock);
  if (Status status = check_mount_point(options.mount_point, session->get_path()); !status) return status;
  if (Status status = session->mark_as_used(); !status) return status;
  session->remove_state(SavedState::kReplacement);
  const bool is_standby = !options.primary_address.empty();
  if (Status status = is_standby ? prepare_standby(*session, options) : Status(); !status) return status;
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit statuses.
  Result<FileDescriptor> signals = open_signal_descriptor({SIGCHLD});
  if (!signals) return forward_error(signals);
  const auto listener = ClientListener::create(session->get_socket_path());
  if (!listener) return forward_error(listener);
  const Result<JournalStorage> storage = JournalStorage::create();
  if (!storage) return forward_error(storage);
  const Result<JournalStorage> host_storage = JournalStorage::create();
  if (!host_storage) return forward_error(host_storage);
  auto* const activity = static_cast<FrontEndActivity*>(map_shared_memory(sizeof(FrontEndActivity)));
  if (activity == nullptr) return make_system_error("mmap");
  // Later front ends start in the root directory.
  options.session_directory = session->get_path();
  for (std::string* path :
       {&options.mount_point, &options.key_file, &options.plugin_directory, &options.log_file}) {
    if (std::error_code error; !path->empty()) *path = std::filesystem::absolute(*path, error);
  }
  // An agent's tag has an `@`.
  const char* const tag = std::getenv(process::kSessionTagVariable);
  const bool is_launch_directory = !is_standby || (tag != nullptr && std::strchr(tag, '@') == nullptr);
  Status status = FrontEndSupervisor(options, startup, *session, std::move(*signals),
                                     {**listener, *storage, *host_storage, *activity, is_launch_directory})
                      .run();
  if (activity->has_session_ended) clear_ended_session(*session);
  return status;
}

}  // namespace tgfs
