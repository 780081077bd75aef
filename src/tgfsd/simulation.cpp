#include "tgfsd/simulation.h"

#include <algorithm>
#include <span>

#include "runtime/session/host_logs.h"
#include "runtime/transport/tls_negotiation.h"
#include "tgfsd/allocator.h"
#include "tgfsd/simulation_plan.h"
#include "tgfsd/supervisor.h"

namespace tgfs {
namespace {

// Each batch of nodes has its own supervisor, so that batches are forked and reaped in parallel.
constexpr size_t kBatchSize = 1024;
// For one supervisor. Keeps the front end's listen backlog from overflowing, which would cost a second.
constexpr size_t kMaxStartingDaemonCount = 64;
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

void start_relay_log(const DaemonSettings& settings) {
  if (settings.log_directory.empty()) return;
  const std::string path = build_log_path(settings.log_directory, settings.config.identity.name);
  const auto file = open_log_file(path);
  if (file && dup2(file->get(), STDERR_FILENO) >= 0) settings.log->start_output(path);
}

using DaemonSpan = std::span<const PlannedDaemon>;

struct Simulation {
  [[noreturn]] void run_daemon(const PlannedDaemon& daemon, const ReadinessCallback& on_readiness) const {
    startup.release_caller();
    DaemonSettings own_settings = settings;
    own_settings.config.identity.name = daemon.name;
    own_settings.config.identity.role = daemon.role;
    own_settings.config.identity.preferred_parent = daemon.preferred_parent;
    // A node whose relay is on another machine joins through any local one.
    if (const auto relay = relay_addresses.lower_bound(daemon.preferred_parent); !relay_addresses.empty()) {
      own_settings.config.join_relay_address =
          (relay != relay_addresses.end() ? relay : relay_addresses.begin())->second;
    }
    own_settings.listen_address = choose_listen_address(settings.listen_address, daemon);
    own_settings.session.reset();  // The first supervisor checks it.
    // An idle thread in each of thousands of node servers would use up this machine's PIDs.
    own_settings.worker_limits.idle_timeout = {};
    // A node server's log stays in memory: a file and a thread for each would slow the launch.
    own_settings.log = &DaemonLog::install(daemon.name);
    if (daemon.role == Role::kRelay) {
      start_relay_log(own_settings);
      run_relay(own_settings, on_readiness);
    }
    run_node_server(own_settings, *create_simulated_provider(workload, daemon.node_index), files,
                    on_readiness);
  }

  Status start_daemons(DaemonSpan daemons, Supervisor& supervisor) const {
    fill_heap_gaps();
    for (const PlannedDaemon& daemon : daemons) {
      Status status = supervisor.wait_for_readiness(kMaxStartingDaemonCount).and_then([&] {
        return supervisor.fork_daemon(daemon.name,
                                      [&](const auto& on_readiness) { run_daemon(daemon, on_readiness); });
      });
      if (!status) return status;
    }
    return supervisor.wait_for_readiness(0);
  }

  [[noreturn]] void supervise_batch(DaemonSpan daemons, const ReadinessCallback& on_readiness) const {
    startup.release_caller();
    const Status status = run_supervisor(
        nullptr, [&](Supervisor& supervisor) { return start_daemons(daemons, supervisor); },
        [&] { on_readiness({}); });
    if (!status) on_readiness(forward_error(status));
    _exit(status ? EXIT_SUCCESS : EXIT_FAILURE);
  }

  // The relays join first, so that nodes can join through them, and none has to change its parent.
  Status start_cluster(DaemonSpan daemons, Supervisor& supervisor) {
    const size_t relay_count = std::ranges::count(daemons, Role::kRelay, &PlannedDaemon::role);
    Status status = start_daemons(daemons.first(relay_count), supervisor);
    relay_addresses = supervisor.take_addresses();
    DaemonSpan nodes = daemons.subspan(relay_count);
    for (; status && nodes.size() > kBatchSize; nodes = nodes.subspan(kBatchSize)) {
      status = supervisor.fork_daemon("simulation", [&](const auto& on_readiness) {
        supervise_batch(nodes.first(kBatchSize), on_readiness);
      });
    }
    return status.and_then([&] { return start_daemons(nodes, supervisor); });
  }

  const DaemonSettings& settings;
  const Workload& workload;
  const NodeFiles& files;
  Startup& startup;
  AddressesByName relay_addresses;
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
  warm_up_tls(*settings.tls_context);

  Simulation simulation{settings, *workload, *files, startup};
  return run_supervisor(
      settings.session ? &*settings.session : nullptr,
      [&](Supervisor& supervisor) { return simulation.start_cluster(*daemons, supervisor); },
      [&] { startup.report_ready(settings.config.join_address); });
}

}  // namespace tgfs
