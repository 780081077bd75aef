// The options of `tgfs up` that select the hosts and their launcher.
#pragma once

#include "tgfs/command/command.h"
#include "tgfs/launch/launch_plan.h"
#include "tgfs/launch/launch_record.h"

namespace tgfs {

struct HostOptions {
  std::string hosts;
  std::string hostfile;
  std::map<Scheduler, std::string> job_ids;  // At most one is not empty.
  std::string namespace_name;
  std::string container;
  std::string kubectl_command = "kubectl";
  std::string launcher;
  std::string launcher_command;
  std::string ssh_command = "ssh";
  std::string tgfs_path;
  std::string front_end_host;
  bool should_copy_programs = false;
};

// `command` must have the options of add_cluster_options and `--front-end-only`.
void add_host_options(CLI::App& command, HostOptions& options);

// Sets the `hosts`, `front_end_hosts` and `remote` of `plan`, and its `kind` if that is kLocal and `options`
// name a launcher or hosts. Queries the scheduler.
Status resolve_host_options(const HostOptions& options, LaunchPlan& plan, LaunchRecord& record);

}  // namespace tgfs
