// A launcher that restarts its ranks after a failure, so that its job can have no rank for a while.
#pragma once

#include <optional>

#include "client/client.h"

namespace tgfs::stacks {

class ElasticLauncher {
 public:
  // Returns the launcher above the job's rank 0, if it is such a one, or the error that leaves this
  // undecided. That is ENOENT or ESRCH if there is no rank 0.
  static Result<std::optional<ElasticLauncher>> find(client::Session& session, const std::string& job);

  bool has_started(client::Session& session, const std::string& job) const;
  // False only if the launcher is known to have exited.
  bool may_be_alive();

 private:
  ElasticLauncher(std::string path, client::File status_file)
      : path_(std::move(path)), status_file_(std::move(status_file)) {}

  std::string path_;
  client::File status_file_;  // It is pinned to the process.
};

}  // namespace tgfs::stacks
