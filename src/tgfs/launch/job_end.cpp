#include "tgfs/launch/job_end.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/common/file_descriptor.h"
#include "base/common/time.h"
#include "provider/process/procfs.h"
#include "runtime/session/job_signals.h"

namespace tgfs {
namespace {

constexpr Duration kMaxSignalGap = std::chrono::seconds(5);
constexpr timespec kPollInterval{.tv_nsec = 200'000'000};

std::string_view get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

// A step's daemon has the title `slurmstepd: [JOB.STEP]`. The step `extern` only ends after all others.
bool has_other_steps() {
  const std::string prefix = fmt::format("slurmstepd: [{}.", get_variable("SLURM_JOB_ID"));
  const std::string own_title = fmt::format("{}{}]", prefix, get_variable("SLURM_STEP_ID"));
  return std::ranges::any_of(process::list_ids("/proc").value_or(std::vector<pid_t>()), [&](pid_t pid) {
    if (!is_slurm_step_daemon(pid)) return false;
    const std::string title = read_file(fmt::format("/proc/{}/cmdline", pid)).value_or("");
    return title.starts_with(prefix) && !title.starts_with(own_title) &&
           !title.starts_with(prefix + "extern");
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
  TimePoint continue_time = kNever;
  TimePoint terminate_time = kNever;
  bool is_ending = false;
  while (reap_children()) {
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

}  // namespace tgfs
