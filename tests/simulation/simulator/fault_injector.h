// Injects random faults, undoes each one later, and records which nodes they impair.
#pragma once

#include "simulator/cluster.h"
#include "simulator/history.h"

namespace tgfs::simulation {

inline constexpr Duration kMaxFaultDuration = 12s;
// A node must contribute again within this time after its fault has ended.
inline constexpr Duration kRecoveryTime = 3s;
// The same for a fault of the network or the front end, after which daemons may have to join again.
inline constexpr Duration kRejoinTime = 15s;

class FaultInjector {
 public:
  // Draws the kinds of fault of this run. One run in three has only relay faults, which impair no node.
  FaultInjector(Scheduler& scheduler, Cluster& cluster, History& history);

  void inject_fault();

 private:
  void crash_daemon(HostIndex host);
  void restart_daemon(HostIndex host);
  void pause_daemon(HostIndex host);
  void isolate_host(HostIndex host);
  void drop_packets(HostIndex host);
  void fail_new_links(HostIndex host);
  void isolate_machine();
  void crash_half_of_relays();
  void hang_machine();
  void reboot_front_end_host();
  void restore_old_state();
  void fail_roster_saves();
  void delay_requests();
  void partition_network();
  void enable_message_faults();
  void slow_down_process();
  void replace_process();

  uint32_t draw_rank() { return scheduler_.draw_below(cluster_.get_options().model.rank_count); }
  HostIndex draw_host(Role role);
  Duration draw_fault_duration() { return scheduler_.draw_duration(20ms, kMaxFaultDuration); }
  void block_route(HostIndex source, HostIndex destination, Duration duration);
  // Returns whether the session record outlasts a loss of the session directory.
  bool draw_record_survival();
  void record_straggler(HostIndex host, Duration duration);
  void record_impairment(HostIndex host, Duration duration);

  Scheduler& scheduler_;
  Cluster& cluster_;
  History& history_;
  std::vector<std::function<void()>> faults_;
  std::optional<Cluster::SessionDirectory> old_directory_;
  TimePoint relays_impaired_until_;
  TimePoint next_loss_time_;
};

}  // namespace tgfs::simulation
