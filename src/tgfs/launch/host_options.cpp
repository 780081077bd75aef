#include "tgfs/launch/host_options.h"

#include "base/common/file_descriptor.h"
#include "base/sets/name_set.h"
#include "tgfs/command/options.h"
#include "tgfs/launch/kubernetes.h"
#include "tgfs/launch/session_processes.h"

namespace tgfs {
namespace {

Result<HostList> read_listed_hosts(const HostOptions& options) {
  if (options.hosts.empty() && options.hostfile.empty()) return {};
  const bool has_file = !options.hostfile.empty();
  const Result<std::string> text = has_file ? read_file(options.hostfile) : options.hosts;
  if (!text) return forward_error(text);
  Result<HostList> hosts = parse_host_list(*text);
  if (hosts) return hosts;
  return make_error(EINVAL, "{}: {}", has_file ? options.hostfile : "--hosts", hosts.error().message);
}

Result<Allocation> choose_allocation(const HostOptions& options, Duration timeout) {
  Allocation allocation{.container = options.container};
  for (const auto& [scheduler, id] : options.job_ids) {
    if (!id.empty()) std::tie(allocation.scheduler, allocation.id) = std::tie(scheduler, id);
  }
  if (allocation.id.starts_with('-'))
    return make_error(EINVAL, "{} {}: invalid value", get_scheduler_option(allocation.scheduler),
                      allocation.id);
  if (options.launcher == "srun" && allocation.scheduler == Scheduler::kNone) {
    if (const char* current_job = std::getenv("SLURM_JOB_ID"))
      return Allocation{Scheduler::kSlurm, current_job};
  } else if (options.launcher == "srun" && allocation.scheduler != Scheduler::kSlurm) {
    return make_error(EINVAL, "--launcher srun excludes {}", get_scheduler_option(allocation.scheduler));
  }
  if (allocation.scheduler == Scheduler::kFlux) allocation.client_command = pin_variable("FLUX_URI", "flux");
  if (allocation.scheduler != Scheduler::kKubernetes) return allocation;
  return pin_kubectl_command(options.kubectl_command, options.namespace_name, timeout)
      .map([&](const std::string& command) {
        allocation.client_command = command;
        return allocation;
      });
}

Status apply_running_job(const HostOptions& options, RunningJob job, LaunchPlan& plan) {
  RemoteSettings& remote = plan.remote;
  remote.allocation.id = job.id;
  if (!job.client_command.empty()) remote.allocation.client_command = job.client_command;
  remote.has_host_processes = job.has_host_processes;
  remote.slurm_components = job.components;
  if (options.launcher.empty() && options.launcher_command.empty() && !job.launcher_command.empty()) {
    remote.launcher_command = job.launcher_command;
    remote.targets = job.targets;
    remote.is_login_held = remote.allocation.scheduler == Scheduler::kLsf;
  }
  if (plan.hosts.empty()) {
    plan.hosts = job.hosts;
    if (!job.finished_hosts.empty())
      print_diagnostic("leaving out the pods that have ended or are terminating: " +
                       fold_names(job.finished_hosts));
  }
  std::ranges::sort(job.hosts);
  HostList other_hosts = plan.hosts;
  std::erase_if(other_hosts,
                [&](const std::string& host) { return std::ranges::binary_search(job.hosts, host); });
  if (other_hosts.empty()) return {};
  return make_error(EINVAL, "{} has the nodes {}, and not {}", describe_allocation(remote.allocation),
                    fold_names(job.hosts), fold_names(other_hosts));
}

SessionKind choose_session_kind(const HostOptions& options, const LaunchPlan& plan) {
  const bool has_default_launcher = options.launcher.empty() && options.launcher_command.empty();
  if (options.launcher == "srun" || (has_default_launcher && !plan.remote.get_slurm_job().empty()))
    return SessionKind::kSrun;
  return has_default_launcher && plan.hosts.empty() ? SessionKind::kLocal : SessionKind::kLogin;
}

Status check_launcher(const HostOptions& options, const LaunchPlan& plan) {
  if (plan.has_launcher() && plan.hosts.empty()) {
    return make_error(EINVAL, "{} needs --hosts, --hostfile or --slurm-job",
                      options.launcher.empty() ? "--launcher-command" : "--launcher " + options.launcher);
  }
  if (options.should_copy_programs && plan.kind != SessionKind::kLogin)
    return make_error(EINVAL, "--copy-programs needs hosts, and another launcher than srun");
  return {};
}

// Few hosts outside a Kubernetes cluster can exchange connections with its pods.
Status choose_front_end_hosts(const HostOptions& options, LaunchPlan& plan) {
  constexpr size_t kMaxCandidateCount = 3;
  const std::string& host = options.front_end_host;
  if (host == "localhost") return {};
  if (host.empty()) {
    if (plan.remote.allocation.scheduler != Scheduler::kKubernetes || !plan.has_launcher()) return {};
    plan.front_end_hosts = plan.hosts;
    std::erase(plan.front_end_hosts, plan.standby_host);
    plan.front_end_hosts.resize(std::min(plan.front_end_hosts.size(), kMaxCandidateCount));
    return plan.front_end_hosts.empty() ? make_error(EINVAL, "--standby needs a second pod") : Status();
  }
  if (!plan.has_launcher() || std::ranges::count(plan.hosts, host) == 0)
    return make_error(EINVAL, "--front-end-host {} is not one of the session's hosts", host);
  if (host == plan.standby_host)
    return make_error(EINVAL, "--standby and --front-end-host are both {}", host);
  // srun's agents fetch the key from a front end that reads this host's session directory.
  if (plan.kind == SessionKind::kSrun)
    return make_error(EINVAL, "--front-end-host needs another launcher than srun");
  plan.front_end_hosts = {host};
  return {};
}

std::string check_launcher_template(const std::string& text) {
  return text.find("{host}") == std::string::npos ? fmt::format("'{}' does not contain {{host}}", text) : "";
}

}  // namespace

void add_host_options(CLI::App& command, HostOptions& options) {
  const auto add_option = [&](const char* name, const char* type_name, std::string& value,
                              const char* description) {
    return add_text_option(command, name, type_name, value, description)
        ->excludes("--workload", "--simulate");
  };
  add_option("--hosts", "SET", options.hosts, "The hosts, such as cn[001-128],login1.");
  add_option("--hostfile", "FILE", options.hostfile, "Reads the hosts from an MPI or PBS host file.")
      ->excludes("--hosts");
  std::vector<CLI::Option*> job_options;
  const auto add_job_option = [&](Scheduler scheduler, const char* type_name, const char* description) {
    CLI::Option* option =
        add_option(get_scheduler_option(scheduler), type_name, options.job_ids[scheduler], description);
    for (CLI::Option* other : job_options) option->excludes(other);
    return job_options.emplace_back(option);
  };
  add_job_option(Scheduler::kSlurm, "ID", "Uses the nodes of this running Slurm job.");
  add_job_option(Scheduler::kFlux, "ID", "Uses the nodes of this running Flux job.");
  add_job_option(Scheduler::kPbs, "ID", "Uses the nodes of this running PBS job.");
  add_job_option(Scheduler::kLsf, "ID", "Uses the nodes of this running LSF job.");
  CLI::Option* kubernetes = add_job_option(Scheduler::kKubernetes, "SELECTOR",
                                           "Uses the pods with these labels, such as app=train.");
  add_option("--namespace", "NAME", options.namespace_name, "The pods' namespace (default: kubectl's).")
      ->needs(kubernetes);
  add_option("--container", "NAME", options.container, "The job's container (default: the one with GPUs).")
      ->needs(kubernetes);
  add_text_option(command, "--kubectl-command", "COMMAND", options.kubectl_command,
                  "Replaces kubectl, as in 'kubectl --context=lab'.")
      ->envname("TGFS_KUBECTL_COMMAND");
  add_option("--launcher", "ssh|srun", options.launcher, "Default: the scheduler's own, else ssh.")
      ->check(CLI::IsMember({"ssh", "srun"}).description(""))
      ->excludes("--front-end-only");
  add_option("--launcher-command", "TEMPLATE", options.launcher_command,
             "Runs the appended command on {host}, as in 'docker exec -i {host}'.")
      ->check(check_launcher_template)
      ->excludes("--launcher", "--front-end-only");
  add_option("--front-end-host", "HOST", options.front_end_host,
             "Runs the front end on this one of the hosts (default: localhost, or else the first pod).");
  add_text_option(command, "--ssh-command", "COMMAND", options.ssh_command,
                  "Replaces ssh, as in 'ssh -p 2222'.")
      ->envname("TGFS_SSH_COMMAND");
  add_text_option(command, "--remote-tgfs", "PATH", options.tgfs_path,
                  "The tgfs program on the hosts (default: this path).");
  command
      .add_flag("--copy-programs", options.should_copy_programs,
                "Copies tgfs to the hosts through the launcher (default with --kubernetes).")
      ->excludes("--remote-tgfs");
}

Status resolve_host_options(const HostOptions& options, LaunchPlan& plan, LaunchRecord& record) {
  Result<HostList> hosts = read_listed_hosts(options);
  if (!hosts) return forward_error(hosts);
  const Result<Allocation> allocation = choose_allocation(options, plan.timeout);
  if (!allocation) return forward_error(allocation);
  plan.hosts = std::move(*hosts);
  const bool should_copy = options.should_copy_programs || allocation->scheduler == Scheduler::kKubernetes;
  plan.remote = {.tgfs_path = options.tgfs_path.empty() && !should_copy ? get_tgfs_path() : options.tgfs_path,
                 .ssh_command = options.ssh_command,
                 .launcher_command = options.launcher_command,
                 .has_launcher_option = !options.launcher_command.empty(),
                 .is_login_held = !options.launcher_command.empty(),
                 .allocation = *allocation};
  record.has_remote_tgfs_option = !options.tgfs_path.empty() || options.should_copy_programs;
  if (plan.remote.has_allocation()) {
    Status status = query_running_job(*allocation, plan.timeout).and_then([&](const RunningJob& job) {
      record.job_start_time = job.start_time;
      return apply_running_job(options, job, plan);
    });
    if (!status) return status;
  }
  if (plan.kind == SessionKind::kLocal) plan.kind = choose_session_kind(options, plan);
  return check_launcher(options, plan).and_then([&] { return choose_front_end_hosts(options, plan); });
}

}  // namespace tgfs
