#include "tgfs/launch/session_stop.h"

#include <csignal>
#include <set>

#include "base/common/host_name.h"
#include "base/sets/name_set.h"
#include "protocol/overlay/roster.h"
#include "provider/process/stop_table.h"
#include "runtime/session/dead_mount.h"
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

// Whether another session has the tag, and so the daemons and the stop holders. `session` may be a copy of
// it.
bool has_lost_tag(const SessionDirectory& session) {
  const std::string tag = load_launch_record(session).session_tag;
  return !tag.empty() && tag != get_launch_tag(session);
}

// The front end ends the tree and names what may remain. Each further step is idempotent and settles some of
// those remnants, so a call can end anywhere, and the next one continues from the record.
class SessionShutdown {
 public:
  SessionShutdown(const SessionDirectory& session, StopPolicy stop_policy)
      : session_(session), stop_policy_(stop_policy) {}

  Result<StopOutcome> run() {
    if (const Status status = shut_down_tree(); !status) return forward_error(status);
    // Without the record, as on a full disk, a further call starts again from the roster.
    if (record_.plan || has_saved_roster(session_)) save_record();
    kill_front_end(session_);
    const Status unmounted = end_mounts(session_);
    std::ignore = remove_stale_mount(session_);
    // Each step runs even if an earlier one has failed. A front end that was starting may have mounted since.
    for (const Status& status :
         {end_local_remnants(), log_in_to_hosts(), stop_remote_front_ends(session_, record_, visited_hosts_),
          end_local_processes(), remove_stale_mount(session_), unmounted}) {
      if (!status) return forward_error(status);
    }
    return send_exits().map([this] { return finish_shutdown(); });
  }

 private:
  Status shut_down_tree() {
    bool was_any_stopped = continue_session_processes(tag_);
    if (launch_tag_ != tag_) was_any_stopped |= continue_session_processes(launch_tag_);
    const Status status = request_shutdown(was_any_stopped && plan_.kind != SessionKind::kSimulated);
    if (!status) {
      if (Status is_local = check_front_end_is_local(session_); !is_local) return is_local;
      // Only a front end can find the unknown nodes.
      const auto unknown = remnants_.find(kUnknownNodes);
      is_continuation_ = record_.shutdown && (unknown == remnants_.end() || unknown->second.is_removed);
      if (is_continuation_) return {};
      remnants_.erase(kUnknownNodes);
      shut_down_without_front_end();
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
      // The roster is an older copy.
      if (!has_joined(status) && started_hosts.contains(status.identity.name))
        remnants_[status.identity.name].is_unconfirmed = true;
    }
    std::erase_if(*daemons, std::not_fn(has_joined));
    if (should_wait)
      std::ignore = wait_until_up(*client, daemons->size(), {.stall_timeout = kReattachTimeout});

    const Result<ShutdownReport> report = client->shut_down(stop_policy_, kShutdownTimeout);
    if (!report) return forward_error(report);
    const Result<NameSet> unconfirmed = NameSet::parse(report->unconfirmed_nodes);
    const Result<NameSet> unresolved = NameSet::parse(report->unresolved_nodes);
    unresolved_paths_ = report->unresolved_paths;
    if (plan_.kind == SessionKind::kSimulated) return {};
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

  void shut_down_without_front_end() {
    kill_front_end(session_);
    if (!record_.plan && end_abandoned_front_end(tag_)) {
      remnants_[kUnknownNodes] = {.is_unconfirmed = true, .is_removed = true};
      return;
    }
    const Status status = shut_down_with_new_front_end();
    if (status || stop_policy_ == StopPolicy::kKeepHolders) return;
    print_diagnostic("cannot end the session through a front end: " + status.error().message);
    if (plan_.kind != SessionKind::kFrontEndOnly) {
      for (const std::string& host : plan_.hosts) remnants_[host].is_unconfirmed = true;
      return;
    }
    // As on a full disk, the daemons of the saved roster get their exits directly. Only a front end can tell
    // whether that roster is complete.
    remnants_[kUnknownNodes].is_unconfirmed = true;
    if (!key_) return;
    for (const DaemonIdentity& daemon : load_saved_daemons(session_))
      remnants_[daemon.name].daemons = {daemon};
  }

  // Only a front end can reach the daemons on other hosts, and make node servers resume their processes.
  Status shut_down_with_new_front_end() {
    if (Status removed = remove_stale_mount(session_); !removed) return removed;
    if (plan_.kind == SessionKind::kSimulated) return {};
    const bool is_roster_lost = !has_roster(session_, plan_);
    if (is_roster_lost && !has_saved_address()) return {};
    if (is_roster_lost && plan_.has_launcher()) return make_error(ENOENT, "its roster is lost");
    if (is_roster_lost && plan_.hosts.empty() && !session_.has_state(SavedState::kRoster)) return {};
    LaunchPlan plan = plan_;
    plan.mount_point.clear();
    // If the standby has taken over, the supervisor forwards this command to it.
    plan.should_restart = !plan.standby_host.empty();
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
    if (plan_.kind == SessionKind::kSimulated) return status;
    const std::string address = session_.load_state(SavedState::kAddress).value_or("");
    const std::string host = get_host_name();
    const bool is_tag_lost = has_lost_tag(session_);
    for (const DaemonIdentity& daemon : list_remaining_daemons()) {
      if (daemon.host != host) continue;
      const std::string lock_id = format_incarnation_lock_id(daemon.incarnation);
      if (daemon.role == Role::kNode) {
        end_lock_holders(lock_id, {SIGKILL});
        const uint64_t stop_session =
            process::find_stop_session(is_tag_lost ? 0 : daemon.incarnation)
                .value_or(process::get_stop_session(format_server_id(address, daemon.name)));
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
      std::ignore = end_session_processes(launch_tag_);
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
    visited_hosts_.insert(hosts.begin(), hosts.end());
    return stop_remote_daemons(session_, plan_, hosts, stop_policy_, has_unconfirmed_host(hosts))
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
    Status status =
        launch_tag_ == tag_ ? Status() : end_session_on_host(launch_tag_, stop_policy_, unresolved_paths_);
    return end_session_on_host(tag_, stop_policy_, unresolved_paths_).and_then([&] { return status; });
  }

  Status send_exits() {
    // This host is outside the network of a remote front end's daemons.
    const bool is_possible = plan_.kind != SessionKind::kSimulated && !plan_.has_remote_front_end() && key_;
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

  StopOutcome finish_shutdown() {
    if (plan_.kind == SessionKind::kSimulated) remnants_.clear();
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
    has_work ? save_record() : session_.clear_state();
    return outcome;
  }

  const SessionDirectory& session_;
  const StopPolicy stop_policy_;
  const std::string tag_ = get_session_tag(session_);
  const std::string launch_tag_ = get_launch_tag(session_);
  const Result<SessionKey> key_ = load_key(session_.find_key_file());
  LaunchRecord record_ = load_launch_record(session_);
  RemnantTable& remnants_ = record_.remnants;
  const LaunchPlan plan_ = record_.plan.value_or(LaunchPlan{.kind = SessionKind::kFrontEndOnly});
  // The observations of this call.
  bool is_continuation_ = false;  // An earlier call has shut down the tree.
  Names cleaned_hosts_;           // An agent has ended their daemons, and resumed what those left stopped.
  Names released_hosts_;          // No longer in the job, whose processes there have ended.
  Names visited_hosts_;
  Names unreached_daemons_;
  MessagesByName login_errors_;
  AllocationState allocation_ = AllocationState::kActive;
  std::vector<std::string> unresolved_paths_;
};

}  // namespace

Result<StopOutcome> stop_session(const SessionDirectory& session, StopPolicy stop_policy) {
  return check_same_release(session).and_then([&] { return SessionShutdown(session, stop_policy).run(); });
}

Result<StopOutcome> undo_launch(const SessionDirectory& session) {
  Result<StopOutcome> outcome = SessionShutdown(session, StopPolicy::kKeepHolders).run();
  const auto keys = process::list_stopped_processes(process::get_stop_session(get_session_tag(session)));
  if (keys && !keys->empty()) {
    print_diagnostic(fmt::format(
        "{} processes that the previous session stopped stay stopped until `tgfs down`", keys->size()));
  }
  return outcome;
}

Status hand_over_stops(const SessionDirectory& session) {
  const StopHolder successor{process::get_stop_session(get_session_tag(session))};
  // A node server that was started by hand has no tag.
  if (load_launch_record(session).plan.value_or(LaunchPlan{}).kind == SessionKind::kLocal &&
      !has_lost_tag(session)) {
    for (const DaemonIdentity& daemon : load_saved_daemons(session)) {
      end_lock_holders(format_incarnation_lock_id(daemon.incarnation), {SIGKILL});
      const auto previous = process::find_stop_session(daemon.incarnation);
      if (Status adopted = previous ? process::adopt_stops(*previous, successor) : Status(); !adopted)
        return adopted;
    }
  }
  return process::adopt_stops(process::get_stop_session(get_launch_tag(session)), successor);
}

std::string explain_unresolved_stops(const StopOutcome& outcome) {
  return fmt::format(
      "left {}{} stopped, because the stop may be another program's or a debugger's; `tgfs down --resume` "
      "resumes them, or `kill -CONT` on a host that tgfs has not launched",
      outcome.unresolved_paths.empty() ? "processes" : outcome.unresolved_paths,
      outcome.unresolved_nodes.empty() ? "" : " on " + outcome.unresolved_nodes);
}

std::string explain_pending_nodes(const std::string& pending_nodes) {
  return fmt::format(
      "the session's state is kept for {0}; run `tgfs down` when they are reachable, or give them up with "
      "`tgfs remove '{0}'`",
      pending_nodes);
}

Status remove_stale_mount(const SessionDirectory& session) {
  const std::string mount_point = session.load_state(SavedState::kMountPoint).value_or("");
  return mount_point.empty() ? Status{} : remove_dead_mount(mount_point);
}

}  // namespace tgfs
