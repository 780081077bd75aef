// Collects the evidence of a job's ranks for the diagnosis.
#pragma once

#include "tgfs/diagnosis/diagnosis.h"
#include "tgfs/stacks/options.h"
#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// The node servers compare the samples of one open file, so only the last result counts.
class JobObserver {
 public:
  // `session` outlives the result.
  static Result<JobObserver> open(client::Session& session, const Options& options);

  Status take_sample();
  // Whether some rank of the last sample may still exist.
  bool has_live_rank() const;
  // Whether every member has exited or has lost its node server to a restart, and at least one the latter.
  bool is_stale() const;
  bool has_answer() const { return !last_result_.get_members("ok").empty(); }
  // Returns the ranks of which no node knew at the open, not even a cause of their absence.
  RangeSet list_unseen_ranks() const;
  void set_exited_ranks(RangeSet ranks) { exited_ranks_ = std::move(ranks); }
  TimePoint get_last_sample_time() const { return sample_times_.back(); }
  // Returns the part of the observation before the latest start of a comparison of a rank's memory, according
  // to the calls of `diagnose`. A change in that part is not in the evidence.
  Duration get_uncompared_duration() const {
    return sample_times_[first_compared_index_] - sample_times_.front();
  }
  // `rank_names` gets the names of the suspects.
  JobDiagnosis diagnose(RankNames& rank_names);

 private:
  JobObserver(client::Session& session, Options options, client::File file)
      : session_(&session), options_(std::move(options)), file_(std::move(file)) {}

  diagnosis::Observation parse_observation(RankNames& rank_names) const;
  // Returns no class if the file cannot be read: the suspects then rest on the stacks alone.
  std::vector<diagnosis::CommunicationClass> read_communications(RankNames& rank_names) const;
  // Whether one of `exited_ranks` may have another process by now, as when a script runs programs in turn.
  bool may_have_successor(const RangeSet& exited_ranks) const;

  client::Session* session_;
  Options options_;
  client::File file_;
  tools::GroupReport last_result_;
  RangeSet exited_ranks_;                       // Before the open.
  std::vector<std::string> first_exited_sets_;  // The members that the first sample reported as exited.
  bool has_successor_ = false;
  std::vector<TimePoint> sample_times_;
  size_t first_compared_index_ = 0;
};

// Returns the part of a job's name that all groups of one MPI_Comm_spawn share.
std::string get_job_family(const std::string& job);
// Opens a group file with little content, whose reads show which ranks exist.
Result<client::File> open_rank_list(client::Session& session, const Options& options);
// Returns the members that have failed with ESRCH.
RangeSet list_exited_members(const tools::GroupReport& report, RankNames& rank_names);

// Takes further samples for up to `options.max_extension`, as long as they can decide the verdict. A proof
// gets a minimum number of samples, however long they take.
Result<JobDiagnosis> finish_diagnosis(JobObserver& observer, const Options& options, RankNames& rank_names);

}  // namespace tgfs::stacks
