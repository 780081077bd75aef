#include "tgfs/launch/launch_plan.h"

#include "base/common/file_descriptor.h"
#include "provider/simulated/workload.h"
#include "runtime/session/private_file.h"

namespace tgfs {
namespace {

std::string get_plan_path(const SessionDirectory& session) { return session.get_path() + "/launch_plan"; }
std::string get_workload_path(const SessionDirectory& session) {
  return session.get_path() + "/launch_workload";
}

}  // namespace

Status save_plan(const SessionDirectory& session, const LaunchPlan& plan) {
  if (plan.workload_text) {
    if (Status saved =
            write_private_file(get_workload_path(session), *plan.workload_text, IfExists::kReplace);
        !saved)
      return saved;
  }
  return write_private_file(get_plan_path(session), encode_value(plan), IfExists::kReplace);
}

std::optional<LaunchPlan> load_plan(const SessionDirectory& session) {
  Result<LaunchPlan> plan = read_file(get_plan_path(session)).and_then(decode_value<LaunchPlan>);
  if (!plan) return std::nullopt;
  return std::move(*plan);
}

void remove_plan(const SessionDirectory& session) {
  unlink(get_plan_path(session).c_str());
  unlink(get_workload_path(session).c_str());
}

bool has_saved_roster(const SessionDirectory& session) {
  return !session.load_state(SavedState::kRoster).value_or("").empty();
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
    options.slurm_job = plan.remote.slurm_job;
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
    options.workload_file = get_workload_path(session);
  }
  if (mode == DaemonMode::kFrontEnd) {
    options.mount_point = plan.mount_point;
    options.listen_address = plan.listen_address;
    // A restarted front end must not bring back the nodes that `tgfs remove` took off its roster.
    if (has_saved_roster(session)) return options;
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
