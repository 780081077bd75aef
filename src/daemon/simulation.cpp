#include "daemon/simulation.h"

#include "daemon/simulation_plan.h"
#include "daemon/supervisor.h"

namespace tgfs {
namespace {

// Below the front end's listen backlog, because a dropped connection request is retried only after a second.
constexpr size_t kMaxStartingDaemonCount = 256;
constexpr size_t kLoopbackAddressCount = 250;

// One address has about 28,000 ephemeral ports, and a daemon uses three: its listener, the link from its
// parent and its join connection. So on loopback the daemons are spread over many addresses.
SocketAddress choose_listen_address(const SocketAddress& shared_address, const PlannedDaemon& daemon) {
  SocketAddress address = shared_address;
  address.set_port(0);
  if (address.to_string() != "127.0.0.1:0") return address;
  const size_t host_number = 1 + std::hash<std::string>()(daemon.name) % kLoopbackAddressCount;
  return SocketAddress::parse(fmt::format("127.0.2.{}", host_number)).value();
}

struct Simulation {
  [[noreturn]] void run_daemon(const PlannedDaemon& daemon, const ReadinessCallback& on_readiness) const {
    DaemonSettings own_settings = settings;
    own_settings.config.identity.name = daemon.name;
    own_settings.config.identity.role = daemon.role;
    own_settings.config.identity.preferred_parent = daemon.preferred_parent;
    own_settings.listen_address = choose_listen_address(settings.listen_address, daemon);
    own_settings.session.reset();  // The supervisor checks it.
    if (daemon.role == Role::kRelay) run_relay(own_settings, on_readiness);
    run_node_server(own_settings, *create_simulated_provider(workload, daemon.node_index), files,
                    on_readiness);
  }

  Status start_daemons(const std::vector<PlannedDaemon>& daemons, Supervisor& supervisor,
                       Startup& startup) const {
    Role previous_role = Role::kRelay;
    for (const PlannedDaemon& daemon : daemons) {
      // The relays join first, so that no node has to change its parent.
      const bool is_first_node = std::exchange(previous_role, daemon.role) != daemon.role;
      Status status = supervisor.wait_for_readiness(is_first_node ? 0 : kMaxStartingDaemonCount);
      if (!status) return status;
      status = supervisor.fork_daemon(daemon.name, [&](const ReadinessCallback& on_readiness) {
        startup.release_caller();
        run_daemon(daemon, on_readiness);
      });
      if (!status) return status;
    }
    return supervisor.wait_for_readiness(0);
  }

  const DaemonSettings& settings;
  Workload workload;
  NodeFiles files;
};

}  // namespace

Status run_simulation(const DaemonOptions& options, const DaemonSettings& settings, Startup& startup) {
  const auto workload = options.workload_file.empty()
                            ? create_hung_job_workload(options.simulated_node_count, options.ranks_per_node)
                            : load_workload(options.workload_file);
  if (!workload) return forward_error(workload);
  const auto daemons = plan_simulation(*workload, options);
  if (!daemons) return forward_error(daemons);
  const auto files = load_node_files(options);
  if (!files) return forward_error(files);
  auto supervisor = Supervisor::create(settings.session ? &*settings.session : nullptr);
  if (!supervisor) return forward_error(supervisor);

  Status status = Simulation{settings, *workload, *files}.start_daemons(*daemons, *supervisor, startup);
  if (status) {
    startup.report_ready(settings.config.join_address);
    supervisor->wait_for_exits();
  }
  supervisor->end_daemons();
  return status;
}

}  // namespace tgfs
