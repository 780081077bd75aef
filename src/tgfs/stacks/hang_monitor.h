// Observes one job for `tgfs watch`, in windows that each last until progress or for the hang timeout.
#pragma once

#include "tgfs/stacks/job_observer.h"

namespace tgfs::stacks {

// Returns the time between two samples.
Duration get_sample_interval(Duration hang_timeout);

class HangMonitor {
 public:
  // `session` outlives it.
  HangMonitor(client::Session& session, Options options, Duration hang_timeout)
      : session_(&session), options_(std::move(options)), hang_timeout_(hang_timeout) {}

  const std::string& get_job() const { return options_.job; }
  // Sampling slows a job, so one that advances is left alone until this time.
  TimePoint get_next_window_time() const { return next_window_time_; }
  // Returns ENOENT if every rank has exited. After each sample, tells `check_job` whether a rank has
  // answered, and returns its error.
  Result<JobDiagnosis> observe_window(RankNames& rank_names, const std::function<Status(bool)>& check_job);
  // Whether the node of a watched rank is unreachable, even if it has left the roster.
  bool has_unreachable_rank();

 private:
  // Opens an observer and takes its first sample.
  Result<JobObserver> start_observer();
  // Samples or restarts `successor_`. Returns its diagnosis if that is kHung.
  std::optional<JobDiagnosis> update_successor(RankNames& rank_names);

  client::Session* session_;
  Options options_;
  Duration hang_timeout_;
  TimePoint next_window_time_;
  // A change keeps a whole window undetermined. This later window shows a hang that follows the change.
  std::optional<JobObserver> successor_;
  // A node forgets a job with its last rank, so only an earlier group file shows that rank's exit.
  std::optional<client::File> pinned_ranks_;
};

}  // namespace tgfs::stacks
