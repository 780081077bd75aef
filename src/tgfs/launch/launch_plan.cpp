#include "tgfs/launch/launch_plan.h"

#include "protocol/overlay/roster_format.h"
#include "provider/simulated/workload.h"
#include "tgfs/launch/launch_record.h"

namespace tgfs {

std::vector<std::string_view> find_changed_options(const LaunchPlan& saved, const LaunchPlan& requested,
                                                   const std::vector<std::string>& given_options) {
  std::vector<std::string_view> options;
  if (requested.describes_cluster()) {
    if (saved.remote.allocation != requested.remote.allocation) {
      options.emplace_back(get_scheduler_option(
          (requested.remote.has_allocation() ? requested : saved).remote.allocation.scheduler));
    }
    if (saved.hosts != requested.hosts) options.emplace_back("--hosts");
    if (saved.workload != requested.workload) options.emplace_back("--simulate or --workload");
    if (options.empty() && saved.kind != requested.kind)
      options.emplace_back("--launcher or --front-end-only");
    if (saved.node.exports != requested.node.exports) options.emplace_back("--export");
    if (saved.node.views_text != requested.node.views_text) options.emplace_back("--views");
    if (saved.node.plugin_directory != requested.node.plugin_directory)
      options.emplace_back("--plugin-directory");
  }
  const auto compare_option = [&](std::string_view name, auto field) {
    if (std::ranges::count(given_options, name) > 0 && requested.*field != saved.*field)
      options.push_back(name);
  };
  compare_option("--listen", &LaunchPlan::listen_address);
  compare_option("--standby", &LaunchPlan::standby_host);
  compare_option("--network", &LaunchPlan::network);
  compare_option("--fan-out", &LaunchPlan::fan_out);
  compare_option("--hedge-delay", &LaunchPlan::hedge_delay);
  compare_option("--orphan-timeout", &LaunchPlan::orphan_timeout);
  compare_option("--memory-budget", &LaunchPlan::memory_budget_mib);
  return options;
}

bool has_saved_roster(const SessionDirectory& session) {
  return is_roster_complete(session.load_state(SavedState::kRoster).value_or(""));
}

bool has_roster(const SessionDirectory& session, const LaunchPlan& plan) {
  return plan.has_remote_front_end() || load_launch_record(session).find_peer()
             ? session.has_state(SavedState::kAddress)
             : has_saved_roster(session);
}

DaemonOptions make_daemon_options(const LaunchPlan& plan, DaemonMode mode) {
  DaemonOptions options;
  options.mode = mode;
  options.should_detach = true;
  options.plugin_directory = plan.node.plugin_directory;
  options.network = plan.network;
  options.memory_budget_mib = plan.memory_budget_mib;
  options.hedge_delay = plan.hedge_delay;
  options.orphan_timeout = plan.orphan_timeout;
  if (mode == DaemonMode::kFrontEnd || mode == DaemonMode::kSimulation) options.fan_out = plan.fan_out;
  if (mode == DaemonMode::kNode || mode == DaemonMode::kSimulation) {
    options.exports = plan.node.exports;
    options.views_text = plan.node.views_text;
    options.slurm_job = plan.remote.get_slurm_job();
  }
  if (mode == DaemonMode::kSimulation && plan.workload.file_digest.empty()) {
    options.simulated_node_count = plan.workload.node_count;
    options.ranks_per_node = plan.workload.ranks_per_node;
  }
  return options;
}

DaemonOptions make_local_daemon_options(const SessionDirectory& session, const LaunchPlan& plan,
                                        DaemonMode mode) {
  DaemonOptions options = make_daemon_options(plan, mode);
  options.session_directory = session.get_path();
  options.is_local_session = plan.kind == SessionKind::kLocal;
  if (mode == DaemonMode::kSimulation && !plan.workload.file_digest.empty()) {
    options.workload_file = session.get_state_path(SavedState::kWorkload);
  }
  if (mode == DaemonMode::kFrontEnd) {
    options.should_restart = plan.should_restart;
    options.mount_point = plan.mount_point;
    const LaunchRecord record = load_launch_record(session);
    if (!record.is_standby_host(record.own_host)) options.listen_address = plan.listen_address;
    // A restarted front end must not bring back the nodes that `tgfs remove` took off its roster.
    // Without a saved plan, `plan.hosts` is new to the session.
    if (has_saved_roster(session) && record.plan) return options;
    options.expected_nodes = plan.hosts;
    for (uint32_t index = 0; index < plan.workload.initial_node_count; ++index) {
      options.expected_nodes.push_back(get_simulated_node_name(index));
    }
  }
  return options;
}

Result<std::vector<PlannedDaemon>> plan_simulated_daemons(const LaunchPlan& plan,
                                                          const DaemonOptions& options) {
  return plan_simulation({plan.workload.node_count, plan.workload.initial_node_count}, options);
}

}  // namespace tgfs
