// Whether the job of `tgfs watch` has ended, while none of its ranks answers. It does no I/O and reads no
// clock.
#pragma once

#include <optional>
#include <string>

#include "base/common/error.h"
#include "base/common/time.h"

namespace tgfs::stacks {

// A response of `squeue`.
struct SlurmRun {
  enum class State : uint8_t {
    kUnknown,  // Slurm did not answer.
    kPending,  // Also after a requeue.
    kRunning,
    kSuspended,
    kChanging,  // Such as COMPLETING, which precedes both the end and a requeue.
    kEnded
  };

  std::string job;
  State state = State::kUnknown;
  std::string start_time;   // With kRunning. Each run of a requeued job has another.
  bool has_failed = false;  // With kEnded. A cancellation or a time limit is no failure.
};

// What is known in a round in which no rank has answered.
struct RankAbsence {
  bool has_seen_job = false;
  bool may_have_ranks = false;  // A node or rank did not answer, or a launcher can restart the ranks.
  bool has_node_response = false;
  bool awaits_later_steps = false;  // All steps of `slurm_run` are watched.
  std::optional<SlurmRun> slurm_run;
  Status visibility;  // An error if the ranks can be invisible although they run.
};

class EndDetector {
 public:
  explicit EndDetector(Duration timeout) : timeout_(timeout) {}

  // Records a round in which a rank has answered.
  void add_presence();
  void add_slurm_run(const SlurmRun& run);
  // Returns whether the job has ended, or an error if it can no longer be watched.
  Result<bool> add_absence(TimePoint now, const RankAbsence& absence);
  bool has_slurm_job_ended_normally() const { return has_slurm_job_ended_normally_; }

 private:
  Duration timeout_;
  bool has_slurm_response_ = false;
  bool has_slurm_job_ended_normally_ = false;
  std::string start_time_;
  std::optional<TimePoint> node_silence_time_;
  std::optional<TimePoint> slurm_silence_time_;
};

}  // namespace tgfs::stacks
