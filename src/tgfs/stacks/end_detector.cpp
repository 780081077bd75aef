#include "tgfs/stacks/end_detector.h"

#include <algorithm>

#include "base/common/parsing.h"

namespace tgfs::stacks {
namespace {

using State = SlurmRun::State;

constexpr Duration kMinNodeTimeout = std::chrono::seconds(20);
constexpr Duration kMinSlurmTimeout = std::chrono::minutes(1);

// Returns for how long `is_silent` has been true. `start_time` is the state between the calls.
Duration measure_silence(std::optional<TimePoint>& start_time, TimePoint now, bool is_silent) {
  start_time = is_silent ? std::optional(start_time.value_or(now)) : std::nullopt;
  return now - start_time.value_or(now);
}

}  // namespace

void EndDetector::add_presence() {
  node_silence_time_.reset();
  slurm_silence_time_.reset();
}

void EndDetector::add_slurm_run(const SlurmRun& run) {
  has_slurm_response_ |= run.state != State::kUnknown;
  if (start_time_.empty()) start_time_ = run.start_time;
}

Result<bool> EndDetector::add_absence(TimePoint now, const RankAbsence& absence) {
  const bool have_ranks_exited = absence.has_seen_job && !absence.may_have_ranks;
  const Result<bool> end = absence.visibility.map([] { return true; });
  if (!absence.slurm_run) return have_ranks_exited ? end : false;

  // Node servers can end with their Slurm job, and so cannot report its end.
  const SlurmRun& run = *absence.slurm_run;
  add_slurm_run(run);
  has_slurm_job_ended_normally_ = run.state == State::kEnded && !run.has_failed;
  if (run.state == State::kEnded) return true;
  if (run.state == State::kPending ? absence.has_seen_job || !start_time_.empty()
                                   : run.state == State::kRunning && run.start_time != start_time_)
    return make_error(EIO, "Slurm job {} was requeued: watch its next run again", run.job);
  const Duration node_timeout = std::max(timeout_, kMinNodeTimeout);
  if (measure_silence(node_silence_time_, now, !absence.has_node_response && run.state == State::kRunning) >
      node_timeout) {
    return make_error(EIO, "Slurm job {} is running, but no node server has answered for {}", run.job,
                      format_duration(node_timeout));
  }
  const Duration slurm_timeout = std::max(timeout_, kMinSlurmTimeout);
  if (measure_silence(slurm_silence_time_, now, have_ranks_exited && run.state == State::kUnknown) >
      slurm_timeout) {
    return make_error(EIO, "the ranks have exited, and Slurm has not given the state of job {} for {}",
                      run.job, format_duration(slurm_timeout));
  }
  // If Slurm has never answered, this host may have no Slurm client.
  const bool awaits_slurm =
      run.state == State::kChanging || (run.state == State::kUnknown && has_slurm_response_);
  if (!have_ranks_exited || awaits_slurm || (absence.awaits_later_steps && absence.visibility)) return false;
  return end;
}

}  // namespace tgfs::stacks
