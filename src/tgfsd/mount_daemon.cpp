#include "tgfsd/mount_daemon.h"

#include <malloc.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "base/common/child_process.h"
#include "base/common/lines.h"
#include "provider/process/polling.h"
#include "runtime/session/dead_mount.h"
#include "runtime/session/mount_table.h"
#include "runtime/session_connector/session_connector.h"
#include "vfs/fuse/device_store.h"
#include "vfs/fuse/fuse_mount.h"

namespace tgfs {
namespace {

constexpr uint64_t kDefaultBudgetMib = 176;
// The link leads to this program also after a new installation has replaced its file.
constexpr const char* kOwnExecutable = "/proc/self/exe";
constexpr size_t kMaxSmallNodeCount = 64;
constexpr Duration kExitTimeout = std::chrono::seconds(5);
constexpr int kMaxRestartAttemptCount = 6;
constexpr Duration kRestartRetryInterval = std::chrono::milliseconds(50);
constexpr std::string_view kErrorPrefix = "tgfsd: ";

// Returns the output of `pipe` up to its end or the readiness line.
Status wait_until_ready(const FileDescriptor& pipe) {
  std::string output;
  for (char byte = 0; ::read(pipe.get(), &byte, 1) == 1;) {
    if (byte == '\n' && std::string_view(output).substr(output.rfind('\n') + 1).starts_with("ready "))
      return {};
    output += byte;
  }
  if (const size_t index = output.find(kErrorPrefix); index != std::string::npos)
    output = output.substr(index + kErrorPrefix.size()) + output.substr(0, index);
  return make_error(ECHILD, "{}", output.empty() ? "the mount's process ended early" : trim_text(output));
}

}  // namespace

Status run_mount(const DaemonOptions& options, Startup& startup) {
  prctl(PR_SET_NAME, "tgfsd");  // A start through /proc/self/exe gives the name `exe`.
  // A remote session has none.
  const Result<SessionDirectory> session = SessionDirectory::open(options.session_directory);
  if (!session && session.error().code != EREMOTE) return forward_error(session);
  // A supervisor has checked the mount point, which its successor must not access before it serves it.
  if (Status status = session && !options.has_device_store
                          ? check_mount_point(options.mount_point, session->get_path())
                          : Status();
      !status)
    return status;
  use_adjacent_tunnel_program();
  const Result<client_protocol::Channel::Connector> connect =
      create_session_connector(options.session_directory);
  Result<FileDescriptor> socket = connect ? (*connect)() : forward_error(connect);
  if (!socket) return forward_error(socket);
  const Result<FileDescriptor> signals = open_signal_descriptor();
  if (!signals) return forward_error(signals);
  get_process_budget()->configure(
      "the mount", (options.memory_budget_mib != 0 ? options.memory_budget_mib : kDefaultBudgetMib) << 20);
  // The next result reuses the pages of the previous one, whose faults would cost more than its transfer.
  mallopt(M_MMAP_THRESHOLD, 16 << 20);
  mallopt(M_TRIM_THRESHOLD, 32 << 20);
  request_prompt_wakeups();

  std::optional<MountRegistration> registration;
  if (session) registration.emplace(*session, options.mount_point);
  const std::unique_ptr<EventLoop> loop = create_event_loop();
  const auto signal_watch = loop->watch_descriptor(signals->get(), [&](bool, bool) {
    if (read_signal(*signals) != 0) loop->stop();
  });
  const auto mount = create_fuse_mount(*loop, std::move(*socket), *connect,
                                       {.mount_point = options.mount_point,
                                        .has_small_results = options.is_local_session,
                                        .ends_with_session = startup.is_detached(),
                                        .is_remote = !session || has_remote_front_end(session->get_path()),
                                        .device_store = options.has_device_store ? STDIN_FILENO : -1});
  if (!mount) return forward_error(mount);
  if (!options.log_file.empty() || session)
    std::ignore =
        startup.open_log_file(options.log_file.empty() ? session->get_log_path("mount") : options.log_file);
  startup.report_ready(options.mount_point);
  std::ignore = chdir("/");
  loop->run();
  return {};
}

Status MountProcess::start(const DaemonOptions& options, const SessionDirectory& session) {
  const std::string previous_path = session.load_state(SavedState::kMountPoint).value_or("");
  Status status = previous_path.empty() ? Status() : remove_dead_mount(previous_path);
  const std::string path = options.mount_point.empty() ? "" : std::filesystem::absolute(options.mount_point);
  if (status) status = session.save_state(SavedState::kMountPoint, path);
  if (!status || path.empty()) return status;

  const size_t node_count = options.expected_nodes.size();
  if (options.should_restart) {
    Result<FileDescriptor> store = fuse::create_device_store();
    if (!store) return forward_error(store);
    device_store_ = std::move(*store);
  }
  arguments_ = format_daemon_arguments(
      {.mode = DaemonMode::kMount,
       .is_local_session = options.is_local_session || (node_count > 0 && node_count <= kMaxSmallNodeCount),
       .session_directory = session.get_path(),
       .memory_budget_mib = options.memory_budget_mib,
       .has_device_store = options.should_restart,
       .mount_point = path});
  std::error_code error;
  arguments_.insert(arguments_.begin(), std::filesystem::read_symlink(kOwnExecutable, error));
  return start_process();
}

Status MountProcess::start_process() {
  Result<DescriptorPair> pipe = create_pipe();
  if (!pipe) return forward_error(pipe);
  const FileDescriptor null_device(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Result<pid_t> pid =
      start_program(arguments_, {.child = {.parent_death_signal = SIGKILL},
                                 .streams = {(device_store_ ? device_store_ : null_device).get(),
                                             pipe->second.get(), pipe->second.get()},
                                 .executable = kOwnExecutable});
  if (!pid) return forward_error(pid);
  pid_ = *pid;
  pipe->second.reset();
  return wait_until_ready(pipe->first);
}

bool MountProcess::has_crashed() {
  int status = 0;
  if (pid_ == 0 || waitpid(pid_, &status, WNOHANG) != pid_) return false;
  pid_ = 0;
  if (status == 0) close_device();
  return status != 0;
}

Status MountProcess::restart() {
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = start_process();
    if (status) return status;
    if (pid_ != 0) wait_for_child(std::exchange(pid_, 0));
    if (attempt_count == kMaxRestartAttemptCount) {
      close_device();
      return status;
    }
    std::this_thread::sleep_for(kRestartRetryInterval);
  }
}

MountProcess::~MountProcess() {
  if (pid_ == 0) return;
  for (const int number : {SIGTERM, SIGCONT}) kill(pid_, number);
  process::wait_until(kExitTimeout, [this] { return waitpid(pid_, nullptr, WNOHANG) != 0; });
}

}  // namespace tgfs
