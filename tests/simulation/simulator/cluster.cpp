#include "simulator/cluster.h"

namespace tgfs::simulation {
namespace {

constexpr const char* kFrontEndAddress = "front-end:1";

}  // namespace

Cluster::Cluster(Scheduler& scheduler, const ClusterOptions& options)
    : scheduler_(scheduler),
      options_(options),
      model_(scheduler, options.model),
      network_(scheduler, options.max_latency) {
  hosts_.push_back({"front_end"});
  for (uint32_t relay = 0; relay < options.relay_count; ++relay)
    hosts_.push_back({fmt::format("relay{}", relay)});
  for (uint32_t node = 0; node < options.model.node_count; ++node) hosts_.push_back({get_node_name(node)});
  for (HostIndex host = 0; host < hosts_.size(); ++host) hosts_by_name_[hosts_[host].name] = host;
  for (HostIndex host = 1; options.machine_count > 0 && host < hosts_.size(); ++host)
    network_.set_machine(host, get_machine(host));
  if (options.has_preferred_parents) assign_preferred_parents();
}

// Pending events hold entries of the model.
Cluster::~Cluster() { scheduler_.discard_events(); }

void Cluster::launch() {
  const Duration launch_duration = std::min<Duration>(10ms + 300us * hosts_.size(), 4s);
  start_daemon(kFrontEndHost);
  for (HostIndex host = 1; host < hosts_.size(); ++host) {
    constexpr uint32_t kResolution = 1 << 20;
    scheduler_.schedule_after(launch_duration * scheduler_.draw_below(kResolution) / kResolution,
                              [this, host] { start_daemon(host); });
  }
  scheduler_.run_for(launch_duration);
  wait_until_healthy(5s);
}

void Cluster::start_daemon(HostIndex host, bool should_join_directly) {
  if (hosts_[host].process == nullptr || !get_daemon(host).is_alive())
    replace_daemon(host, should_join_directly);
}

void Cluster::replace_daemon(HostIndex host, bool should_join_directly) {
  Host& record = hosts_[host];
  record.process = &processes_.emplace_back(scheduler_, network_, host);
  record.address = allocate_address(host);
  scheduler_.print_trace("host {} starts {} at {}", host, record.name, record.address);
  network_.register_listener(record.address, *record.process);
  const auto pid = static_cast<uint32_t>(processes_.size());
  const DaemonIdentity identity{.name = record.name,
                                .role = get_role(host),
                                .host = fmt::format("host{}", host),
                                .pid = pid,
                                .address = record.address,
                                .incarnation = uint64_t{scheduler_.draw_below(UINT32_MAX)} << 32 | pid,
                                .preferred_parent = record.preferred_parent};
  record.process->start(
      create_state_machine(host, {.identity = identity,
                                  .join_address = kFrontEndAddress,
                                  .join_relay_address = should_join_directly ? "" : choose_join_relay(host),
                                  .timing = options_.timing}));
}

void Cluster::delete_session_directory(bool has_summary) { restore_session_directory({}, has_summary); }

void Cluster::restore_session_directory(const SessionDirectory& directory, bool has_summary) {
  if (!has_summary) saved_record_ = {};
  saved_roster_ = directory.roster;
  saved_epoch_ = directory.epoch;
}

void Cluster::crash_daemon(HostIndex host, bool should_notify_peers) {
  if (!get_daemon(host).is_alive()) return;
  get_daemon(host).crash(should_notify_peers);
  if (host != kFrontEndHost) free_addresses_.push_back(hosts_[host].address);
  if (get_role(host) == Role::kNode) model_.cancel_stuck_writes(host - get_node_host(0));
}

void Cluster::pause_machine(uint32_t machine, Duration duration, bool includes_kernel) {
  const std::set<HostIndex> hosts = get_machine_hosts({machine});
  if (includes_kernel) network_.stall_hosts(hosts, duration);
  for (const HostIndex host : hosts) {
    DaemonProcess& daemon = get_daemon(host);
    daemon.pause();
    scheduler_.schedule_after(duration, [&daemon] { daemon.resume(); });
  }
}

void Cluster::wait_until_healthy(Duration timeout) {
  const TimePoint deadline = scheduler_.get_time() + timeout;
  while (!scheduler_.get_violation()) {
    const std::string description = describe_wrong_health();
    if (description.empty()) return;
    scheduler_.check(scheduler_.get_time() < deadline, "liveness: after {} s, {}", to_seconds(timeout),
                     description);
    scheduler_.run_for(250ms);
  }
}

HostIndex Cluster::get_parent_host(HostIndex host) {
  for (const DaemonStatus& status : front_end_->get_topology()) {
    if (status.identity.name == hosts_[host].name) return hosts_by_name_.at(status.parent);
  }
  return kAnyHost;
}

Role Cluster::get_role(HostIndex host) const {
  if (host == kFrontEndHost) return Role::kFrontEnd;
  return host < get_node_host(0) ? Role::kRelay : Role::kNode;
}

// The relays are numbered from the lowest level up.
uint32_t Cluster::get_machine(HostIndex host) const {
  uint64_t level_size = options_.model.node_count;
  uint64_t index = host - get_node_host(0);
  if (get_role(host) == Role::kRelay) {
    for (index = host - 1; index >= (level_size = (level_size + options_.fan_out - 1) / options_.fan_out);)
      index -= level_size;
  }
  return static_cast<uint32_t>(index * options_.machine_count / level_size);
}

std::set<HostIndex> Cluster::get_machine_hosts(const std::set<uint32_t>& machines) const {
  std::set<HostIndex> hosts;
  for (HostIndex host = 1; host < hosts_.size(); ++host) {
    if (machines.contains(get_machine(host))) hosts.insert(host);
  }
  return hosts;
}

void Cluster::assign_preferred_parents() {
  Range level{get_node_host(0), hosts_.size()};
  for (uint64_t first_parent = 1; level.end - level.begin > options_.fan_out; first_parent = level.end) {
    uint64_t parent = first_parent;
    for (uint64_t host = level.begin; host < level.end; ++host) {
      parent = first_parent + (host - level.begin) / options_.fan_out;
      if (parent > options_.relay_count) return;
      hosts_[host].preferred_parent = hosts_[parent].name;
    }
    level = {first_parent, parent + 1};
  }
}

std::string Cluster::choose_join_relay(HostIndex host) {
  if (!options_.has_relayed_joins || options_.relay_count == 0) return {};
  const std::string& parent = hosts_[host].preferred_parent;
  const HostIndex relay =
      parent.empty() ? 1 + scheduler_.draw_below(options_.relay_count) : hosts_by_name_.at(parent);
  return relay == host ? "" : hosts_[relay].address;
}

std::string Cluster::allocate_address(HostIndex host) {
  if (host == kFrontEndHost) return kFrontEndAddress;
  if (options_.machine_count > 0) return fmt::format("machine{}:{}", get_machine(host), processes_.size());
  if (free_addresses_.empty() || scheduler_.draw_percent(50))
    return fmt::format("loopback:{}", processes_.size());
  std::swap(free_addresses_.back(), free_addresses_[scheduler_.draw_below(free_addresses_.size())]);
  std::string address = std::move(free_addresses_.back());
  free_addresses_.pop_back();
  return address;
}

std::unique_ptr<StateMachine> Cluster::create_state_machine(HostIndex host, DaemonConfig config) {
  Environment& environment = get_daemon(host);
  if (get_role(host) == Role::kRelay) return create_relay(environment, std::move(config));
  if (get_role(host) == Role::kNode) {
    return create_node_server(environment, std::move(config), {model_.create_root(host - get_node_host(0))});
  }
  ++epoch_;
  FrontEndConfig front_end_config{
      .epoch = ++saved_epoch_,
      .start_time_us = static_cast<uint64_t>(scheduler_.get_time().time_since_epoch() / 1us),
      .fan_out = options_.fan_out,
      .has_fixed_port = true,
      .saved_record = saved_record_,
      .saved_roster = saved_roster_,
      .save_roster = [this](const RosterUpdate& update) -> Status {
        if (!update.is_snapshot && saved_roster_.empty()) return make_error(ENOENT, "the roster was deleted");
        if (scheduler_.get_time() < save_failure_end_time_) {
          if (!update.is_snapshot) saved_roster_ += update.bytes.substr(0, update.bytes.size() / 2);
          return make_error(ENOSPC, "no space left on device");
        }
        if (update.is_snapshot) saved_roster_.clear();
        saved_roster_ += update.bytes;
        saved_roster_.replace(kRosterFormatHeader.size(), update.seal.size(), update.seal);
        if (update.record) saved_record_ = *update.record;
        ++roster_save_count_;
        return Status();
      },
      .load_limits = options_.load_limits};
  for (uint32_t node = 0; options_.has_expected_nodes && node < options_.model.node_count; ++node)
    front_end_config.expected_nodes.push_back(get_node_name(node));
  if (!options_.has_session_record) front_end_config.max_unrecorded_node_count = options_.model.node_count;
  auto front_end = create_front_end(environment, std::move(config), std::move(front_end_config)).value();
  front_end_ = front_end.get();
  const uint32_t lineage_id = front_end_->get_group_service().resume_lineage(journal_);
  if (std::exchange(lineage_id_, lineage_id) != lineage_id) first_epoch_of_lineage_ = epoch_;
  return front_end;
}

std::string Cluster::describe_wrong_health() {
  std::vector<DaemonStatus> statuses(hosts_.size());
  for (DaemonStatus& status : front_end_->get_topology()) {
    if (status.identity.name == kUnknownNodesName) return status.reason;
    const HostIndex host = hosts_by_name_.at(status.identity.name);
    statuses[host] = std::move(status);
  }
  for (HostIndex host = 0; host < hosts_.size(); ++host) {
    const DaemonStatus& status = statuses[host];
    const bool is_up = status.health == Health::kUp;
    if (is_up && !processes_.at(status.identity.pid - 1).is_alive())
      return hosts_[host].name + " has ended but is up";
    if (!is_up && get_daemon(host).is_alive())
      return fmt::format("{} is alive but not up: {}", hosts_[host].name, status.reason);
  }
  return {};
}

}  // namespace tgfs::simulation
