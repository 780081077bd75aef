#include "tgfs/launch/session_processes.h"

#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <optional>

#include "base/common/child_process.h"
#include "base/common/text.h"
#include "base/common/time.h"
#include "provider/process/polling.h"
#include "provider/process/process.h"
#include "provider/process/stop_table.h"
#include "runtime/session/job_signals.h"
#include "tgfsd/node_name_lock.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;
using process::Process;
using process::ProcessPointer;

constexpr const char* kReaperName = "tgfs-reaper";
constexpr Duration kRescanInterval = 200ms;
// srun ends its job step on SIGTERM, but cannot on SIGKILL.
constexpr Duration kSrunExitTimeout = 3s;
constexpr Duration kShutdownTimeout = 15s;
constexpr Duration kExitTimeout = 60s;

enum class ProcessKind : uint8_t { kDaemon, kReaper, kSrun };

struct SessionProcess {
  pid_t pid;
  ProcessKind kind;
};

// Both do nothing without a process. Check its identity after pinning it.
void send_signal(const Result<ProcessPointer>& process, int number) {
  if (process) std::ignore = (*process)->send_signal(number);
}

void wait_for_exit(const Result<ProcessPointer>& process, TimePoint deadline) {
  process::wait_until(deadline - Clock::now(), [&] {
    const auto stat = process.and_then(&Process::read_stat);
    return !stat || stat->is_zombie();
  });
}

std::string format_tag_variable(const std::string& tag) {
  return fmt::format("{}={}", process::kSessionTagVariable, tag);
}

bool has_entry(const std::string& entries, const std::string& entry) {
  return ('\0' + entries).find('\0' + entry + '\0') != std::string::npos;
}

std::string format_tag_option(const std::string& tag) { return "--tag=" + tag; }

// Whether `pid` is a live process of this user, and is or descends from a reaper that has `tag`.
bool is_below_reaper(const std::string& tag, pid_t pid) {
  const auto stat = Process::open(pid).and_then(&Process::read_stat);
  if (!stat || stat->is_zombie() ||
      read_process_file(pid, "status").find(fmt::format("\nUid:\t{}\t", getuid())) == std::string::npos)
    return false;
  if (!read_process_file(pid, "comm").starts_with(kReaperName)) return is_below_reaper(tag, stat->parent_pid);
  return has_entry(read_process_file(pid, "cmdline"), format_tag_option(tag));
}

// A tracer exits by itself, once it has completed the system calls that it has interrupted.
bool is_tracer_command(std::string_view name) { return trim_text(name) == process::kTracerThreadName; }
bool is_session_command(std::string_view name) {
  return name.starts_with("tgfs") && !is_tracer_command(name);
}

// Returns nothing unless `pid` has `tag`. The name comes first, because reading the environment of an
// unrelated process blocks while that process is stuck in a page fault.
std::optional<ProcessKind> classify_process(const std::string& tag, pid_t pid) {
  const std::string name = read_process_file(pid, "comm");
  const bool is_srun = name == "srun\n";
  if (!is_srun && !is_session_command(name)) return std::nullopt;
  // The environment of a process that has another primary group is not readable.
  const Result<std::string> environment = read_file(fmt::format("/proc/{}/environ", pid));
  if (!(environment ? has_entry(*environment, format_tag_variable(tag)) : is_below_reaper(tag, pid)))
    return std::nullopt;
  if (is_srun) return ProcessKind::kSrun;
  return name.starts_with(kReaperName) ? ProcessKind::kReaper : ProcessKind::kDaemon;
}

std::vector<SessionProcess> find_session_processes(const std::string& tag) {
  std::vector<SessionProcess> processes;
  for (const pid_t pid : process::list_ids("/proc").value_or(std::vector<pid_t>())) {
    if (pid == getpid()) continue;
    if (const auto kind = classify_process(tag, pid)) processes.push_back({pid, *kind});
  }
  return processes;
}

void signal_session_process(const std::string& tag, const SessionProcess& process, int number) {
  const auto pinned = Process::open(process.pid);
  if (classify_process(tag, process.pid) == process.kind) send_signal(pinned, number);
}

int choose_exit_signal(ProcessKind kind, Duration elapsed) {
  if (kind == ProcessKind::kReaper) return SIGCONT;
  return kind == ProcessKind::kSrun && elapsed < kSrunExitTimeout ? SIGTERM : SIGKILL;
}

bool is_own_descendant(pid_t pid) {
  const auto stat = Process::open(pid).and_then(&Process::read_stat);
  return stat && stat->parent_pid > 0 &&
         (stat->parent_pid == getpid() || is_own_descendant(stat->parent_pid));
}

Status end_processes(const std::string& tag,
                     const std::function<std::vector<SessionProcess>()>& find_processes) {
  const TimePoint start_time = Clock::now();
  // A simulation may still be forking, so only an empty scan ends the loop.
  for (auto processes = find_processes(); !processes.empty(); processes = find_processes()) {
    if (Clock::now() - start_time > kExitTimeout) {
      return make_error(ETIMEDOUT, "{} processes of the session, such as PID {}, did not exit after SIGKILL",
                        processes.size(), processes.back().pid);
    }
    const TimePoint deadline = Clock::now() + kRescanInterval;
    for (const SessionProcess& process : processes) {
      wait_for_exit(Process::open(process.pid), deadline);
      signal_session_process(tag, process, choose_exit_signal(process.kind, Clock::now() - start_time));
    }
  }
  return {};
}

// Returns the rest of the entry that starts with `prefix`.
std::string find_entry(const std::string& entries, const std::string& prefix) {
  const size_t index = ('\0' + entries).find('\0' + prefix);
  return index == std::string::npos ? "" : &entries[index + prefix.size()];
}

// Returns an empty string unless `pid` is a front end or its supervisor, with that option.
std::string read_front_end_directory(pid_t pid) {
  if (read_process_file(pid, "comm") != "tgfsd\n") return "";
  const std::string arguments = read_process_file(pid, "cmdline");
  return has_entry(arguments, "--role=front_end") ? find_entry(arguments, "--session=") : "";
}

// Whether `pid` has a descriptor of `session`, or of a deleted directory. In another mount namespace, an
// equal path can be another directory.
bool has_same_or_deleted_directory(pid_t pid, const SessionDirectory& session) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; entry != end;
       entry.increment(error)) {
    struct stat status {};
    if (std::error_code ignored;
        stat(entry->path().c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
        (status.st_nlink == 0 || std::filesystem::equivalent(entry->path(), session.get_path(), ignored)))
      return true;
  }
  return false;
}

}  // namespace

std::string read_process_file(pid_t pid, std::string_view name) {
  return read_file(fmt::format("/proc/{}/{}", pid, name)).value_or("");
}

std::string get_tgfs_path() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/exe", error);
}

Result<std::unique_ptr<Subprocess>> start_session_process(const std::string& tag, SubprocessOptions options) {
  options.arguments.insert(options.arguments.begin(),
                           {get_tgfs_path(), "reap", format_tag_option(tag), "--"});
  options.environment_variable = format_tag_variable(tag);
  options.is_persistent = true;
  return Subprocess::start(options);
}

Result<std::unique_ptr<Subprocess>> start_held_login(const std::string& tag, SubprocessOptions options) {
  options.arguments.insert(options.arguments.begin(), {get_tgfs_path(), "hold", "--"});
  options.environment_variable = format_tag_variable(tag);
  return Subprocess::start(options);
}

Status run_holder(const std::vector<std::string>& arguments) {
  prctl(PR_SET_NAME, "tgfs-login");
  ignore_job_signals();
  // The command's output has no reader after the launch.
  std::signal(SIGPIPE, SIG_IGN);
  const Result<pid_t> pid = start_program(arguments, {.child = {.parent_death_signal = SIGTERM}});
  if (!pid) return forward_error(pid);
  closefrom(STDIN_FILENO);
  wait_for_child(*pid);
  return {};
}

Status run_reaper(const std::vector<std::string>& arguments) {
  if (prctl(PR_SET_NAME, kReaperName) != 0 || prctl(PR_SET_CHILD_SUBREAPER, 1) != 0 || chdir("/") != 0) {
    return make_system_error("cannot become a subreaper");
  }
  ignore_job_signals();
  if (const Result<pid_t> pid = start_program(arguments); !pid) return forward_error(pid);
  closefrom(STDIN_FILENO);
  while ((wait(nullptr) > 0 || errno == EINTR) && list_remaining_tracers().empty()) {
  }
  return {};
}

std::vector<pid_t> list_remaining_tracers() {
  // A simulation has thousands of children, and the first ones decide.
  std::array<char, 512> buffer;
  const FileDescriptor file(open("/proc/thread-self/children", O_RDONLY | O_CLOEXEC));
  const ssize_t size = read(file.get(), buffer.data(), buffer.size());
  std::vector<pid_t> pids;
  for (const std::string_view field :
       split_fields({buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))}, ' ')) {
    const auto pid = parse_unsigned<pid_t>(field);
    if (pid && !is_tracer_command(read_process_file(*pid, "comm"))) return {};
    if (pid) pids.push_back(*pid);
  }
  return pids;
}

bool has_session_processes(const std::string& tag) {
  return std::ranges::any_of(find_session_processes(tag), [](const SessionProcess& process) {
    return process.kind != ProcessKind::kReaper;
  });
}

bool continue_session_processes(const std::string& tag) {
  bool was_any_stopped = false;
  for (const SessionProcess& process : find_session_processes(tag)) {
    if (read_process_file(process.pid, "stat").find(") T ") == std::string::npos) continue;
    was_any_stopped = true;
    signal_session_process(tag, process, SIGCONT);
  }
  return was_any_stopped;
}

Status end_session_processes(const std::string& tag) {
  return end_processes(tag, [&] { return find_session_processes(tag); });
}

Status end_own_session_processes(const std::string& tag) {
  return end_processes(tag, [&] {
    std::vector<SessionProcess> processes = find_session_processes(tag);
    std::erase_if(processes, [](const SessionProcess& process) { return !is_own_descendant(process.pid); });
    return processes;
  });
}

Status end_remaining_stops(uint64_t stop_session, StopPolicy policy,
                           std::vector<std::string>& unresolved_paths) {
  end_lock_holders(format_session_lock_id(stop_session), {SIGKILL});
  return process::end_session_stops({stop_session}, policy).map([&](const std::vector<std::string>& paths) {
    unresolved_paths.insert(unresolved_paths.end(), paths.begin(), paths.end());
  });
}

Status end_session_on_host(const std::string& tag, StopPolicy policy,
                           std::vector<std::string>& unresolved_paths) {
  const Status ended = end_session_processes(tag);
  return end_remaining_stops(process::get_stop_session(tag), policy, unresolved_paths).and_then([&] {
    return ended;
  });
}

Status adopt_tagged_stops(const std::string& previous_tag, const std::string& tag) {
  return process::adopt_stops(process::get_stop_session(previous_tag), {process::get_stop_session(tag)});
}

void release_job_steps(const std::string& tag) {
  const std::vector<SessionProcess> processes = find_session_processes(tag);
  // srun has a child of the same name, which cancels the step if it outlives srun.
  for (const int number : {SIGSTOP, SIGKILL}) {
    for (const SessionProcess& process : processes) {
      if (process.kind == ProcessKind::kSrun) signal_session_process(tag, process, number);
    }
  }
}

void cancel_job_step(const std::string& tag, pid_t reaper_pid) {
  for (const SessionProcess& process : find_session_processes(tag)) {
    if (process.kind != ProcessKind::kSrun) continue;
    const auto stat = Process::open(process.pid).and_then(&Process::read_stat);
    if (stat && stat->parent_pid == reaper_pid) signal_session_process(tag, process, SIGTERM);
  }
}

void kill_session_process(const std::string& tag, pid_t pid) {
  signal_session_process(tag, {pid, ProcessKind::kDaemon}, SIGKILL);
}

std::optional<pid_t> find_live_front_end(const SessionDirectory& session) {
  process::wait_until(kRescanInterval, [&] { return !session.find_front_end_pid(); });
  return session.find_front_end_pid();
}

Status check_front_end_is_local(const SessionDirectory& session) {
  const std::optional<pid_t> pid = session.find_front_end_pid();
  if (!pid || is_session_command(read_process_file(*pid, "comm")) || session.find_front_end_pid() != pid)
    return {};
  return make_error(
      EREMOTE,
      "the front end of the session in {} is not a process of this host; run `tgfs down` where `tgfs up` ran",
      session.get_path());
}

std::set<std::string> list_front_end_directories(const std::string& tag) {
  std::set<std::string> directories;
  for (const SessionProcess& process : find_session_processes(tag))
    directories.insert(read_front_end_directory(process.pid));
  directories.erase("");
  return directories;
}

std::set<std::string> end_abandoned_front_ends(const SessionDirectory& session) {
  std::set<std::string> tags;
  for (const pid_t pid : process::list_ids("/proc").value_or(std::vector<pid_t>())) {
    if (read_front_end_directory(pid) != session.get_path()) continue;
    const auto front_end = Process::open(pid);
    const std::string tag = find_entry(read_process_file(pid, "environ"), format_tag_variable(""));
    if (tag.empty() || !has_same_or_deleted_directory(pid, session)) continue;
    continue_session_processes(tag);
    for (const int number : {SIGTERM, SIGKILL}) {
      send_signal(front_end, number);
      wait_for_exit(front_end, Clock::now() + kShutdownTimeout);
    }
    tags.insert(tag);
  }
  return tags;
}

Status kill_tagged_front_ends(const std::string& tag) {
  return end_processes(tag, [&] {
    std::vector<SessionProcess> processes = find_session_processes(tag);
    std::erase_if(processes, [](const SessionProcess& process) {
      return read_front_end_directory(process.pid).empty();
    });
    return processes;
  });
}

void kill_front_end(const SessionDirectory& session) {
  if (!find_live_front_end(session)) return;
  // The supervisor would replace the front end.
  for (const auto find_pid :
       {&SessionDirectory::find_supervisor_pid, &SessionDirectory::find_front_end_pid}) {
    const std::optional<pid_t> pid = (session.*find_pid)();
    if (!pid) continue;
    const auto process = Process::open(*pid);
    if ((session.*find_pid)() != pid) continue;
    send_signal(process, SIGKILL);
    wait_for_exit(process, Clock::now() + kExitTimeout);
  }
}

}  // namespace tgfs
