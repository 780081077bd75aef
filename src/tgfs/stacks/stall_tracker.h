// When `tgfs watch` samples, reports and exits for a stall or a hang. It does no I/O and reads no clock.
#pragma once

#include <map>
#include <set>

#include "tgfs/diagnosis/diagnosis.h"

namespace tgfs::stacks {

// The diagnosis of a window: the samples of one open evidence file.
struct WindowSample {
  diagnosis::Verdict verdict = diagnosis::Verdict::kUndetermined;
  Duration duration{};
  uint64_t rank_count = 0;
  bool is_decidable = false;  // Further samples of this window can replace the verdict kUndetermined.
  bool is_outdated = false;   // The job has a process that this window does not sample.
};

struct StallEvent {
  enum class Kind : uint8_t {
    kNone,
    kStall,    // `job` has the most ranks, and has been stalled for the timeout.
    kHang,     // `job` has been hung for the timeout.
    kStallEnd  // Of a reported stall or hang.
  };

  Kind kind = Kind::kNone;
  std::string job;
  bool is_total = false;      // Every job has been stalled or hung for the timeout.
  bool needs_report = false;  // Else the event repeats an earlier one.
};

// The jobs are the steps of a Slurm job, or the groups of an MPI_Comm_spawn.
class StallTracker {
 public:
  explicit StallTracker(Duration timeout) : timeout_(timeout) {}

  // A round calls these functions in their order.
  void set_jobs(TimePoint now, const std::set<std::string>& names);
  bool needs_sample(TimePoint now, const std::string& job) const;
  // Returns whether the job's next sample belongs to the same window.
  bool add_sample(TimePoint now, const std::string& name, const WindowSample& sample);
  // Whether the verdict has been kUndetermined for the timeout, in any number of windows.
  bool is_undetermined(TimePoint now, const std::string& job) const;
  StallEvent take_event(TimePoint now);
  // For a job that `set_jobs` may never have had. Returns whether it has ended within the timeout.
  bool add_job_end(TimePoint now, TimePoint end_time);
  TimePoint get_next_round_time(TimePoint now) const;

 private:
  struct Window {
    WindowSample sample;
    TimePoint sample_time;
    Duration decided_duration{};   // At the last sample that was not kUndetermined.
    Duration unproven_duration{};  // At the last sample that continued a stall without a proof.
  };

  struct Job {
    std::optional<Window> window;
    TimePoint next_window_time;
    uint64_t rank_count = 0;
    StallEvent::Kind reported_kind = StallEvent::Kind::kNone;
    std::optional<TimePoint> undetermined_time;
    bool is_stalled = false;  // A window has shown a stall or hang of the timeout, and no later one its end.
  };

  Duration get_interval() const;
  bool is_hung(const Job& job) const;

  Duration timeout_;
  std::map<std::string, Job> jobs_;
  std::optional<TimePoint> job_end_time_;  // The end of a job is progress.
  std::string last_reported_job_;
};

}  // namespace tgfs::stacks
