#include "tgfsd/simulation.h"

#include <algorithm>
#include <map>
#include <span>

#include "base/common/isolated_fork.h"
#include "runtime/session/host_logs.h"
#include "runtime/transport/tls_negotiation.h"
#include "tgfsd/allocator.h"
#include "tgfsd/simulation_plan.h"
#include "tgfsd/supervisor.h"
#include "tgfsd/working_set.h"

namespace tgfs {
namespace {

// Each batch of nodes and their relays has its own supervisor, so that they are forked and reaped in
// parallel.
constexpr size_t kBatchNodeCount = 256;
// For one supervisor. If the tree stalls, all starting daemons join the front end directly, at 50 KB each.
constexpr size_t kMaxStartingDaemonCount = 32;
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

struct Batch {
  std::vector<PlannedDaemon> relays;
  DaemonSpan nodes;
};

// `daemons` has the relays first. The first batch also has the relays that are no node's parent.
std::vector<Batch> split_into_batches(DaemonSpan daemons) {
  const DaemonSpan relays = daemons.first(std::ranges::count(daemons, Role::kRelay, &PlannedDaemon::role));
  std::vector<Batch> batches;
  std::map<std::string_view, size_t> batch_indexes;  // By relay.
  for (DaemonSpan nodes = daemons.subspan(relays.size()); batches.empty() || !nodes.empty();) {
    size_t count = std::min(nodes.size(), kBatchNodeCount);
    while (count < nodes.size() && !nodes[count].preferred_parent.empty() &&
           nodes[count].preferred_parent == nodes[count - 1].preferred_parent) {
      ++count;
    }
    for (const PlannedDaemon& node : nodes.first(count))
      batch_indexes[node.preferred_parent] = batches.size();
    batches.push_back({.nodes = nodes.first(count)});
    nodes = nodes.subspan(count);
  }
  for (const PlannedDaemon& relay : relays) batches[batch_indexes[relay.name]].relays.push_back(relay);
  return batches;
}

struct Simulation {
  [[noreturn]] void run_daemon(const PlannedDaemon& daemon, const ReadinessCallback& on_readiness) const {
    startup.release_caller();
    DaemonSettings own_settings = settings;
    own_settings.config.identity.name = daemon.name;
    own_settings.config.identity.role = daemon.role;
    own_settings.config.identity.preferred_parent = daemon.preferred_parent;
    // A daemon whose relay is on another machine joins through any local one.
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
    enable_compact_heap(daemon.role);
    if (daemon.role == Role::kRelay) {
      start_relay_log(own_settings);
      run_relay(own_settings, on_readiness);
    }
    // A simulated node forks only for a plug-in. After a failure, the first fork tries again.
    if (!files.exports.empty() && own_settings.config.plugins) std::ignore = prepare_isolated_forks();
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

  // The relays join first, so that nodes can join through them, and none has to change its parent.
  Status start_batches(std::span<const Batch> batches, Supervisor& supervisor) {
    Status status = start_daemons(batches.front().relays, supervisor);
    relay_addresses.merge(supervisor.take_addresses());
    for (const Batch& batch : batches.subspan(1)) {
      if (!status) break;
      status = supervisor.fork_daemon(
          "simulation", [&](const auto& on_readiness) { supervise_batch(batch, on_readiness); });
    }
    return status.and_then([&] { return start_daemons(batches.front().nodes, supervisor); });
  }

  [[noreturn]] void supervise_batch(const Batch& batch, const ReadinessCallback& on_readiness) {
    startup.release_caller();
    const Status status = run_supervisor(
        nullptr,
        [&](Supervisor& supervisor) {
          return start_batches({&batch, 1}, supervisor);
        },
        [&] { on_readiness({}); });
    if (!status) on_readiness(forward_error(status));
    _exit(status ? EXIT_SUCCESS : EXIT_FAILURE);
  }

  const DaemonSettings& settings;
  const Workload& workload;
  const NodeFiles& files;
  Startup& startup;
  AddressesByName relay_addresses;
};

}  // namespace

Status run_simulation(const DaemonOptions& options, const DaemonSettings& settings, Startup& startup) {
  map_large_allocations();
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
      [&](Supervisor& supervisor) {
        return simulation.start_batches(split_into_batches(*daemons), supervisor);
      },
      [&] { startup.report_ready(settings.config.join_address); });
}

}  // namespace tgfs
