// A simulated session: the front end, relays and node servers on one Network, over one Model.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "protocol/roles/roles.h"
#include "simulator/daemon_process.h"
#include "simulator/model.h"

namespace tgfs::simulation {

struct ClusterOptions {
  ModelOptions model;
  uint32_t relay_count = 2;
  uint32_t fan_out = 2;
  Duration max_latency = 500us;
  // As a launcher does: each `fan_out` consecutive nodes, and then relays, ask for the next relay.
  bool has_preferred_parents = false;
  // Each daemon joins through its preferred parent, or else a random relay, if that has been started.
  bool has_relayed_joins = false;
  bool has_expected_nodes = true;
  bool has_session_record =
      true;  // As with a key file. Each save then takes time in proportion to the roster.
  // If not 0, each of this many machines has a contiguous share of each level, and its own host address.
  // Otherwise all daemons have one.
  uint32_t machine_count = 0;
  Timing timing;
  LoadLimits load_limits;
};

// Host 0 has the front end. The relays follow, and then the node servers.
inline constexpr HostIndex kFrontEndHost = 0;

class Cluster {
 public:
  Cluster(Scheduler& scheduler, const ClusterOptions& options);
  ~Cluster();

  // Starts every daemon, in a random order, and waits until all are up.
  void launch();
  // Starts a new incarnation, unless the daemon is alive. It may get the address of any daemon that has
  // ended.
  void start_daemon(HostIndex host, bool should_join_directly = false);
  // Starts a new incarnation, and leaves the previous one running.
  void replace_daemon(HostIndex host, bool should_join_directly = false);
  // The next front end starts without the saved roster and epoch. `has_summary` keeps the record beside the
  // key.
  void delete_session_directory(bool has_summary = false);
  struct SessionDirectory {
    std::string roster;
    uint64_t epoch = 0;
  };
  SessionDirectory copy_session_directory() const { return {saved_roster_, saved_epoch_}; }
  // The next front end starts with `directory`. `has_summary` is as above.
  void restore_session_directory(const SessionDirectory& directory, bool has_summary);
  // Each save of the roster during the next `duration` writes half of an appended update, and fails.
  void fail_roster_saves(Duration duration) { save_failure_end_time_ = scheduler_.get_time() + duration; }
  void crash_daemon(HostIndex host, bool should_notify_peers = true);
  // With `includes_kernel`, as when a hypervisor withholds the processors, the machine answers no packet.
  void pause_machine(uint32_t machine, Duration duration, bool includes_kernel);
  // Reports a violation unless the topology shows exactly the live daemons as up within `timeout`.
  void wait_until_healthy(Duration timeout);

  HostIndex get_host_count() const { return static_cast<HostIndex>(hosts_.size()); }
  HostIndex get_node_host(uint32_t node) const { return 1 + options_.relay_count + node; }
  // Returns the parent of `host` in the front end's topology.
  HostIndex get_parent_host(HostIndex host);
  uint32_t get_machine(HostIndex host) const;
  std::set<HostIndex> get_machine_hosts(const std::set<uint32_t>& machines) const;
  Role get_role(HostIndex host) const;
  // Returns the latest incarnation.
  DaemonProcess& get_daemon(HostIndex host) { return *hosts_[host].process; }
  // Valid while the front end is alive.
  FrontEnd& get_front_end() { return *front_end_; }
  // Counts the starts of the front end.
  uint64_t get_epoch() const { return epoch_; }
  // The groups of this and later epochs can be restored.
  uint64_t get_first_epoch_of_lineage() const { return first_epoch_of_lineage_; }
  uint64_t get_roster_save_count() const { return roster_save_count_; }
  const ClusterOptions& get_options() const { return options_; }
  Network& get_network() { return network_; }
  Model& get_model() { return model_; }

 private:
  struct Host {
    std::string name;
    std::string address;
    std::string preferred_parent;
    DaemonProcess* process = nullptr;
  };

  void assign_preferred_parents();
  std::string choose_join_relay(HostIndex host);
  std::string allocate_address(HostIndex host);
  std::unique_ptr<StateMachine> create_state_machine(HostIndex host, DaemonConfig config);
  // Returns an empty string if the topology is right.
  std::string describe_wrong_health();

  Scheduler& scheduler_;
  ClusterOptions options_;
  Model model_;
  Network network_;
  std::vector<Host> hosts_;
  std::unordered_map<std::string, HostIndex> hosts_by_name_;
  std::vector<std::string> free_addresses_;
  std::string saved_roster_;
  RosterRecord saved_record_;
  TimePoint save_failure_end_time_;
  uint64_t roster_save_count_ = 0;
  uint64_t saved_epoch_ = 0;
  uint64_t epoch_ = 0;
  std::shared_ptr<StateJournal> journal_ = std::make_shared<MemoryJournal>();
  uint32_t lineage_id_ = 0;
  uint64_t first_epoch_of_lineage_ = 0;
  FrontEnd* front_end_ = nullptr;
  std::deque<DaemonProcess> processes_;
};

}  // namespace tgfs::simulation
