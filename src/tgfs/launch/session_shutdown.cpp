#include "tgfs/launch/session_shutdown.h"

#include <re2/re2.h>

#include <csignal>
#include <set>
#include <thread>

#include "base/common/host_name.h"
#include "base/sets/name_set.h"
#include "protocol/overlay/roster.h"
#include "provider/process/stop_table.h"
#include "runtime/session/mount_table.h"
#include "tgfs/command/command.h"
#include "tgfs/launch/agent.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/exit_delivery.h"
#include "tgfs/launch/launch_record.h"
#include "tgfs/launch/remote_front_end.h"
#include "tgfs/launch/remote_launch.h"
#include "tgfs/launch/session_processes.h"
#include "tgfsd/node_name_lock.h"
#include "tgfsd/session_record.h"

namespace tgfs {
namespace {

// A front end that does not answer within this time is replaced.
constexpr Duration kProbeTimeout = std::chrono::seconds(2);
constexpr Duration kReattachTimeout = std::chrono::seconds(2);
constexpr Duration kRejoinTimeout = std::chrono::seconds(10);
constexpr Duration kMinRetryInterval = std::chrono::seconds(1);
constexpr Duration kShutdownTimeout = std::chrono::seconds(15);

using Names = std::set<std::string>;

bool has_joined(const DaemonStatus& daemon) {
  return daemon.identity.role != Role::kFrontEnd && daemon.identity.incarnation != 0;
}

HostList list_names(const Names& names) { return {names.begin(), names.end()}; }

std::vector<DaemonIdentity> load_saved_daemons(const SessionDirectory& session) {
  Roster roster;
  if (!roster.restore_daemons(session.load_state(SavedState::kRoster).value_or(""))) return {};
  std::vector<DaemonIdentity> daemons;
  for (const RosterEntry& entry : roster.get_entries()) {
    if (entry.has_joined()) daemons.push_back(entry.identity);
  }
  return daemons;
}

// Real daemons can join a simulation too.
bool is_simulated_daemon(const LaunchPlan& plan, const std::string& name) {
  static const RE2 kSimulatedName(R"((sim|relay)\d+)");
  return plan.kind == SessionKind::kSimulated && RE2::FullMatch(name, kSimulatedName);
}

bool is_front_end_runnable(const SessionDirectory& session) {
  const std::optional<pid_t> pid = session.find_front_end_pid();
  return pid && read_process_file(*pid, "stat").find(") R ") != std::string::npos;
}

// The front end ends the tree and names what may remain. Each further step is idempotent and settles some of
// those remnants, so a call can end anywhere, and the next one continues from the record.
class SessionShutdown {
 public:
  SessionShutdown(const SessionDirectory& session, StopPolicy stop_policy)
      : session_(session), stop_policy_(stop_policy) {
    record_.session_id = tag_;
  }

  // Leaves the ID in the directory.
  Result<StopOutcome> run() {
    if (const Status status = shut_down_tree(); !status) return forward_error(status);
    std::erase_if(remnants_, [this](const auto& entry) { return is_simulated_daemon(plan_, entry.first); });
    // Without the record, as on a full disk, a further call starts again from the roster.
    if (record_.plan || has_saved_roster(session_)) save_record();
    kill_front_end(session_);
    // Each step runs even if an earlier one has failed. A front end that was starting may have mounted since.
    for (const Status& status : {end_mounts(session_), end_local_remnants(), log_in_to_hosts(),
                                 end_local_processes(), end_mounts(session_), remove_stale_mount(session_)}) {
      if (!status) return forward_error(status);
    }
    return send_exits().and_then([this] { return finish_shutdown(); });
  }

 private:
  Status shut_down_tree() {
    const bool was_any_stopped = continue_session_processes(tag_);
    const bool should_wait = was_any_stopped && plan_.kind != SessionKind::kSimulated;
    Status status = request_shutdown(should_wait);
    if (!status && status.error().code == ETIMEDOUT && is_front_end_runnable(session_))
      status = request_shutdown(should_wait, kShutdownTimeout);
    if (!status) {
      if (Status is_own =
              check_front_end_is_local(session_).and_then([this] { return check_not_copy(session_); });
          !is_own)
        return is_own;
      // Only a front end can find the unknown nodes.
      const auto unknown = remnants_.find(kUnknownNodes);
      is_continuation_ = record_.shutdown && (unknown == remnants_.end() || unknown->second.is_removed);
      if (is_continuation_) return {};
      remnants_.erase(kUnknownNodes);
      if (Status ended = shut_down_without_front_end(); !ended) return ended;
    }
    // The lost record may have had removed nodes and other front ends.
    if (record_.is_damaged) {
      print_diagnostic(fmt::format("the launch record {} is damaged or missing",
                                   session_.get_state_path(SavedState::kLaunchRecord)));
      remnants_.try_emplace(kUnknownNodes, Remnant{.is_unconfirmed = true, .is_removed = true});
    }
    // A host that never joined is probably dead, and would cost a timeout. But a saved roster can be
    // incomplete, and an unfinished launch leaves daemons that have yet to join.
    if ((!status || !record_.launch_timeout) && has_saved_address() && plan_.has_launcher()) {
      for (const std::string& host : plan_.hosts) remnants_[host].needs_login = true;
    }
    return {};
  }

  bool has_saved_address() const { return session_.has_state(SavedState::kAddress); }

  // Ends the daemons through the tree. With `should_wait`, first lets those that were out of contact come up.
  Status request_shutdown(bool should_wait, Duration probe_timeout = kProbeTimeout) {
    Result<AdminClient> client = AdminClient::connect(session_.get_path());
    if (!client) return forward_error(client);
    auto daemons = client->get_topology(probe_timeout);
    if (!daemons) return forward_error(daemons);
    const Names started_hosts(record_.started_hosts.begin(), record_.started_hosts.end());
    for (const DaemonStatus& status : *daemons) {
      // The roster is an older copy, or has replaced a lost one.
      const std::string& name = status.identity.name;
      if (!has_joined(status) && (started_hosts.contains(name) || name == kUnknownNodes))
        remnants_[name].is_unconfirmed = true;
    }
    const std::string serving_address = daemons->front().identity.address;
    std::erase_if(*daemons, std::not_fn(has_joined));
    if (should_wait)
      std::ignore = wait_until_up(*client, daemons->size(), {.stall_timeout = kReattachTimeout});

    const bool had_standby = client->get_counters(probe_timeout).map(has_standby) == true;
    const Result<ShutdownReport> report = client->shut_down(stop_policy_, kShutdownTimeout);
    if (!report) return forward_error(report);
    const Result<NameSet> unconfirmed = NameSet::parse(report->unconfirmed_nodes);
    const Result<NameSet> unresolved = NameSet::parse(report->unresolved_nodes);
    unresolved_paths_ = report->unresolved_paths;
    confirmed_address_ = serving_address;
    was_standby_dismissed_ = had_standby && record_.find_peer();
    // No login leads to a standby that was started by hand.
    if (record_.front_ends.empty() && !plan_.has_remote_front_end() && !report->standby_address.empty() &&
        report->standby_address != session_.load_state(SavedState::kAddress) &&
        !wait_until_port_closes(report->standby_address, kProbeTimeout)) {
      print_diagnostic(fmt::format("the front end at {} may remain; run `tgfs down` on its host",
                                   report->standby_address));
      unreached_daemons_.insert(kStandbyName);
    }
    // `tgfs remove` may have run on the other front end's host.
    for (const DaemonIdentity& daemon : report->removed_nodes) {
      if (!remnants_.contains(daemon.name) && std::ranges::count(record_.aliases, daemon.name) == 0)
        remnants_[daemon.name].add_removed_daemon(daemon);
    }
    // A node server that has confirmed exits by itself, so a login only waits for that.
    const bool is_login_cheap = plan_.has_launcher() && plan_.remote.launcher_command.empty();
    for (const DaemonStatus& status : *daemons) {
      const DaemonIdentity& daemon = status.identity;
      const bool is_node = daemon.role == Role::kNode;
      Remnant remnant{.needs_login = is_node && is_login_cheap,
                      .is_unconfirmed = is_node && unconfirmed && unconfirmed->contains(daemon.name)};
      remnant.is_unresolved = !remnant.is_unconfirmed && unresolved && unresolved->contains(daemon.name);
      // No relay confirms.
      if (!is_node || remnant.is_unconfirmed || remnant.is_unresolved) remnant.daemons = {daemon};
      remnants_[daemon.name] = std::move(remnant);
    }
    for (const std::string& host : plan_.has_launcher() ? plan_.hosts : HostList()) {
      if (remnants_.contains(get_relay_name(host))) remnants_[host].needs_login = true;
    }
    return {};
  }

  Status shut_down_without_front_end() {
    kill_front_end(session_);
    const Result<bool> was_deleted = record_.plan ? false : end_deleted_sessions(session_, stop_policy_);
    if (!was_deleted) return forward_error(was_deleted);
    if (*was_deleted) remnants_[kUnknownNodes] = {.is_unconfirmed = true, .is_removed = true};
    if (!*was_deleted) shut_down_saved_daemons();
    return {};
  }

  void shut_down_saved_daemons() {
    const Status status = shut_down_with_new_front_end();
    if (status || stop_policy_ == StopPolicy::kKeepHolders) return;
    print_diagnostic("cannot end the session through a front end: " + status.error().message);
    if (plan_.has_launcher()) {
      for (const std::string& host : plan_.hosts) remnants_[host].is_unconfirmed = true;
      return;
    }
    // As on a full disk, the daemons of the saved roster get their exits directly. Only a front end can tell
    // whether that roster is complete.
    if (plan_.kind == SessionKind::kFrontEndOnly) remnants_[kUnknownNodes].is_unconfirmed = true;
    if (!key_) return;
    for (const DaemonIdentity& daemon : load_real_daemons(session_, plan_))
      remnants_[daemon.name].daemons = {daemon};
  }

  // Only a front end can reach the daemons on other hosts, and make node servers resume their processes.
  Status shut_down_with_new_front_end() {
    if (Status removed = remove_stale_mount(session_); !removed) return removed;
    if (plan_.kind == SessionKind::kSimulated && load_real_daemons(session_, plan_).empty()) return {};
    if (!record_.plan && session_.has_state(SavedState::kForwarded))
      return make_error(ENOENT, "its host is unknown; run `tgfs down --session DIR` there");
    const bool is_roster_lost = !has_roster(session_, plan_);
    if (is_roster_lost && !has_saved_address()) return {};
    if (is_roster_lost && plan_.has_launcher()) return make_error(ENOENT, "its roster is lost");
    if (is_roster_lost && plan_.hosts.empty() && !session_.has_state(SavedState::kRoster)) {
      // A standby keeps no roster, and its session may go on.
      if (!record_.plan && !session_.has_state(SavedState::kEpoch))
        remnants_[kUnknownNodes] = {.is_unconfirmed = true, .is_removed = true};
      return {};
    }
    LaunchPlan plan = plan_;
    plan.mount_point.clear();
    // If a standby has taken over, the supervisor forwards this command to it.
    plan.should_restart = true;
    if (const auto address = restart_front_end(session_, plan); !address) return forward_error(address);
    if (is_roster_lost) {
      // Only the daemons that join again are known.
      remnants_[kUnknownNodes] = {.is_unconfirmed = true, .is_removed = true};
      if (Result<AdminClient> client = AdminClient::connect(session_.get_path()))
        std::ignore = wait_until_up(*client, SIZE_MAX, {.stall_timeout = kRejoinTimeout});
    }
    // The new front end first waits for its standby.
    return request_shutdown(/*should_wait=*/true, AdminClient::kDefaultTimeout);
  }

  void save_record() {
    record_.shutdown = {stop_policy_, session_.load_state(SavedState::kEpoch).value_or("")};
    std::ignore = save_launch_record(session_, record_);
  }

  HostList select_names(const std::function<bool(const std::string&, const Remnant&)>& predicate) const {
    HostList names;
    for (const auto& [name, remnant] : remnants_) {
      if (predicate(name, remnant)) names.push_back(name);
    }
    return names;
  }

  std::vector<DaemonIdentity> list_remaining_daemons() const {
    std::vector<DaemonIdentity> daemons;
    for (const auto& [name, remnant] : remnants_)
      std::ranges::copy(remnant.daemons, std::back_inserter(daemons));
    return daemons;
  }

  // Also finds the daemons that have no readable tag, such as those that the user has started with `tgfsd`.
  Status end_local_remnants() {
    Status status;
    const std::string host = get_host_name();
    for (const DaemonIdentity& daemon : list_remaining_daemons()) {
      if (daemon.host != host) continue;
      const std::string lock_id = format_incarnation_lock_id(daemon.incarnation);
      if (daemon.role == Role::kNode) {
        end_lock_holders(lock_id, {SIGKILL});
        const uint64_t stop_session =
            process::find_stop_session(daemon.incarnation)
                .value_or(process::get_stop_session(format_server_id(fingerprint_, daemon.name)));
        std::vector<std::string> paths;
        if (Status ended = end_remaining_stops(stop_session, stop_policy_, paths); !ended) status = ended;
        set_unresolved_paths(daemon.name, paths);
      } else {
        // It ends its subtree when it gets the exit message.
        for (const auto& relay : find_lock_holders(lock_id)) relay->try_send_signal(SIGCONT);
      }
    }
    return status;
  }

  void set_unresolved_paths(const std::string& node, const std::vector<std::string>& paths) {
    unresolved_paths_.insert(unresolved_paths_.end(), paths.begin(), paths.end());
    if (!paths.empty() || is_continuation_) remnants_[node].is_unresolved = !paths.empty();
  }

  bool needs_cleanup(const std::string& host) const {
    const auto entry = remnants_.find(host);
    return entry != remnants_.end() && !cleaned_hosts_.contains(host) &&
           (entry->second.is_unconfirmed || (is_continuation_ && entry->second.is_unresolved));
  }

  bool has_unconfirmed_host(const HostList& hosts) const {
    return std::ranges::any_of(hosts, std::bind_front(&SessionShutdown::needs_cleanup, this));
  }

  Status log_in_to_hosts() {
    HostList hosts = plan_.has_launcher() ? plan_.hosts : HostList{};
    std::erase_if(hosts, [this](const std::string& host) {
      return !remnants_[host].needs_login && !needs_cleanup(host);
    });
    const bool has_own_allocation = plan_.kind == SessionKind::kSrun && !plan_.remote.has_allocation();
    // The agents of an unfinished launch could start a daemon after the login.
    if (plan_.kind == SessionKind::kSrun && (has_own_allocation || !record_.launch_timeout))
      std::ignore = end_session_processes(tag_);
    return (has_own_allocation ? clean_hosts_in_new_allocation(hosts) : clean_hosts_of_job(hosts))
        .map([this] {
          for (auto& [name, remnant] : remnants_) remnant.needs_login = false;
        });
  }

  // The end of the session's own allocation ends its daemons, but the stopped processes are not part of it.
  Status clean_hosts_in_new_allocation(const HostList& hosts) {
    if (stop_policy_ == StopPolicy::kKeepHolders || stop_policy_ == StopPolicy::kLeaveStopped) {
      allocation_ = AllocationState::kEnded;
      return {};
    }
    // An allocation waits for all its nodes, and a removed one is probably dead.
    for (const bool is_removed : {false, true}) {
      HostList selected_hosts = hosts;
      std::erase_if(selected_hosts, [&](const std::string& host) {
        return !needs_cleanup(host) || remnants_[host].is_removed != is_removed;
      });
      if (Status status = clean_hosts(selected_hosts); !status) return status;
    }
    return {};
  }

  Status clean_hosts_of_job(HostList hosts) {
    const Allocation& allocation = plan_.remote.allocation;
    if (!plan_.remote.has_allocation() || !has_unconfirmed_host(hosts)) return clean_hosts(hosts);
    if (const Result<RunningJob> job = query_running_job(allocation, kStateQueryTimeout)) {
      released_hosts_.insert(hosts.begin(), hosts.end());
      for (const std::string& host : job->hosts) released_hosts_.erase(host);
    }
    // srun refuses a whole step for one such host.
    if (plan_.kind == SessionKind::kSrun)
      std::erase_if(hosts, [this](const std::string& host) { return released_hosts_.contains(host); });
    return clean_hosts(hosts).map([&] {
      if (has_unconfirmed_host(hosts)) allocation_ = query_allocation_state(allocation);
    });
  }

  Status clean_hosts(const HostList& hosts) {
    if (hosts.empty()) return {};
    const Duration timeout = has_unconfirmed_host(hosts) ? login_timeout_ : kStopTimeout;
    return stop_remote_daemons(session_, record_, fingerprint_, hosts, stop_policy_, timeout)
        .map([&](RemoteStop outcome) {
          for (const std::string& host : hosts) {
            if (const auto error = outcome.errors.find(host); error == outcome.errors.end()) {
              cleaned_hosts_.insert(host);
              set_unresolved_paths(host, outcome.unresolved_paths[host]);
            } else if (needs_cleanup(host)) {
              login_errors_.insert(*error);
            }
          }
        });
  }

  Status end_local_processes() {
    // Suspended daemons can survive their step, and Slurm then never continues them. srun exits after them.
    if (plan_.kind == SessionKind::kSrun && allocation_ == AllocationState::kSuspended) return {};
    const Status adopted = adopt_previous_stops(record_);
    return end_session_on_host(tag_, stop_policy_, unresolved_paths_).and_then([&] { return adopted; });
  }

  Status send_exits() {
    // This host is outside the network of a remote front end's daemons.
    const bool is_possible = !plan_.has_remote_front_end() && key_;
    const auto unreached =
        is_possible ? deliver_exits(list_remaining_daemons(), *key_, stop_policy_, plan_.orphan_timeout)
                    : std::vector<DaemonIdentity>();
    return unreached.map([this](const std::vector<DaemonIdentity>& daemons) {
      for (const DaemonIdentity& daemon : daemons) unreached_daemons_.insert(daemon.name);
    });
  }

  // Returns the nodes for which a further call could do more.
  HostList select_pending_nodes() const {
    if (allocation_ == AllocationState::kEnded) return {};
    Names retryable_names = unreached_daemons_;
    retryable_names.insert(kUnknownNodes);
    if (plan_.has_launcher()) retryable_names.insert(plan_.hosts.begin(), plan_.hosts.end());
    return select_names([&](const std::string& name, const Remnant& remnant) {
      return remnant.is_unconfirmed && !remnant.is_removed && retryable_names.contains(name) &&
             !cleaned_hosts_.contains(name) && !released_hosts_.contains(name);
    });
  }

  // Whether the processes of the host have ended with their job or pod.
  bool is_released(const std::string& host) const {
    return released_hosts_.contains(host) || (allocation_ == AllocationState::kEnded &&
                                              plan_.remote.allocation.scheduler == Scheduler::kKubernetes);
  }

  // Returns the front ends that may remain. With `has_work`, a `down` on their hosts can continue this one.
  Result<std::vector<RemoteFrontEnd>> stop_front_ends(bool has_work) {
    std::vector<RemoteFrontEnd> unreached;
    for (const RemoteFrontEnd& front_end : record_.front_ends) {
      // One that has confirmed the shutdown, or has exited at its dismissal, clears its directory itself.
      const bool needs_evidence =
          !front_end.address.empty() && front_end.address != confirmed_address_ &&
          !(was_standby_dismissed_ && wait_until_port_closes(front_end.address, kProbeTimeout));
      const bool is_slow =
          needs_evidence && !login_errors_.contains(front_end.host) && !record_.is_standby_removed;
      const Status status = stop_remote_front_end(session_, record_, front_end, has_work,
                                                  is_slow ? login_timeout_ : kStopTimeout);
      if (!status && status.error().code != EHOSTUNREACH) return forward_error(status);
      if (status || !needs_evidence || is_released(front_end.host)) continue;
      print_diagnostic(
          fmt::format("the front end on {} may remain: {}", front_end.host, status.error().message));
      unreached.push_back(front_end);
    }
    return unreached;
  }

  // For the hosts that no exit message can reach or clear.
  Status retry_logins(HostList hosts, std::vector<RemoteFrontEnd> front_ends) {
    std::vector<std::string> names = hosts;
    std::ranges::transform(front_ends, std::back_inserter(names), &RemoteFrontEnd::host);
    if (names.empty() || stop_policy_ == StopPolicy::kKeepHolders) return {};
    return start_background_retry(names, plan_.orphan_timeout, [&] {
      const TimePoint start_time = Clock::now();
      for (Duration elapsed{}; elapsed < plan_.orphan_timeout; elapsed = Clock::now() - start_time) {
        const Duration timeout = std::clamp(elapsed / 2, kStopTimeout, login_timeout_);
        if (const auto outcome =
                stop_remote_daemons(session_, record_, fingerprint_, hosts, stop_policy_, timeout))
          std::erase_if(hosts, [&](const std::string& host) { return !outcome->errors.contains(host); });
        std::erase_if(front_ends, [&](const RemoteFrontEnd& front_end) {
          return stop_remote_front_end(session_, record_, front_end, /*should_keep_record=*/false, timeout)
              .has_value();
        });
        if (hosts.empty() && front_ends.empty()) return;
        std::this_thread::sleep_for(kMinRetryInterval + elapsed / 8);
      }
    });
  }

  Result<StopOutcome> finish_shutdown() {
    HostList retried_hosts;
    for (const auto& [host, message] : login_errors_) {
      if (plan_.has_remote_front_end() && !released_hosts_.contains(host) &&
          allocation_ != AllocationState::kEnded)
        retried_hosts.push_back(host);
    }
    const HostList pending_nodes = select_pending_nodes();
    const auto is_pending = [&](const std::string& name) {
      return std::ranges::binary_search(pending_nodes, name);
    };
    std::erase_if(login_errors_, [&](const auto& error) { return !is_pending(error.first); });
    if (!login_errors_.empty())
      print_diagnostic("cannot end the session on:" + format_messages(login_errors_));
    StopOutcome outcome{
        .unconfirmed_nodes = fold_names(select_names([this](const std::string& name, const Remnant& remnant) {
          return remnant.is_unconfirmed && !(is_continuation_ && cleaned_hosts_.contains(name));
        })),
        .pending_nodes = fold_names(pending_nodes),
        .unreached_daemons = fold_names(list_names(unreached_daemons_)),
        .unresolved_paths = fold_names(list_names({unresolved_paths_.begin(), unresolved_paths_.end()})),
        .unresolved_nodes = fold_names(select_names(
            [](const std::string& /*name*/, const Remnant& remnant) { return remnant.is_unresolved; }))};

    bool has_work = false;
    for (auto& [name, remnant] : remnants_) {
      // No later call can reach a node on another host without a launcher.
      const bool is_reachable = plan_.has_launcher() || std::ranges::count(remnant.daemons, get_host_name(),
                                                                           &DaemonIdentity::host) > 0;
      remnant.is_unresolved &= is_reachable && !remnant.is_removed && allocation_ != AllocationState::kEnded;
      remnant.is_unconfirmed &= is_pending(name) || (remnant.is_removed && !cleaned_hosts_.contains(name));
      if (!remnant.is_unresolved && !unreached_daemons_.contains(name)) remnant.daemons.clear();
      has_work |= is_pending(name) || remnant.is_unresolved;
    }
    std::erase_if(remnants_, [](const auto& entry) {
      return !entry.second.is_unconfirmed && !entry.second.is_unresolved && entry.second.daemons.empty();
    });
    if (pending_nodes.empty()) remove_session_record(session_);
    const Result<std::vector<RemoteFrontEnd>> front_ends = stop_front_ends(has_work);
    if (!front_ends) return forward_error(front_ends);
    HostList front_end_hosts;
    std::ranges::transform(*front_ends, std::back_inserter(front_end_hosts), &RemoteFrontEnd::host);
    outcome.unreached_front_ends = fold_names(front_end_hosts);
    has_work |= !front_ends->empty() && !record_.is_standby_removed;
    has_work ? save_record() : session_.clear_state_except_id();
    return retry_logins(retried_hosts, *front_ends).map([&] { return outcome; });
  }

  const SessionDirectory& session_;
  const StopPolicy stop_policy_;
  const std::string tag_ = get_session_tag(session_);
  const Result<SessionKey> key_ = load_key(session_.find_key_file());
  const std::string fingerprint_ =
      key_ ? compute_session_fingerprint(*key_, session_.load_state(SavedState::kAddress).value_or("")) : "";
  LaunchRecord record_ = load_launch_record(session_);
  RemnantTable& remnants_ = record_.remnants;
  const LaunchPlan plan_ = record_.plan.value_or(LaunchPlan{.kind = SessionKind::kFrontEndOnly});
  const Duration login_timeout_ =
      std::max(kDefaultLaunchTimeout, record_.launch_timeout.value_or(Duration{}));
  // The observations of this call.
  std::string confirmed_address_;  // Of the front end that has shut down the tree.
  bool was_standby_dismissed_ = false;
  bool is_continuation_ = false;  // An earlier call has shut down the tree.
  Names cleaned_hosts_;           // An agent has ended their daemons, and resumed what those left stopped.
  Names released_hosts_;          // No longer in the job, whose processes there have ended.
  Names unreached_daemons_;
  MessagesByName login_errors_;
  AllocationState allocation_ = AllocationState::kActive;
  std::vector<std::string> unresolved_paths_;
};

}  // namespace

std::vector<DaemonIdentity> load_real_daemons(const SessionDirectory& session, const LaunchPlan& plan) {
  std::vector<DaemonIdentity> daemons = load_saved_daemons(session);
  std::erase_if(daemons,
                [&](const DaemonIdentity& daemon) { return is_simulated_daemon(plan, daemon.name); });
  return daemons;
}

Status adopt_previous_stops(const LaunchRecord& record) {
  if (record.previous_session_id.empty()) return {};
  return adopt_tagged_stops(record.previous_session_id, record.session_id);
}

Result<StopOutcome> run_shutdown(const SessionDirectory& session, StopPolicy stop_policy) {
  return SessionShutdown(session, stop_policy).run();
}

}  // namespace tgfs
