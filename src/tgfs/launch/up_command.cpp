// `tgfs up`: checks every option, then starts the session.
#include <filesystem>

#include "runtime/session/dead_mount.h"
#include "tgfs/command/options.h"
#include "tgfs/launch/cluster_options.h"
#include "tgfs/launch/commands.h"
#include "tgfs/launch/host_options.h"
#include "tgfs/launch/session_start.h"

namespace tgfs {
namespace {

struct UpOptions {
  ClusterOptions cluster;
  std::string mount_point;
  HostOptions hosts;
  std::string key_file;
  std::string standby;
  bool is_front_end_only = false;
  bool has_no_restart = false;
  const CLI::App* command = nullptr;
};

Status resolve_mount_point(const std::string& mount_point, LaunchPlan& plan) {
  if (mount_point.empty()) return {};
  // A dead mount fails every access, including the check of its directory.
  return remove_dead_mount(mount_point)
      .and_then([&] { return resolve_directory("--mount", mount_point); })
      .map([&](const std::string& directory) { plan.mount_point = directory; });
}

// With a remote front end, no daemon runs on this host, and that front end checks the directory.
Status resolve_plugin_directory(const std::string& path, LaunchPlan& plan) {
  const bool is_checked_here = !path.empty() && !(plan.has_remote_front_end() && path.starts_with('/'));
  return (is_checked_here ? resolve_directory("--plugin-directory", path) : path)
      .map([&](const std::string& directory) { plan.node.plugin_directory = directory; });
}

// Takes `HOST[:DIR]`.
Status parse_standby(const std::string& text, LaunchPlan& plan) {
  if (text.empty()) return {};
  const size_t separator = text.find(':');
  const Result<HostList> hosts = parse_host_list(text.substr(0, separator));
  if (!hosts || hosts->size() != 1 || (separator != std::string::npos && text[separator + 1] != '/'))
    return make_error(EINVAL, "--standby must be HOST or HOST:/DIRECTORY, got '{}'", text);
  plan.standby_host = hosts->front();
  if (separator != std::string::npos) plan.standby_directory = text.substr(separator + 1);
  return {};
}

Status resolve_standby(const std::string& session_option, LaunchPlan& plan) {
  if (plan.standby_host.empty()) return {};
  if (plan.kind == SessionKind::kLocal)
    return make_error(EINVAL, "--standby needs a session with other hosts");
  if (!plan.should_restart) return make_error(EINVAL, "--standby excludes --no-restart and TGFS_NO_RESTART");
  if (plan.remote.allocation.scheduler == Scheduler::kKubernetes &&
      std::ranges::count(plan.hosts, plan.standby_host) == 0)
    return make_error(EINVAL, "--standby {} is not one of the session's pods", plan.standby_host);
  if (plan.standby_directory.empty() && !plan.has_remote_front_end())
    plan.standby_directory = resolve_session_path(session_option);
  return {};
}

Result<StartRequest> resolve_up_options(const CommandContext& context, UpOptions options) {
  if (options.is_front_end_only) options.cluster.plan.kind = SessionKind::kFrontEndOnly;
  const std::string plugin_directory = std::exchange(options.cluster.plugin_directory, {});
  Result<LaunchPlan> plan = resolve_cluster_options(options.cluster);
  if (!plan) return forward_error(plan);
  plan->should_restart = !options.has_no_restart;
  if (!options.is_front_end_only && plan->workload.node_count != 0) plan->kind = SessionKind::kSimulated;
  LaunchRecord record;
  const Status resolved = parse_standby(options.standby, *plan)
                              .and_then([&] { return resolve_host_options(options.hosts, *plan, record); })
                              .and_then([&] { return resolve_standby(context.session_directory, *plan); })
                              .and_then([&] { return resolve_plugin_directory(plugin_directory, *plan); })
                              .and_then([&] { return resolve_mount_point(options.mount_point, *plan); });
  if (!resolved) return forward_error(resolved);
  if ((!plan->is_single_host() || !plan->standby_host.empty()) && plan->network.empty() &&
      plan->listen_address.empty())
    plan->listen_address = kDefaultListenAddress;

  StartRequest request{.plan = std::move(*plan), .record = std::move(record)};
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
    if (!status && !needs_repair(*existing_session, options.standby)) return forward_error(status);
  }
  const Result<StartRequest> request = resolve_up_options(context, options);
  if (!request) return forward_error(request);
  const Status checked =
      check_mount_point(request->plan.mount_point, resolve_session_path(context.session_directory));
  if (!checked) return forward_error(checked);
  const Result<SessionDirectory> session = SessionDirectory::create(context.session_directory);
  if (!session) return forward_error(session);
  return start_session(*session, *request);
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
  command.add_flag("--front-end-only", options->is_front_end_only,
                   "Starts only a front end, which expects the nodes to join over the network.");
  add_host_options(command, options->hosts);
  add_duration_option(command, "--timeout", options->cluster.plan.timeout,
                      "The time for all hosts to start (default: 20s).");
  add_text_option(command, "--standby", "HOST[:DIR]", options->standby,
                  "Keeps a front end on this host, which takes over if the first one's host is lost.");
  add_text_option(command, "--listen", "HOST[:PORT]", options->cluster.plan.listen_address,
                  "The address that the front end listens on.");
  add_text_option(command, "--key-file", "FILE", options->key_file,
                  "Uses this key, 64 hexadecimal digits, instead of a new one.");
}

}  // namespace tgfs
