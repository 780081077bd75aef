// The options that `tgfs up` and `tgfs sim join` share.
#pragma once

#include "tgfs/command/command.h"
#include "tgfs/launch/launch_plan.h"

namespace tgfs {

struct ClusterOptions {
  LaunchPlan plan;  // Receives the values that need no further check.
  std::string workload_file;
  std::vector<std::string> exports;
  std::string views_file;
  std::string plugin_directory;
};

void add_cluster_options(CLI::App& command, ClusterOptions& options);

// Reads and checks every file that `options` names.
Result<LaunchPlan> resolve_cluster_options(const ClusterOptions& options);

// Returns the absolute form of the existing directory `path`, the value of `option_name`.
Result<std::string> resolve_directory(std::string_view option_name, const std::string& path);

}  // namespace tgfs
