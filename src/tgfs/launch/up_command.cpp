// `tgfs up`: checks every option, then starts the session.
#include <filesystem>

#include "base/common/file_descriptor.h"
#include "base/sets/name_set.h"
#include "runtime/session/dead_mount.h"
#include "tgfs/command/options.h"
#include "tgfs/launch/cluster_options.h"
#include "tgfs/launch/commands.h"
#include "tgfs/launch/remote_launch.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/session_start.h"
#include "tgfs/launch/srun_launcher.h"

namespace tgfs {
namespace {

struct UpOptions {
  ClusterOptions cluster;
  std::string mount_point;
  std::string hosts;
  std::string hostfile;
  std::string launcher;
  std::string key_file;
  bool is_front_end_only = false;
  bool has_no_restart = false;
  Duration timeout = kDefaultLaunchTimeout;
  const CLI::App* command = nullptr;
};

SessionKind choose_session_kind(const UpOptions& options, const LaunchPlan& plan) {
  if (options.is_front_end_only) return SessionKind::kFrontEndOnly;
  if (plan.workload.node_count != 0) return SessionKind::kSimulated;
  if (!options.launcher.empty()) return options.launcher == "ssh" ? SessionKind::kSsh : SessionKind::kSrun;
  if (!plan.remote.slurm_job.empty()) return SessionKind::kSrun;
  return options.hosts.empty() && options.hostfile.empty() ? SessionKind::kLocal : SessionKind::kSsh;
}

Status resolve_listed_hosts(const UpOptions& options, LaunchPlan& plan) {
  if (options.hosts.empty() && options.hostfile.empty()) return {};
  const bool has_file = !options.hostfile.empty();
  const Result<std::string> text = has_file ? read_file(options.hostfile) : options.hosts;
  if (!text) return forward_error(text);
  const Result<HostList> hosts = parse_host_list(*text);
  if (!hosts)
    return make_error(EINVAL, "{}: {}", has_file ? options.hostfile : "--hosts", hosts.error().message);
  plan.hosts = *hosts;
  return {};
}

Status resolve_slurm_job(Duration timeout, LaunchPlan& plan, LaunchRecord& record) {
  const char* current_job = std::getenv("SLURM_JOB_ID");
  if (plan.kind == SessionKind::kSrun && plan.remote.slurm_job.empty() && current_job != nullptr)
    plan.remote.slurm_job = current_job;
  if (plan.remote.slurm_job.empty()) return {};
  Result<SlurmJob> job = query_slurm_job(plan.remote.slurm_job, timeout);
  if (!job) return forward_error(job);
  plan.remote.slurm_job = job->id;
  record.slurm_start_time = job->start_time;
  plan.remote.slurm_components = job->components;
  if (plan.hosts.empty()) plan.hosts = job->hosts;

  std::ranges::sort(job->hosts);
  HostList other_hosts = plan.hosts;
  std::erase_if(other_hosts,
                [&](const std::string& host) { return std::ranges::binary_search(job->hosts, host); });
  if (other_hosts.empty()) return {};
  return make_error(EINVAL, "Slurm job {} has the nodes {}, and not {}", job->id, fold_names(job->hosts),
                    fold_names(other_hosts));
}

Status resolve_mount_point(const std::string& mount_point, LaunchPlan& plan) {
  if (mount_point.empty()) return {};
  // A dead mount fails every access, including the check of its directory.
  return remove_dead_mount(mount_point)
      .and_then([&] { return resolve_directory("--mount", mount_point); })
      .map([&](const std::string& directory) { plan.mount_point = directory; });
}

Result<StartRequest> resolve_up_options(UpOptions options) {
  if (options.is_front_end_only) options.cluster.plan.kind = SessionKind::kFrontEndOnly;
  Result<LaunchPlan> plan = resolve_cluster_options(options.cluster);
  if (!plan) return forward_error(plan);
  plan->should_restart = !options.has_no_restart;
  plan->kind = choose_session_kind(options, *plan);
  LaunchRecord record{.has_remote_tgfs_option = options.command->count("--remote-tgfs") > 0};
  const Status resolved = resolve_listed_hosts(options, *plan)
                              .and_then([&] { return resolve_slurm_job(options.timeout, *plan, record); })
                              .and_then([&] { return resolve_mount_point(options.mount_point, *plan); });
  if (!resolved) return forward_error(resolved);
  if (!options.launcher.empty() && plan->hosts.empty()) {
    return make_error(EINVAL, "--launcher {} needs --hosts, --hostfile or --slurm-job", options.launcher);
  }
  if (!plan->is_single_host() && plan->network.empty() && plan->listen_address.empty())
    plan->listen_address = kDefaultListenAddress;

  StartRequest request{.plan = std::move(*plan), .record = std::move(record), .timeout = options.timeout};
  for (const CLI::Option* option : options.command->parse_order())
    request.given_options.push_back(option->get_name());
  if (!options.key_file.empty()) {
    const Result<SessionKey> key = load_key(options.key_file);
    if (!key) return forward_error(key);
    request.key = *key;
    if (std::filesystem::is_regular_file(options.key_file))
      request.key_file = std::filesystem::absolute(options.key_file);
  }
  return request;
}

Result<ExitStatus> run_up(const CommandContext& context, const UpOptions& options) {
  // This comes first, because the check of `--mount` would block on the mount of a paused front end.
  if (const auto existing_session = SessionDirectory::open(context.session_directory)) {
    const Status status = check_no_front_end(*existing_session);
    if (!status && !existing_session->has_state(SavedState::kReplacement)) return forward_error(status);
  }
  const Result<StartRequest> request = resolve_up_options(options);
  if (!request) return forward_error(request);
  const Status checked =
      check_mount_point(request->plan.mount_point, resolve_session_path(context.session_directory));
  if (!checked) return forward_error(checked);
  const Result<SessionDirectory> session = SessionDirectory::create(context.session_directory);
  if (!session) return forward_error(session);
  return start_session(*session, *request);
}

void add_host_options(CLI::App& command, UpOptions& options) {
  RemoteSettings& remote = options.cluster.plan.remote;
  remote = {.tgfs_path = get_tgfs_path(), .ssh_command = "ssh"};
  CLI::Option* hosts =
      add_text_option(command, "--hosts", "SET", options.hosts, "The hosts, such as cn[001-128],login1.");
  CLI::Option* hostfile = add_text_option(command, "--hostfile", "FILE", options.hostfile,
                                          "Reads the hosts from an MPI or PBS host file.")
                              ->excludes(hosts);
  CLI::Option* slurm_job = add_text_option(command, "--slurm-job", "ID", remote.slurm_job,
                                           "Uses the nodes of this running Slurm job.");
  CLI::Option* launcher = add_text_option(command, "--launcher", "ssh|srun", options.launcher,
                                          "Default: srun with --slurm-job, else ssh.")
                              ->check(CLI::IsMember({"ssh", "srun"}).description(""));
  for (CLI::Option* option : {hosts, hostfile, slurm_job, launcher})
    option->excludes("--workload", "--simulate");
  add_text_option(command, "--ssh-command", "COMMAND", remote.ssh_command,
                  "Replaces ssh, as in 'ssh -p 2222'.")
      ->envname("TGFS_SSH_COMMAND");
  add_text_option(command, "--remote-tgfs", "PATH", remote.tgfs_path,
                  "The tgfs program on the hosts (default: this path).");
  add_duration_option(command, "--timeout", options.timeout,
                      "The time for all hosts to start (default: 20s).");
  command
      .add_flag("--front-end-only", options.is_front_end_only,
                "Starts only a front end, which expects the nodes to join over the network.")
      ->excludes(launcher);
}

}  // namespace

void add_up_command(CommandLine& command_line) {
  auto options = std::make_shared<UpOptions>();
  CLI::App& command = command_line.add_command(
      "up", "Starts a session, and returns when it is ready.",
      [options](const CommandContext& context) { return run_up(context, *options); });
  options->command = &command;
  add_text_option(command, "--mount", "DIR", options->mount_point, "Mounts the namespace on this directory.");
  command
      .add_flag("--no-restart", options->has_no_restart,
                "Leaves a crashed or stopped front end as it is, such as for a debugger.")
      ->envname("TGFS_NO_RESTART");
  add_cluster_options(command, options->cluster);
  add_host_options(command, *options);
  add_text_option(command, "--listen", "HOST[:PORT]", options->cluster.plan.listen_address,
                  "The address that the front end listens on.");
  add_text_option(command, "--key-file", "FILE", options->key_file,
                  "Uses this key, 64 hexadecimal digits, instead of a new one.");
}

}  // namespace tgfs
