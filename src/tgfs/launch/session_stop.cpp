#include "tgfs/launch/session_stop.h"

#include <csignal>
#include <set>

#include "base/common/host_name.h"
#include "base/sets/name_set.h"
#include "protocol/overlay/roster.h"
#include "provider/process/stop_table.h"
#include "runtime/session/dead_mount.h"
#include "tgfs/command/command.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/exit_delivery.h"
#include "tgfs/launch/launch_record.h"
#include "tgfs/launch/node_removal.h"
#include "tgfs/launch/remote_launch.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/shutdown_record.h"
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

class SessionShutdown {
 public:
  SessionShutdown(const SessionDirectory& session, StopPolicy stop_policy)
      : session_(session), stop_policy_(stop_policy) {
    std::optional<LaunchPlan> saved_plan = load_plan(session);
    has_plan_ = saved_plan.has_value();
    plan_ = std::move(saved_plan).value_or(LaunchPlan{.kind = SessionKind::kFrontEndOnly});
  }

  Result<StopOutcome> run() {
    if (const Status status = shut_down_tree(); !status) return forward_error(status);
    // Without the record, as on a full disk, a further call starts again from the roster.
    if (has_plan_ || has_saved_roster(session_)) save_record();
    kill_front_end(session_);
    for (const std::string& mount_point : end_mount_processes(tag_))
      std::ignore = remove_dead_mount(mount_point);
    std::ignore = remove_stale_mount(session_);
    // Each step runs even if an earlier one has failed. A front end that was starting may have mounted since.
    for (const Status& status : {end_unconfirmed_local_daemons(), log_in_to_hosts(), end_local_processes(),
                                 remove_stale_mount(session_)}) {
      if (!status) return forward_error(status);
    }
    return send_exits().map([this] { return finish_shutdown(); });
  }

 private:
  Status shut_down_tree() {
    bool was_any_stopped = continue_session_processes(tag_);
    if (launch_tag_ != tag_) was_any_stopped |= continue_session_processes(launch_tag_);
    Status status = request_shutdown(was_any_stopped && plan_.kind != SessionKind::kSimulated);
    if (!status) {
      if (Status is_local = check_front_end_is_local(session_); !is_local) return is_local;
      if (load_record()) return {};
      kill_front_end(session_);
      if (!has_plan_ && end_abandoned_front_end(tag_)) {
        unconfirmed_nodes_ = removed_nodes_ = {kUnknownNodes};
      } else if (const Status replaced = shut_down_with_new_front_end();
                 !replaced && stop_policy_ != StopPolicy::kKeepHolders) {
        print_diagnostic("cannot end the session through a front end: " + replaced.error().message);
        unconfirmed_nodes_.insert(plan_.hosts.begin(), plan_.hosts.end());
        if (plan_.kind == SessionKind::kFrontEndOnly) add_saved_daemons();
      }
    }
    // A host that never joined is probably dead, and would cost a timeout. But a saved roster can be
    // incomplete, and an unfinished launch leaves daemons that have yet to join.
    if (!status || !is_launch_finished(session_)) login_hosts_.insert(plan_.hosts.begin(), plan_.hosts.end());
    if (!has_saved_address()) login_hosts_.clear();
    add_removed_daemons();
    add_inherited_hosts();
    return {};
  }

  bool has_saved_address() const { return session_.has_state(SavedState::kAddress); }

  // Ends the daemons through the tree. With `should_wait`, first lets those that were out of contact come up.
  Status request_shutdown(bool should_wait) {
    Result<AdminClient> client = AdminClient::connect(session_.get_path());
    if (!client) return forward_error(client);
    auto daemons = client->get_topology(kProbeTimeout);
    if (!daemons) return forward_error(daemons);
    std::erase_if(*daemons, std::not_fn(has_joined));
    if (should_wait)
      std::ignore = wait_until_up(*client, daemons->size(), {.stall_timeout = kReattachTimeout});

    const Result<ShutdownReport> report = client->shut_down(stop_policy_, kShutdownTimeout);
    if (!report) return forward_error(report);
    const Result<NameSet> unconfirmed = NameSet::parse(report->unconfirmed_nodes);
    const Result<NameSet> unresolved = NameSet::parse(report->unresolved_nodes);
    unresolved_paths_ = report->unresolved_paths;
    for (const DaemonStatus& status : *daemons) {
      const DaemonIdentity& daemon = status.identity;
      const bool is_node = daemon.role == Role::kNode;
      joined_daemons_.insert(daemon.name);
      if (is_node) login_hosts_.insert(daemon.name);
      if (is_node && unconfirmed && unconfirmed->contains(daemon.name)) {
        unconfirmed_nodes_.insert(daemon.name);
      } else if (is_node && unresolved && unresolved->contains(daemon.name)) {
        unresolved_nodes_.insert(daemon.name);
      } else if (is_node) {
        continue;
      }
      unconfirmed_daemons_.push_back(daemon);
    }
    return {};
  }

  // Only a front end can reach the daemons on other hosts, and make node servers resume their processes.
  Status shut_down_with_new_front_end() {
    if (Status removed = remove_stale_mount(session_); !removed) return removed;
    if (plan_.kind == SessionKind::kSimulated) return {};
    const bool is_roster_lost = !has_saved_roster(session_);
    if (is_roster_lost && !has_saved_address()) return {};
    if (is_roster_lost && plan_.has_launcher()) return make_error(ENOENT, "its roster is lost");
    if (is_roster_lost && plan_.hosts.empty() && !session_.has_state(SavedState::kRoster)) return {};
    LaunchPlan plan = plan_;
    plan.mount_point.clear();
    if (const auto address = restart_front_end(session_, plan); !address) return forward_error(address);
    if (is_roster_lost) {
      // Only the daemons that join again are known.
      unconfirmed_nodes_ = removed_nodes_ = {kUnknownNodes};
      if (Result<AdminClient> client = AdminClient::connect(session_.get_path()))
        std::ignore = wait_until_up(*client, SIZE_MAX, {.stall_timeout = kRejoinTimeout});
    }
    return request_shutdown(/*should_wait=*/true);
  }

  // Without a front end, as on a full disk, the daemons of the saved roster get their exits directly. Only a
  // front end can tell whether that roster is complete.
  void add_saved_daemons() {
    unconfirmed_nodes_ = {kUnknownNodes};
    if (key_) unconfirmed_daemons_ = load_saved_daemons(session_);
  }

  // A removed node cannot confirm the shutdown, and may have stopped processes before it became silent.
  void add_removed_daemons() {
    for (const DaemonIdentity& daemon : removed_daemons_) {
      if (joined_daemons_.contains(daemon.name)) continue;
      if (daemon.role == Role::kNode) removed_nodes_.insert(daemon.name);
      if (!daemon.address.empty()) unconfirmed_daemons_.push_back(daemon);
    }
    unconfirmed_nodes_.insert(removed_nodes_.begin(), removed_nodes_.end());
  }

  void add_inherited_hosts() {
    for (const std::string& host : launch_record_.inherited_hosts) {
      if (!joined_daemons_.contains(host)) unconfirmed_nodes_.insert(host);
    }
  }

  // Returns false if the tree has yet to be shut down.
  bool load_record() {
    std::optional<ShutdownRecord> record = load_shutdown_record(session_);
    if (!record || std::ranges::count(record->unconfirmed_nodes, kUnknownNodes) >
                       std::ranges::count(record->removed_nodes, kUnknownNodes))
      return false;
    login_hosts_.insert(record->login_hosts.begin(), record->login_hosts.end());
    unconfirmed_nodes_.insert(record->unconfirmed_nodes.begin(), record->unconfirmed_nodes.end());
    removed_nodes_.insert(record->removed_nodes.begin(), record->removed_nodes.end());
    unconfirmed_daemons_ = std::move(record->unconfirmed_daemons);
    unresolved_nodes_.insert(record->unresolved_nodes.begin(), record->unresolved_nodes.end());
    is_continuation_ = true;
    return true;
  }

  void save_record() const {
    std::ignore = save_shutdown_record(
        session_, {stop_policy_, list_names(login_hosts_), list_names(unconfirmed_nodes_),
                   list_names(removed_nodes_), unconfirmed_daemons_, list_names(unresolved_nodes_)});
  }

  // Also finds those that have no readable tag, such as daemons that the user has started with `tgfsd`.
  Status end_unconfirmed_local_daemons() {
    Status status;
    if (plan_.kind == SessionKind::kSimulated) return status;
    const std::string address = session_.load_state(SavedState::kAddress).value_or("");
    const std::string host = get_host_name();
    const bool is_tag_lost = has_lost_tag(session_);
    for (const DaemonIdentity& daemon : unconfirmed_daemons_) {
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
    if (!paths.empty()) unresolved_nodes_.insert(node);
    if (paths.empty() && is_continuation_) unresolved_nodes_.erase(node);
  }

  bool needs_cleanup(const std::string& host) const {
    return (unconfirmed_nodes_.contains(host) || (is_continuation_ && unresolved_nodes_.contains(host))) &&
           !cleaned_hosts_.contains(host);
  }

  bool has_unconfirmed_host(const HostList& hosts) const {
    return std::ranges::any_of(hosts, std::bind_front(&SessionShutdown::needs_cleanup, this));
  }

  Status log_in_to_hosts() {
    HostList hosts = plan_.has_launcher() ? plan_.hosts : HostList{};
    std::erase_if(hosts, [this](const std::string& host) {
      return !login_hosts_.contains(host) && !needs_cleanup(host);
    });
    const bool has_own_allocation = plan_.kind == SessionKind::kSrun && !plan_.remote.has_allocation();
    // The agents of an unfinished launch could start a daemon after the login.
    if (plan_.kind == SessionKind::kSrun && (has_own_allocation || !is_launch_finished(session_)))
      std::ignore = end_session_processes(launch_tag_);
    Status status = has_own_allocation ? clean_hosts_in_new_allocation(hosts) : clean_hosts_of_job(hosts);
    if (status) login_hosts_.clear();
    return status;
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
        return !needs_cleanup(host) || removed_nodes_.contains(host) != is_removed;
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
    if (plan_.kind == SessionKind::kSimulated || !key_) unconfirmed_daemons_.clear();
    if (unconfirmed_daemons_.empty()) return {};
    return deliver_exits(unconfirmed_daemons_, *key_, stop_policy_, plan_.orphan_timeout)
        .map([this](std::vector<DaemonIdentity> daemons) { unreached_daemons_ = std::move(daemons); });
  }

  // Returns the nodes for which a further call could do more.
  Names select_pending_nodes() const {
    if (allocation_ == AllocationState::kEnded) return {};
    Names names = {kUnknownNodes};
    if (plan_.has_launcher()) names.insert(plan_.hosts.begin(), plan_.hosts.end());
    for (const DaemonIdentity& daemon : unreached_daemons_) names.insert(daemon.name);
    std::erase_if(names, [this](const std::string& name) {
      return !unconfirmed_nodes_.contains(name) || removed_nodes_.contains(name) ||
             cleaned_hosts_.contains(name) || released_hosts_.contains(name);
    });
    return names;
  }

  StopOutcome finish_shutdown() {
    if (plan_.kind == SessionKind::kSimulated) unconfirmed_nodes_.clear();
    if (is_continuation_)
      std::erase_if(unconfirmed_nodes_,
                    [this](const std::string& name) { return cleaned_hosts_.contains(name); });
    Names unreached_daemons;
    for (const DaemonIdentity& daemon : unreached_daemons_) unreached_daemons.insert(daemon.name);
    std::erase_if(unconfirmed_daemons_, [&](const DaemonIdentity& daemon) {
      return !unreached_daemons.contains(daemon.name) && !unresolved_nodes_.contains(daemon.name);
    });
    Names pending_nodes = select_pending_nodes();
    std::erase_if(login_errors_, [&](const auto& error) { return !pending_nodes.contains(error.first); });
    if (!login_errors_.empty())
      print_diagnostic("cannot end the session on:" + format_messages(login_errors_));
    StopOutcome outcome{fold_names(list_names(unconfirmed_nodes_)), fold_names(list_names(pending_nodes)),
                        fold_names(list_names(unreached_daemons)),
                        fold_names(list_names({unresolved_paths_.begin(), unresolved_paths_.end()})),
                        fold_names(list_names(unresolved_nodes_))};
    unconfirmed_nodes_ = std::move(pending_nodes);
    // No later call can reach a node on another host without a launcher.
    std::erase_if(unconfirmed_daemons_, [&](const DaemonIdentity& daemon) {
      return !plan_.has_launcher() && daemon.host != get_host_name() &&
             unresolved_nodes_.erase(daemon.name) > 0;
    });
    if (allocation_ == AllocationState::kEnded) unresolved_nodes_.clear();
    std::erase_if(unresolved_nodes_,
                  [this](const std::string& name) { return removed_nodes_.contains(name); });
    if (unconfirmed_nodes_.empty()) remove_session_record(session_);
    unconfirmed_nodes_.empty() && unresolved_nodes_.empty() ? session_.clear_state() : save_record();
    return outcome;
  }

  const SessionDirectory& session_;
  const StopPolicy stop_policy_;
  const std::string tag_ = get_session_tag(session_);
  const std::string launch_tag_ = get_launch_tag(session_);
  const LaunchRecord launch_record_ = load_launch_record(session_);
  const std::vector<DaemonIdentity> removed_daemons_ = load_removed_daemons(session_);
  const Result<SessionKey> key_ = load_key(session_.find_key_file());
  LaunchPlan plan_;
  bool has_plan_ = false;
  bool is_continuation_ = false;  // An earlier call has shut down the tree.
  Names joined_daemons_;
  Names cleaned_hosts_;   // An agent has ended their daemons, and resumed what those left stopped.
  Names released_hosts_;  // No longer in the job, whose processes there have ended.
  MessagesByName login_errors_;
  AllocationState allocation_ = AllocationState::kActive;
  std::vector<DaemonIdentity> unreached_daemons_;
  std::vector<std::string> unresolved_paths_;
  // As in ShutdownRecord.
  Names unresolved_nodes_;
  Names login_hosts_;
  Names unconfirmed_nodes_;
  Names removed_nodes_;
  std::vector<DaemonIdentity> unconfirmed_daemons_;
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
  if (load_plan(session).value_or(LaunchPlan{}).kind == SessionKind::kLocal && !has_lost_tag(session)) {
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
