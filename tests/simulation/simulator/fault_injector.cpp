#include "simulator/fault_injector.h"

namespace tgfs::simulation {

FaultInjector::FaultInjector(Scheduler& scheduler, Cluster& cluster, History& history)
    : scheduler_(scheduler), cluster_(cluster), history_(history) {
  const auto offer_fault = [this](uint32_t percent, std::function<void()> fault) {
    if (scheduler_.draw_percent(percent)) faults_.push_back(std::move(fault));
  };
  const auto offer_daemon_faults = [&](uint32_t percent, Role role) {
    offer_fault(percent, [this, role] { crash_daemon(draw_host(role)); });
    offer_fault(percent, [this, role] { pause_daemon(draw_host(role)); });
    offer_fault(percent, [this, role] { isolate_host(draw_host(role)); });
    if (role != Role::kFrontEnd) offer_fault(percent, [this, role] { drop_packets(draw_host(role)); });
    offer_fault(percent, [this, role] { cluster_.get_daemon(draw_host(role)).reset_random_link(); });
  };
  if (cluster.get_options().relay_count > 0) {
    offer_daemon_faults(60, Role::kRelay);
    offer_fault(40, [this] { fail_new_links(draw_host(Role::kRelay)); });
    offer_fault(15, [this] { crash_half_of_relays(); });
    if (scheduler.draw_percent(33)) return;
  }
  offer_daemon_faults(40, Role::kNode);
  if (cluster.get_options().relay_count > 0) offer_fault(50, [this] { delay_requests(); });
  offer_fault(30, [this] { isolate_machine(); });
  offer_fault(20, [this] { hang_machine(); });
  offer_fault(50, [this] { slow_down_process(); });
  offer_fault(50, [this] { replace_process(); });
  offer_fault(30, [this] { fail_roster_saves(); });
  if (scheduler.draw_percent(40)) return;
  offer_daemon_faults(30, Role::kFrontEnd);
  offer_fault(20, [this] { fail_new_links(kFrontEndHost); });
  offer_fault(20, [this] { reboot_front_end_host(); });
  offer_fault(40, [this] { restore_old_state(); });
  offer_fault(50, [this] { partition_network(); });
  offer_fault(50, [this] { enable_message_faults(); });
}

void FaultInjector::inject_fault() {
  if (!old_directory_ || scheduler_.draw_percent(10)) old_directory_ = cluster_.copy_session_directory();
  if (!faults_.empty()) faults_[scheduler_.draw_below(faults_.size())]();
}

void FaultInjector::crash_daemon(HostIndex host) {
  if (!cluster_.get_daemon(host).is_alive()) return;
  const Duration duration = draw_fault_duration();
  const bool is_power_loss = scheduler_.draw_percent(25);
  cluster_.crash_daemon(host, !is_power_loss);
  if (is_power_loss) block_route(kAnyHost, host, duration);
  record_impairment(host, duration);
  if (cluster_.get_role(host) == Role::kNode) {
    history_.node_faults[host - cluster_.get_node_host(0)].last_crash_time = scheduler_.get_time();
  }
  const bool is_permanent = cluster_.get_role(host) == Role::kRelay && scheduler_.draw_percent(20);
  if (!is_permanent) scheduler_.schedule_after(duration, [this, host] { restart_daemon(host); });
}

void FaultInjector::restart_daemon(HostIndex host) {
  if (cluster_.get_daemon(host).is_alive()) return;
  const ClusterOptions& options = cluster_.get_options();
  const bool has_short_timeout = options.timing.relayed_join_timeout < kRecoveryTime;
  const bool should_join_directly = host == kFrontEndHost || !options.has_relayed_joins ||
                                    (!has_short_timeout && scheduler_.draw_percent(70));
  cluster_.start_daemon(host, should_join_directly);
  if (!should_join_directly && !has_short_timeout) {
    // Only a fault of a relay or of the front end can lose the join, and make the daemon join again.
    scheduler_.schedule_after(kRecoveryTime, [this, host, start_time = scheduler_.get_time()] {
      if (std::max(relays_impaired_until_, history_.impaired_until) >= start_time)
        record_impairment(host, kRejoinTime - 2 * kRecoveryTime);
    });
  }
  // A front end that cannot save its roster refuses a new daemon, which its supervisor then starts again.
  cluster_.get_daemon(host).set_exit_handler([this, host](const Status& status) {
    if (status || status.error().code != ENOSPC) return;
    constexpr Duration kRestartDelay = 500ms;
    record_impairment(host, kRestartDelay);
    scheduler_.schedule_after(kRestartDelay, [this, host] { restart_daemon(host); });
  });
}

void FaultInjector::pause_daemon(HostIndex host) {
  DaemonProcess& daemon = cluster_.get_daemon(host);
  if (!daemon.is_running()) return;
  const Duration duration = draw_fault_duration();
  // A single shorter pause is not a failure.
  const Duration max_pause = cluster_.get_role(host) == Role::kNode ? 3s : 1s;
  if (duration >= max_pause || daemon.get_pause_count() > 0) record_impairment(host, duration);
  if (duration >= 400ms) record_straggler(host, duration);
  if (cluster_.get_role(host) == Role::kNode) {
    NodeFaults& faults = history_.node_faults[host - cluster_.get_node_host(0)];
    faults.pause_start = scheduler_.get_time();
    faults.pause_end = faults.pause_start + duration;
  }
  daemon.pause();
  scheduler_.schedule_after(duration, [&daemon] { daemon.resume(); });
}

void FaultInjector::isolate_host(HostIndex host) {
  const Duration duration = draw_fault_duration();
  const uint32_t directions = 1 + scheduler_.draw_below(3);
  if ((directions & 1) != 0) block_route(host, kAnyHost, duration);
  if ((directions & 2) != 0) block_route(kAnyHost, host, duration);
  record_impairment(host, duration);
}

// A burst of packet loss. It ends up to 200 ms later for each connection, and is no failure.
void FaultInjector::drop_packets(HostIndex host) {
  if (scheduler_.get_time() < next_loss_time_) return;
  const Duration duration = scheduler_.draw_duration(10ms, 500ms);
  next_loss_time_ = scheduler_.get_time() + kRecoveryTime;
  scheduler_.draw_percent(50) ? block_route(host, kAnyHost, duration) : block_route(kAnyHost, host, duration);
  record_straggler(host, duration + 200ms);
}

// The daemon runs out of descriptors, or loses its route, and one of its links breaks.
void FaultInjector::fail_new_links(HostIndex host) {
  DaemonProcess& daemon = cluster_.get_daemon(host);
  const Duration duration = draw_fault_duration();
  const bool has_route = scheduler_.draw_percent(50);
  scheduler_.print_trace("host {} has no {} for {} s", host, has_route ? "descriptors" : "route",
                         to_seconds(duration));
  daemon.set_local_failure(has_route ? Packet::Kind::kNoDescriptor : Packet::Kind::kNoRoute);
  daemon.reset_random_link();
  if (!has_route) {
    block_route(host, kAnyHost, duration);
    block_route(kAnyHost, host, duration);
  }
  scheduler_.schedule_after(duration, [&daemon] { daemon.set_local_failure({}); });
  record_impairment(host, duration);
}

// Cuts off a node server together with every relay above it. They still reach one another.
void FaultInjector::isolate_machine() {
  if (!cluster_.get_daemon(kFrontEndHost).is_alive()) return;
  const Duration duration = draw_fault_duration();
  std::set<HostIndex> machine;
  for (HostIndex host = draw_host(Role::kNode); host != kFrontEndHost && host != kAnyHost;
       host = cluster_.get_parent_host(host)) {
    machine.insert(host);
    record_impairment(host, duration);
  }
  cluster_.get_network().isolate_hosts(std::move(machine), duration);
}

void FaultInjector::crash_half_of_relays() {
  for (HostIndex host = 1; host < cluster_.get_node_host(0); ++host) {
    if (scheduler_.draw_percent(50)) crash_daemon(host);
  }
}

// Pauses a node server and every relay above it.
void FaultInjector::hang_machine() {
  if (!cluster_.get_daemon(kFrontEndHost).is_alive()) return;
  for (HostIndex host = draw_host(Role::kNode); host != kFrontEndHost && host != kAnyHost;
       host = cluster_.get_parent_host(host)) {
    pause_daemon(host);
  }
}

bool FaultInjector::draw_record_survival() {
  const bool has_record = scheduler_.draw_percent(50);
  history_.has_lost_record |= !has_record;
  return has_record;
}

// The daemons join again level by level, because a relay contacts its children until it has lost its parent.
void FaultInjector::reboot_front_end_host() {
  crash_daemon(kFrontEndHost);
  cluster_.delete_session_directory(draw_record_survival());
  record_impairment(kFrontEndHost, kMaxFaultDuration + kRejoinTime * cluster_.get_options().relay_count);
}

// The next front end starts with an earlier roster and epoch, as from a backup.
void FaultInjector::restore_old_state() {
  crash_daemon(kFrontEndHost);
  cluster_.restore_session_directory(old_directory_.value(), draw_record_survival());
  record_impairment(kFrontEndHost, kMaxFaultDuration + kRejoinTime * cluster_.get_options().relay_count);
}

// Only a join needs a save, so a node server restarts meanwhile.
void FaultInjector::fail_roster_saves() {
  const Duration duration = draw_fault_duration();
  scheduler_.print_trace("saves of the roster fail for {} s", to_seconds(duration));
  cluster_.fail_roster_saves(duration);
  crash_daemon(draw_host(Role::kNode));
}

// Holds a relay's requests to a node, and then fails the relay, so that later requests overtake them.
void FaultInjector::delay_requests() {
  if (!cluster_.get_daemon(kFrontEndHost).is_alive()) return;
  const HostIndex node = draw_host(Role::kNode);
  const HostIndex parent = cluster_.get_parent_host(node);
  if (cluster_.get_role(parent) != Role::kRelay) return;
  const Duration duration = draw_fault_duration();
  block_route(parent, node, duration);
  record_impairment(node, duration);
  record_impairment(parent, duration);
  DaemonProcess& relay = cluster_.get_daemon(parent);
  scheduler_.schedule_after(duration / 4, [&relay] { relay.pause(); });
  scheduler_.schedule_after(duration, [&relay] { relay.resume(); });
}

void FaultInjector::partition_network() {
  const Duration duration = draw_fault_duration();
  const bool is_one_way = scheduler_.draw_percent(50);
  std::array<std::vector<HostIndex>, 2> sides;
  const uint32_t percent = scheduler_.draw_one({15, 50, 85});
  for (HostIndex host = 0; host < cluster_.get_host_count(); ++host)
    sides[scheduler_.draw_percent(percent) ? 1 : 0].push_back(host);
  for (const HostIndex left : sides[0]) {
    for (const HostIndex right : sides[1]) {
      block_route(left, right, duration);
      if (!is_one_way) block_route(right, left, duration);
    }
  }
  // The front end is the first host of its side, whose nodes have no excuse.
  const bool is_front_end_left = !sides[0].empty() && sides[0].front() == kFrontEndHost;
  for (const HostIndex host : sides[is_front_end_left ? 1 : 0])
    record_impairment(host, duration + kRejoinTime - kRecoveryTime);
}

void FaultInjector::enable_message_faults() {
  const Duration duration = draw_fault_duration();
  const auto draw_rate = [this] { return scheduler_.draw_one<uint32_t>({0, 3, 20}); };
  scheduler_.print_trace("message faults for {} s", to_seconds(duration));
  cluster_.get_network().set_message_faults({draw_rate(), draw_rate(), draw_rate()});
  scheduler_.schedule_after(duration, [this] { cluster_.get_network().set_message_faults({}); });
  record_impairment(kFrontEndHost, duration);
}

void FaultInjector::slow_down_process() {
  ModelProcess& process = cluster_.get_model().get_latest_process(draw_rank());
  if (process.slow_until >= scheduler_.get_time()) return;
  const Duration duration = draw_fault_duration() / 2;
  const bool is_stuck = scheduler_.draw_percent(50);
  scheduler_.print_trace("rank {} is {} for {} s", process.rank, is_stuck ? "stuck" : "delayed",
                         to_seconds(duration));
  if (is_stuck) {
    process.stuck_until = scheduler_.get_time() + duration;
    process.slow_until = process.stuck_until + 100ms;
    return;
  }
  // A node server may read the delay once, at the open, so only a new process can have one.
  ModelProcess& delayed_process = cluster_.get_model().spawn_process(process.node, process.rank);
  delayed_process.delay = duration;
  // The calls of all clients queue for the process, so only a short delay leaves each one enough time.
  if (duration > 50ms) delayed_process.slow_until = kNever;
}

void FaultInjector::replace_process() {
  Model& model = cluster_.get_model();
  const ModelProcess& process = model.get_latest_process(draw_rank());
  model.end_process(process.rank);
  if (scheduler_.draw_percent(25)) return;
  const uint32_t node =
      scheduler_.draw_percent(50) ? process.node : scheduler_.draw_below(model.get_options().node_count);
  model.spawn_process(node, process.rank).needs_worker = process.needs_worker;
}

HostIndex FaultInjector::draw_host(Role role) {
  if (role == Role::kFrontEnd) return kFrontEndHost;
  if (role == Role::kRelay) return 1 + scheduler_.draw_below(cluster_.get_options().relay_count);
  return cluster_.get_node_host(scheduler_.draw_below(cluster_.get_options().model.node_count));
}

void FaultInjector::block_route(HostIndex source, HostIndex destination, Duration duration) {
  cluster_.get_network().block_route(source, destination);
  scheduler_.schedule_after(duration,
                            [=, this] { cluster_.get_network().unblock_route(source, destination); });
}

void FaultInjector::record_straggler(HostIndex host, Duration duration) {
  if (cluster_.get_role(host) != Role::kNode) return;
  TimePoint& end_time = history_.node_faults[host - cluster_.get_node_host(0)].straggling_until;
  end_time = std::max(end_time, scheduler_.get_time() + duration + 200ms);
}

void FaultInjector::record_impairment(HostIndex host, Duration duration) {
  const TimePoint end_time = scheduler_.get_time() + duration;
  if (host == kFrontEndHost) {
    history_.impaired_until = std::max(history_.impaired_until, end_time + kRejoinTime);
  } else if (cluster_.get_role(host) == Role::kNode) {
    TimePoint& impaired_until = history_.node_faults[host - cluster_.get_node_host(0)].impaired_until;
    impaired_until = std::max(impaired_until, end_time + kRecoveryTime);
  } else {
    relays_impaired_until_ = std::max(relays_impaired_until_, end_time + kRecoveryTime);
  }
}

}  // namespace tgfs::simulation
