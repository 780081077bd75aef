// What a session consists of. `tgfs up` saves it in the LaunchRecord for later commands.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/common/codec.h"
#include "runtime/session/session_directory.h"
#include "tgfs/launch/allocation.h"
#include "tgfsd/simulation_plan.h"

namespace tgfs {

// Of a session on several hosts.
inline constexpr const char* kDefaultListenAddress = "0.0.0.0";

inline constexpr Duration kDefaultLaunchTimeout = std::chrono::seconds(20);

enum class SessionKind : uint8_t {
  kLocal,         // One node server for this host's processes.
  kSimulated,     // A simulated cluster on this host.
  kFrontEndOnly,  // The user starts the other daemons.
  kLogin,         // One launcher command for each host, such as ssh.
  kSrun,
};

// What every node server presents and loads. Paths are absolute.
struct NodeSettings {
  std::vector<std::string> exports;
  std::string views_text;
  std::string plugin_directory;

  bool operator==(const NodeSettings&) const = default;
  TGFS_FIELDS(exports, views_text, plugin_directory)
};

struct WorkloadSettings {
  std::string file_digest;  // Empty for the built-in job.
  uint32_t node_count = 0;
  uint32_t initial_node_count = 0;
  uint32_t ranks_per_node = DaemonOptions{}.ranks_per_node;

  bool operator==(const WorkloadSettings&) const = default;
  TGFS_FIELDS(file_digest, node_count, initial_node_count, ranks_per_node)
};

struct RemoteSettings {
  std::string tgfs_path;    // On the hosts. Empty: the launcher copies the programs.
  std::string ssh_command;  // A shell command line, without the host.
  // If set, replaces ssh: a shell command line with `{host}`, to which the remote command is appended.
  std::string launcher_command;
  bool has_launcher_option = false;  // `launcher_command` is the user's, and not a scheduler's.
  HostTargets targets;
  // The launcher may end a command's descendants with it, so both stay as long as the daemons.
  bool is_login_held = false;
  bool has_host_processes = false;  // Some pods have `hostPID`, so two addresses can have the same processes.
  Allocation allocation;            // Without one, srun makes a new allocation.
  // Empty unless the Slurm job is heterogeneous. Then the hosts of each component, by its number.
  std::vector<std::vector<std::string>> slurm_components;

  bool has_allocation() const { return allocation.scheduler != Scheduler::kNone; }
  std::string get_slurm_job() const { return allocation.scheduler == Scheduler::kSlurm ? allocation.id : ""; }
  // Whether `launcher_command` is that of `scheduler`.
  bool has_launcher_of(Scheduler scheduler) const {
    return allocation.scheduler == scheduler && !launcher_command.empty() && !has_launcher_option;
  }
  // Whether agents log in to further hosts.
  bool has_login_tree() const { return launcher_command.empty() && !tgfs_path.empty(); }

  bool operator==(const RemoteSettings&) const = default;
  TGFS_FIELDS(tgfs_path, ssh_command, launcher_command, has_launcher_option, targets, is_login_held,
              has_host_processes, allocation, slurm_components)
};

// A front end on another host, or in another directory.
struct RemoteFrontEnd {
  std::string host;
  std::string directory;  // Its session directory. Empty until the agent has chosen one.
  std::string tgfs_path;
  std::string address;  // Empty until it is ready.

  TGFS_FIELDS(host, directory, tgfs_path, address)
};

struct LaunchPlan {
  SessionKind kind = SessionKind::kLocal;
  std::vector<std::string> hosts;
  WorkloadSettings workload;
  NodeSettings node;
  RemoteSettings remote;
  uint32_t fan_out = DaemonOptions{}.fan_out;
  std::string mount_point;
  std::string listen_address;
  std::string network;
  Duration hedge_delay = DaemonOptions{}.hedge_delay;
  Duration orphan_timeout = DaemonOptions{}.orphan_timeout;
  uint32_t memory_budget_mib = 0;
  // The front end runs on the first of these on which it starts. Empty: on the host of `tgfs up`.
  std::vector<std::string> front_end_hosts;
  std::string standby_host;
  std::string standby_directory;  // Empty: its agent chooses one.
  // Not saved: each `tgfs up` decides them.
  bool should_restart = false;
  Duration timeout = kDefaultLaunchTimeout;          // For the launch on other hosts.
  std::shared_ptr<const std::string> workload_text;  // Saved in a file of its own, and null in a loaded plan.

  bool is_single_host() const { return kind == SessionKind::kLocal || kind == SessionKind::kSimulated; }
  bool has_launcher() const { return kind == SessionKind::kLogin || kind == SessionKind::kSrun; }
  bool has_remote_front_end() const { return !front_end_hosts.empty(); }
  // False for a plain `tgfs up`.
  bool describes_cluster() const { return kind != SessionKind::kLocal || node != NodeSettings{}; }

  TGFS_FIELDS(kind, hosts, workload, node, remote, fan_out, mount_point, listen_address, network, hedge_delay,
              orphan_timeout, memory_budget_mib, front_end_hosts, standby_host, standby_directory)
};

// Returns the options of `tgfs up` in which `requested` contradicts `saved`. One that is not in
// `given_options` does not, unless it is part of the description of a cluster.
std::vector<std::string_view> find_changed_options(const LaunchPlan& saved, const LaunchPlan& requested,
                                                   const std::vector<std::string>& given_options);

// Whether a front end ran here and did not end its session, and a new one can take its daemons back.
bool has_saved_roster(const SessionDirectory& session);
// The same, but true if a front end on another host may have the roster, which its agent then checks.
bool has_roster(const SessionDirectory& session, const LaunchPlan& plan);

// Returns the options that a daemon in `mode` has on any host.
DaemonOptions make_daemon_options(const LaunchPlan& plan, DaemonMode mode);
// Adds those of a daemon on the front end's host.
DaemonOptions make_local_daemon_options(const SessionDirectory& session, const LaunchPlan& plan,
                                        DaemonMode mode);

// Returns the daemons that a simulation of `plan` starts with `options`.
Result<std::vector<PlannedDaemon>> plan_simulated_daemons(const LaunchPlan& plan,
                                                          const DaemonOptions& options);

}  // namespace tgfs
