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
  bool has_response() const { return !last_result_.get_members("ok").empty(); }
  // Whether a member has missed the last sample, and may answer the next one.
  bool has_late_rank() const;
  // Whether `diagnose` has found a process for a rank that this observer does not sample.
  bool is_outdated() const { return is_outdated_; }
  uint64_t get_member_count() const { return last_result_.get_member_count(); }
  // Returns the ranks of which no node knew at the open, not even a cause of their absence.
  RangeSet list_unseen_ranks() const;
  void set_exited_ranks(RangeSet ranks) { exited_ranks_ = std::move(ranks); }
  // `rank_names` gets the names of the suspects.
  JobDiagnosis diagnose(RankNames& rank_names);
  // Returns the input of the last diagnosis, if the options have an `evidence_path`.
  const std::string& get_recording() const { return recording_; }

 private:
  JobObserver(client::Session& session, Options options, client::File file)
      : session_(&session), options_(std::move(options)), file_(std::move(file)) {}

  diagnosis::Observation parse_observation(RankNames& rank_names) const;
  // Returns no class if the file cannot be read: the suspects then rest on the stacks alone.
  std::vector<diagnosis::CommunicationClass> read_communications(RankNames& rank_names);
  // Looks for new processes of the absent ranks, as when a script runs programs in turn. Returns whether each
  // of `exited_ranks` is known to have none.
  bool confirm_exits(const RangeSet& exited_ranks);

  client::Session* session_;
  Options options_;
  client::File file_;
  tools::GroupReport last_result_;
  RangeSet exited_ranks_;                       // Before the open.
  std::vector<std::string> first_exited_sets_;  // The members that the first sample reported as exited.
  std::string recording_;
  // A query of NCCL's RAS service reaches every process of the job, so one serves as long as the stall lasts.
  std::optional<evidence::NcclReport> nccl_report_;
  bool uses_nccl_ = false;  // As of the last `read_communications`.
  bool is_outdated_ = false;
  uint32_t sample_count_ = 0;
  TimePoint first_sample_time_;
  TimePoint last_sample_time_;
};

// Returns the part of a job's name that all groups of one MPI_Comm_spawn share.
std::string get_job_family(const std::string& job);
// Opens a group file with little content, whose reads show which ranks exist.
Result<client::File> open_rank_list(client::Session& session, const Options& options);
// Returns the members that have failed with ESRCH.
RangeSet list_exited_members(const tools::GroupReport& report, RankNames& rank_names);

// Takes further samples for up to `options.max_extension`, as long as they can decide the verdict. An
// undetermined verdict gets a minimum number of samples, however long they take.
Result<JobDiagnosis> finish_diagnosis(JobObserver& observer, const Options& options, RankNames& rank_names);

}  // namespace tgfs::stacks
