#include "tgfs/launch/job_end.h"

#include <re2/re2.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <set>

#include "base/common/child_process.h"
#include "base/common/lines.h"
#include "base/common/time.h"
#include "provider/process/process.h"
#include "provider/process/procfs.h"
#include "runtime/session/job_signals.h"
#include "tgfs/launch/session_processes.h"

namespace tgfs {
namespace {

constexpr Duration kMaxSignalGap = std::chrono::seconds(5);
constexpr timespec kPollInterval{.tv_nsec = 200'000'000};

std::string_view get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

// Returns `JOB.STEP` if `pid` has the environment of a Slurm task, or else an empty string.
std::string find_task_step(pid_t pid) {
  std::map<std::string, std::string> variables = {{"SLURM_STEP_ID", "batch"}};
  const std::string environment = read_process_file(pid, "environ");
  for (const std::string_view entry : split_fields(environment, '\0'))
    variables[std::string(entry.substr(0, entry.find('=')))] = entry.substr(entry.find('=') + 1);
  return variables.contains("SLURMD_NODENAME") ? variables["SLURM_JOB_ID"] + '.' + variables["SLURM_STEP_ID"]
                                               : "";
}

// The mount option hidepid hides root's slurmstepd, which is the parent of each task.
bool has_hidden_parent(pid_t pid) {
  const auto stat = process::Process::open(pid).and_then(&process::Process::read_stat);
  return stat && stat->parent_pid > 1 && read_process_file(stat->parent_pid, "comm").empty();
}

// A step's daemon has the title `slurmstepd: [JOB.STEP]`. The step `extern` only ends after all others, and
// the steps of other sessions wait like this one.
bool has_other_steps() {
  static const RE2 kTitle(R"(^slurmstepd: \[([^\] ]+))");
  const std::string prefix = fmt::format("{}.", get_variable("SLURM_JOB_ID"));
  std::set<std::string> ignored_steps = {prefix + "extern",
                                         prefix + std::string(get_variable("SLURM_STEP_ID"))};
  std::set<std::string> steps;
  for (const pid_t pid : process::list_ids("/proc").value_or(std::vector<pid_t>())) {
    const std::string name = read_process_file(pid, "comm");
    if (std::string step; name == "slurmstepd\n") {
      if (RE2::PartialMatch(read_process_file(pid, "cmdline"), kTitle, &step)) steps.insert(step);
    } else if (name == "tgfs\n" &&
               read_process_file(pid, "cmdline").ends_with(std::string_view("\0agent\0", 7))) {
      ignored_steps.insert(find_task_step(pid));
    } else if (has_hidden_parent(pid)) {
      steps.insert(find_task_step(pid));
    }
  }
  return std::ranges::any_of(steps, [&](const std::string& step) {
    return step.starts_with(prefix) && !ignored_steps.contains(step);
  });
}

bool reap_children() {
  pid_t pid = 0;
  while ((pid = waitpid(-1, nullptr, WNOHANG)) > 0) {
  }
  return pid == 0;
}

}  // namespace

// Slurm ends a job with SIGCONT and then SIGTERM. The warning of `sbatch --signal=TERM` can look the same, so
// the task also stays as long as another step of the job runs here.
bool wait_for_children_or_job_end() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGCONT, SIGTERM}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  TimePoint continue_time = kNever;
  TimePoint terminate_time = kNever;
  bool is_ending = false;
  while (reap_children()) {
    // The end of the step would kill them in the middle of a call.
    for (const pid_t pid : list_remaining_tracers()) kill(pid, SIGTERM);
    if (is_ending && !has_other_steps()) return true;
    siginfo_t information{};
    const int number = sigtimedwait(&signals, &information, is_ending ? &kPollInterval : nullptr);
    if (number == SIGTERM && !is_slurm_step_daemon(information.si_pid)) return true;
    if (number == SIGCONT) continue_time = Clock::now();
    if (number == SIGTERM) terminate_time = Clock::now();
    // Of two pending signals, SIGTERM is delivered first.
    is_ending |= continue_time != kNever && terminate_time != kNever &&
                 std::chrono::abs(terminate_time - continue_time) <= kMaxSignalGap;
  }
  return false;
}

void end_session_with_flux_shell(const std::string& tag) {
  const auto shell = process::Process::open(getppid());
  if (!shell || read_process_file(getppid(), "comm") != "flux-shell\n") return;
  const std::string children = read_file("/proc/thread-self/children").value_or("");
  if (fork_child({.has_own_session = true}) != 0) return;
  prctl(PR_SET_NAME, "tgfs-job-end");
  std::signal(SIGTERM, SIG_DFL);
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_device.get(), stream);
  std::vector<process::ProcessPointer> reapers;
  for (const std::string_view field : split_fields(children, ' ')) {
    if (const auto reaper = process::Process::open(static_cast<pid_t>(parse_leading_number(field))))
      reapers.push_back(*reaper);
  }
  const auto is_running = [](const process::ProcessPointer& process) {
    return process->read_stat().map(&process::ProcessStat::is_zombie) == false;
  };
  while (is_running(*shell) && std::ranges::any_of(reapers, is_running)) nanosleep(&kPollInterval, nullptr);
  if (std::vector<std::string> unresolved_paths; !is_running(*shell))
    std::ignore = end_session_on_host(tag, StopPolicy::kResumeProven, unresolved_paths);
  _exit(EXIT_SUCCESS);
}

}  // namespace tgfs
