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
  // `rank_names` gets the names of the suspects.
  JobDiagnosis diagnose(RankNames& rank_names) const;

 private:
  JobObserver(client::Session& session, Options options, client::File file)
      : session_(&session), options_(std::move(options)), file_(std::move(file)) {}

  diagnosis::Observation parse_observation(RankNames& rank_names) const;
  // Returns no class if the file cannot be read: the suspects then rest on the stacks alone.
  std::vector<diagnosis::CommunicationClass> read_communications(RankNames& rank_names) const;

  client::Session* session_;
  Options options_;
  client::File file_;
  tools::GroupReport last_result_;
  uint32_t sample_count_ = 0;
  TimePoint first_sample_time_;
  TimePoint last_sample_time_;
};

// Takes further samples for up to `options.max_extension`, as long as they can decide the verdict. A proof
// gets a minimum number of samples, however long they take.
Result<JobDiagnosis> finish_diagnosis(JobObserver& observer, const Options& options, RankNames& rank_names);

}  // namespace tgfs::stacks
