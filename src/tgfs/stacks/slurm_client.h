// The questions of `tgfs watch` to Slurm. For a session that is reached through ssh, they run on its host.
#pragma once

#include <nlohmann/json.hpp>

#include "tgfs/stacks/end_detector.h"

namespace tgfs::stacks {

class SlurmClient {
 public:
  explicit SlurmClient(std::string session_directory) : session_directory_(std::move(session_directory)) {}

  // Returns the `--slurm-job` of the session, an empty string without one, or nothing if ssh has failed.
  std::optional<std::string> query_session_job() const;
  SlurmRun query_run(const std::string& job) const;
  // Returns the time since the latest end of one of the job's steps. Returns nothing without such a step, or
  // without Slurm's accounting.
  std::optional<Duration> query_time_since_step_end(const std::string& job) const;

 private:
  // Returns null after a failure.
  nlohmann::json run_request(const std::string& kind, const std::string& job) const;

  std::string session_directory_;
};

}  // namespace tgfs::stacks
