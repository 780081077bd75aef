// The command line of `tgfsd` (library tgfs_daemon_options; docs/daemon.md).
//
// Readiness: `tgfsd` writes one line to standard output, "ready HOST:PORT", and nothing else. On failure it
// writes "tgfsd: MESSAGE" to standard error and exits with status 1 (2 for bad usage).
//   front_end    is ready when its port, client socket and mount serve; HOST:PORT is the address to join.
//   relay, node  is ready when it has authenticated the front end; HOST:PORT is its own address.
//   simulation   is ready when all its daemons are; HOST:PORT is the front end's. If one fails, all end.
//   mount        is ready when its directory is mounted, and prints that instead of HOST:PORT.
// A daemon is `up` in the topology shortly after it is ready.
//
// With `--detach` the started process exits at that point, with status 0 if the daemon is ready. The daemon
// goes on in a new process session, holds none of the caller's descriptors and logs to `--log-file`.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/common/error.h"
#include "base/common/time.h"
#include "protocol/overlay/timing.h"

namespace tgfs {

// kSimulation forks the relays and node servers of a simulated cluster, and exits after the last of them.
enum class DaemonMode : uint8_t { kFrontEnd, kRelay, kNode, kSimulation, kMount };

struct DaemonOptions {
  DaemonMode mode = DaemonMode::kNode;  // --role front_end|relay|node|simulation|mount
  std::string name;                     // --name. Default: `front_end`, `relay-HOST` or the host name.
  bool should_detach = false;           // --detach
  bool is_local_session = false;        // --local-session
  std::string log_file;  // --log-file. Default with `--detach`: in the session's `logs/`, or else none.
  std::string plugin_directory;                       // --plugin-directory
  Duration orphan_timeout = Timing{}.orphan_timeout;  // --orphan-timeout
  Duration hedge_delay = Timing{}.hedge_delay;        // --hedge-delay

  // --session. The front end creates the directory and its key. Another role uses it only if it has no
  // `join_address`, for the address and the key. A daemon that uses the directory ends when it is deleted.
  std::string session_directory;
  std::string join_address;      // --join HOST:PORT
  std::string key_file;          // --key-file. "-" reads one line from standard input.
  std::string preferred_parent;  // --parent
  std::string join_relay;        // --join-relay HOST:PORT
  // --join-timeout. A daemon that has not reached the front end this long after its start fails.
  Duration join_timeout = std::chrono::seconds(60);

  // By default the front end listens on 127.0.0.1, and another daemon on the address of its route to the
  // front end. A restarted front end listens where the previous one did.
  std::string listen_address;  // --listen HOST[:PORT]. 0.0.0.0 advertises this host's main address.
  std::string network;         // --network CIDR: replaces HOST with this host's address in that network.

  uint32_t memory_budget_mib = 0;  // --memory-budget. 0 selects the default of the role.
  uint32_t fan_out = 32;           // --fan-out. For the front end and the simulation.

  // The front end.
  bool should_restart = false;              // --restart
  bool is_forwarder = false;                // --forward
  bool has_device_store = false;            // --device-store
  std::vector<std::string> expected_nodes;  // --expected-nodes SET, repeatable. Here: one name an element.
  std::string primary_address;              // --standby-of HOST:PORT. Ready when it has the primary's state.
  std::string mount_point;                  // --mount

  // Node servers, real or simulated.
  std::vector<std::string> exports;  // --export NAME=DIR[:rw], repeatable
  std::string views_file;            // --views
  std::string views_text;            // --views-text, for a host that does not have the file.
  std::string slurm_job;             // --slurm-job

  // The simulation (daemon/simulation_plan.h).
  std::string workload_file;          // --workload
  uint32_t simulated_node_count = 0;  // --simulate: the built-in hung job instead of a file.
  uint32_t ranks_per_node = 32;       // --ranks-per-node, for the built-in job.
  std::string daemon_set;             // --daemons SET. Default: the initial nodes and the relays above them.
  // --local-relay NAME, for a cluster of many machines: also starts this relay, with no preferred parent, and
  // makes it the preferred parent of the started nodes, instead of the balanced tree.
  std::string local_relay;
  uint32_t spare_relay_count = 0;  // --spare-relays: also starts `NAME-spare0` and so on, for upper levels.

  bool operator==(const DaemonOptions&) const = default;
};

// Returns the arguments, without the program's name, that parse to `options`. Defaults are left out.
std::vector<std::string> format_daemon_arguments(const DaemonOptions& options);

// Parses the arguments of `main`. After `--help`, `--version` or bad usage, which it prints, the error is the
// exit status.
tl::expected<DaemonOptions, int> parse_daemon_arguments(int argument_count, const char* const* arguments);

}  // namespace tgfs
