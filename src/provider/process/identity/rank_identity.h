// The job and rank that a launcher's environment variables give a process.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace tgfs::process {

struct RankIdentity {
  std::string job_name;  // Equal on every host of the job.
  uint32_t rank = 0;
  std::optional<uint32_t> job_size;

  bool operator==(const RankIdentity&) const = default;
};

// `environment` is the content of /proc/PID/environ. MPICH sets no variable that identifies the job, so
// `get_proxy_command_line` returns /proc/PID/cmdline of the ancestor that is Hydra's proxy, or an empty
// string.
std::optional<RankIdentity> parse_rank_identity(std::string_view environment,
                                                const std::function<std::string()>& get_proxy_command_line);

}  // namespace tgfs::process
