// `tgfs sim start` and `tgfs sim join`.
#include <filesystem>
#include <set>
#include <thread>

#include "base/sets/name_set.h"
#include "runtime/session/session_key.h"
#include "tgfs/command/options.h"
#include "tgfs/launch/agent.h"
#include "tgfs/launch/cluster_options.h"
#include "tgfs/launch/commands.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/health.h"
#include "tgfs/launch/launch_record.h"
#include "tgfs/launch/session_processes.h"

namespace tgfs {
namespace {

using IncarnationsByName = std::map<std::string, uint64_t>;

constexpr Duration kTopologyPollInterval = std::chrono::milliseconds(20);

// Kills the running instances of `daemons`, and returns their incarnations.
IncarnationsByName kill_previous_instances(const SessionDirectory& session,
                                           const std::vector<PlannedDaemon>& daemons,
                                           const std::vector<DaemonStatus>& topology) {
  IncarnationsByName incarnations;
  for (const PlannedDaemon& daemon : daemons) incarnations[daemon.name] = 0;
  const std::string tag = get_session_tag(session);
  for (const DaemonStatus& daemon : topology) {
    if (!incarnations.contains(daemon.identity.name)) continue;
    incarnations[daemon.identity.name] = daemon.identity.incarnation;
    // The PID of a daemon that is down, or on another host, may belong to another daemon here.
    if (daemon.health != Health::kDown && daemon.identity.host == topology.front().identity.host) {
      kill_session_process(tag, static_cast<pid_t>(daemon.identity.pid));
    }
  }
  return incarnations;
}

// Counters do not suffice: a daemon that was killed an instant ago still counts as up.
Result<ExitStatus> wait_for_new_incarnations(AdminClient& client, IncarnationsByName previous_incarnations) {
  for (TimePoint progress_time = Clock::now(); Clock::now() - progress_time < kLocalStallTimeout;) {
    const auto topology = client.get_topology();
    if (!topology) return forward_error(topology);
    for (const DaemonStatus& daemon : *topology) {
      const auto previous = previous_incarnations.find(daemon.identity.name);
      if (previous != previous_incarnations.end() && daemon.health == Health::kUp &&
          daemon.identity.incarnation != previous->second) {
        previous_incarnations.erase(previous);
        progress_time = Clock::now();
      }
    }
    if (previous_incarnations.empty()) return ExitStatus::kComplete;
    std::this_thread::sleep_for(kTopologyPollInterval);
  }
  MessagesByName failures;
  for (const auto& [name, incarnation] : previous_incarnations) failures[name] = "see `tgfs status`";
  print_diagnostic("started, but not up:" + format_messages(failures));
  return ExitStatus::kPartial;
}

// Adds the relays above the daemons of `options.daemon_set` that the session has not had so far.
Result<std::vector<PlannedDaemon>> plan_with_new_relays(const LaunchPlan& plan, DaemonOptions& options,
                                                        const std::vector<DaemonStatus>& topology) {
  std::set<std::string> known_names = {""};
  for (const DaemonStatus& daemon : topology) known_names.insert(daemon.identity.name);
  for (;;) {
    auto daemons = plan_simulated_daemons(plan, options);
    if (!daemons || plan.kind != SessionKind::kSimulated) return daemons;
    std::vector<std::string> relays;
    for (const PlannedDaemon& daemon : *daemons) {
      if (known_names.insert(daemon.preferred_parent).second) relays.push_back(daemon.preferred_parent);
    }
    if (relays.empty()) return daemons;
    options.daemon_set += "," + fold_names(relays);
  }
}

Result<ExitStatus> run_simulation_start(const CommandContext& context, const std::string& daemon_set) {
  Result<AdminClient> client = AdminClient::connect(context.session_directory);
  if (!client) return forward_error(client);
  const auto topology = client->get_topology();
  if (!topology) return forward_error(topology);
  const Result<SessionDirectory> session = SessionDirectory::open(context.session_directory);
  if (!session) return forward_error(session);
  const std::optional<LaunchPlan> plan = load_launch_record(*session).plan;
  if (!plan || plan->workload.node_count == 0) {
    return make_error(EINVAL, "the session in {} was not started with --workload or --simulate",
                      session->get_path());
  }
  DaemonOptions options = make_local_daemon_options(*session, *plan, DaemonMode::kSimulation);
  options.daemon_set = daemon_set;
  const auto daemons = plan_with_new_relays(*plan, options, *topology);
  if (!daemons) return forward_error(daemons);

  const IncarnationsByName previous_incarnations = kill_previous_instances(*session, *daemons, *topology);
  if (const auto address = start_daemon(get_session_tag(*session), options); !address)
    return forward_error(address);
  return wait_for_new_incarnations(*client, previous_incarnations);
}

struct JoinOptions {
  ClusterOptions cluster;
  std::string node_set;
  std::string join_address;
  std::string key_file;
  std::optional<uint32_t> spare_relay_count;
};

// If all machines start equal ranges, the first machine of each subtree runs the relay of that subtree.
uint32_t count_upper_relays(const LaunchPlan& plan, const std::vector<PlannedDaemon>& nodes) {
  const uint64_t machine_index = nodes.front().node_index / nodes.size();
  const uint64_t machine_count = (plan.workload.node_count + nodes.size() - 1) / nodes.size();
  const uint64_t local_count = (nodes.size() + plan.fan_out - 1) / plan.fan_out;
  uint32_t relay_count = 0;
  for (uint64_t index = machine_index * local_count; index < (machine_index + 1) * local_count; ++index) {
    for (uint64_t size = plan.fan_out; size < machine_count * local_count && index % size == 0;
         size *= plan.fan_out)
      ++relay_count;
  }
  return relay_count;
}

Result<ExitStatus> run_simulation_join(const CommandContext& context, const JoinOptions& join_options) {
  const Result<LaunchPlan> plan = resolve_cluster_options(join_options.cluster);
  if (!plan) return forward_error(plan);
  if (plan->workload.node_count == 0)
    return make_error(EINVAL, "`tgfs sim join` needs --workload or --simulate");
  if (const auto key = load_key(join_options.key_file); !key) return forward_error(key);

  DaemonOptions options = make_daemon_options(*plan, DaemonMode::kSimulation);
  options.daemon_set = join_options.node_set;
  const auto daemons = plan_simulated_daemons(*plan, options);
  if (!daemons) return forward_error(daemons);
  if (daemons->front().role != Role::kNode)
    return make_error(EINVAL, "SET must name only node servers, got {}", daemons->front().name);
  const Result<SessionDirectory> session = SessionDirectory::create(context.session_directory);
  if (!session) return forward_error(session);
  if (const Status marked = session->mark_as_used(); !marked) return forward_error(marked);

  options.join_address = join_options.join_address;
  options.key_file = std::filesystem::absolute(join_options.key_file);
  if (!plan->workload.file_digest.empty())
    options.workload_file = std::filesystem::absolute(join_options.cluster.workload_file);
  options.local_relay = get_relay_name(daemons->front().name);
  options.spare_relay_count = join_options.spare_relay_count.value_or(count_upper_relays(*plan, *daemons));
  options.log_file = session->get_log_path(options.local_relay);
  return start_daemon(get_session_tag(*session), options).map([](const std::string& /*address*/) {
    return ExitStatus::kComplete;
  });
}

}  // namespace

void add_simulation_commands(CommandLine& command_line) {
  CLI::App& parent = command_line.add_command("sim", "Starts daemons of a simulated cluster.", nullptr);

  auto daemon_set = std::make_shared<std::string>();
  CLI::App& start = command_line.add_command(
      "start", "Starts, or starts again, daemons of this session, and returns when they are up.",
      [daemon_set](const CommandContext& context) { return run_simulation_start(context, *daemon_set); },
      &parent);
  add_text_option(start, "SET", "", *daemon_set, "Node servers and relays, such as sim[0-15],relay3.")
      ->required();

  auto options = std::make_shared<JoinOptions>();
  CLI::App& join = command_line.add_command(
      "join", "Starts node servers and their relay for a front end on another machine.",
      [options](const CommandContext& context) { return run_simulation_join(context, *options); }, &parent);
  add_text_option(join, "SET", "", options->node_set, "This machine's node servers, such as sim[16-31].")
      ->required();
  add_text_option(join, "--join", "HOST:PORT", options->join_address, "The front end's address.")->required();
  add_text_option(join, "--key-file", "FILE", options->key_file, "A copy of the session's key.")->required();
  add_cluster_options(join, options->cluster);
  join.add_option("--spare-relays", options->spare_relay_count,
                  "The number of further relays, for the upper levels (default: as a balanced tree needs).")
      ->type_name("N");
}

}  // namespace tgfs
