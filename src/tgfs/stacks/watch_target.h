// The jobs that `tgfs watch` samples: one job, or all steps of a Slurm job.
#pragma once

#include <set>

#include "tgfs/stacks/elastic_launcher.h"
#include "tgfs/stacks/options.h"
#include "tgfs/stacks/slurm_client.h"

namespace tgfs::stacks {

// Returns the options of a temporary session, which are empty if the running session serves.
std::vector<std::string> list_launch_arguments(const std::string& session_directory, const Options& options);

class WatchTarget {
 public:
  struct Listing {
    std::set<std::string> jobs;
    bool is_complete = true;
  };

  // `session` outlives it.
  WatchTarget(client::Session& session, const std::string& session_directory, const Options& options);

  Result<Listing> list_jobs();
  // Returns the Slurm job that is the target or runs it, or an empty string.
  const std::string& get_slurm_job() const { return slurm_job_; }
  const SlurmClient& get_slurm() const { return slurm_; }
  bool has_all_steps() const { return has_all_steps_; }
  // Returns `options` with a group of the batch scripts on the nodes, if there is one.
  std::optional<Options> select_batch_script(Options options);
  // Whether that script, or a command of it that is no launcher, awaits more than a child or a signal.
  bool has_other_wait(const Options& script);
  // For ranks that have outlived the Slurm job whose variables they have.
  void forget_slurm_job();
  // Returns whether a launcher can restart the ranks, or an error if that is unknown.
  Result<bool> may_restart();

 private:
  // Sets `job_` or `has_all_steps_` once the target has a rank.
  Status resolve_target(const std::set<std::string>& names);
  bool is_member(const std::string& name);
  void find_launcher(const std::string& job);

  client::Session* session_;
  std::string argument_;
  bool is_group_;
  SlurmClient slurm_;
  bool is_session_job_unknown_ = false;
  std::string session_slurm_job_;  // The session lists no job of another one.
  std::string slurm_job_;
  bool has_all_steps_ = false;
  std::string job_;
  std::map<std::string, bool> memberships_;  // Of the listed jobs, where they are known.
  std::optional<ElasticLauncher> launcher_;
  Status launcher_status_;
};

}  // namespace tgfs::stacks
