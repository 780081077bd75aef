// Samples one job for `tgfs watch`, in successive windows.
#pragma once

#include "tgfs/stacks/job_observer.h"
#include "tgfs/stacks/stall_tracker.h"

namespace tgfs::stacks {

class JobMonitor {
 public:
  // `session` outlives it.
  JobMonitor(client::Session& session, Options options) : session_(&session), options_(std::move(options)) {}

  const Options& get_options() const { return options_; }
  // Starts a window unless one is open. Returns ENOENT if every rank has exited.
  Result<WindowSample> take_sample();
  void close_window() { observer_.reset(); }
  bool has_window() const { return observer_.has_value(); }
  // These two are of the last sample.
  bool has_response() const { return has_response_; }
  const JobDiagnosis& get_diagnosis() const { return diagnosis_; }
  // Keeps the last diagnosis for a report during a later window.
  void keep_diagnosis() { kept_diagnosis_ = diagnosis_; }
  const JobDiagnosis& get_kept_diagnosis() const { return kept_diagnosis_; }
  // Whether the node of a watched rank is unreachable, even if it has left the roster.
  bool has_unreachable_rank();

 private:
  // Also takes its first sample.
  Status open_window();

  client::Session* session_;
  Options options_;
  std::optional<JobObserver> observer_;
  bool has_response_ = false;
  JobDiagnosis diagnosis_;
  JobDiagnosis kept_diagnosis_;
  // A node forgets a job with its last rank, so only an earlier group file shows that rank's exit.
  std::optional<client::File> pinned_ranks_;
};

}  // namespace tgfs::stacks
