#include "tgfs/launch/session_stop.h"

#include <csignal>
#include <set>

#include "base/common/host_name.h"
#include "base/sets/name_set.h"
#include "protocol/overlay/roster.h"
#include "provider/process/stop_record.h"
#include "runtime/session/dead_mount.h"
#include "tgfs/command/command.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/exit_delivery.h"
#include "tgfs/launch/launch_record.h"
#include "tgfs/launch/node_removal.h"
#include "tgfs/launch/remote_launch.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/shutdown_record.h"
#include "tgfs/launch/srun_launcher.h"
#include "tgfsd/node_name_lock.h"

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

// Whether another session has the tag, and so the daemons and the stop record. `session` may be a copy of it.
bool has_lost_tag(const SessionDirectory& session) {
  const std::string tag = load_launch_record(session).session_tag;
  return !tag.empty() && tag != get_launch_tag(session);
}

class SessionShutdown {
 public:
  SessionShutdown(const SessionDirectory& session, bool should_resume, bool is_new_session)
      : session_(session), should_resume_(should_resume), is_new_session_(is_new_session) {
    std::optional<LaunchPlan> saved_plan = load_plan(session);
    has_plan_ = saved_plan.has_value();
    plan_ = std::move(saved_plan).value_or(LaunchPlan{.kind = SessionKind::kFrontEndOnly});
  }

  Result<StopOutcome> run() {
    // The front end of an earlier release deletes the state that a further call would need.
    if (has_incompatible_roster(session_)) std::ignore = save_inherited_hosts(session_, plan_.hosts);
    if (const Status status = shut_down_tree(); !status) return forward_error(status);
    // Without the record, as on a full disk, a further call starts again from the roster.
    if (has_plan_ || has_saved_roster(session_)) save_record();
    kill_front_end(session_);
    std::ignore = remove_stale_mount(session_);
    end_unconfirmed_local_daemons();
    // Each step runs even if an earlier one has failed. A front end that was starting may have mounted since.
    for (const Status& status : {log_in_to_hosts(), end_local_processes(), remove_stale_mount(session_)}) {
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
      } else if (const Status replaced = shut_down_with_new_front_end(); !replaced && !is_new_session_) {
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

    const Result<std::string> unconfirmed_text = client->shut_down(should_resume_, kShutdownTimeout);
    if (!unconfirmed_text) return forward_error(unconfirmed_text);
    const Result<NameSet> unconfirmed = NameSet::parse(*unconfirmed_text);
    for (const DaemonStatus& status : *daemons) {
      const DaemonIdentity& daemon = status.identity;
      const bool is_node = daemon.role == Role::kNode;
      joined_daemons_.insert(daemon.name);
      if (is_node) login_hosts_.insert(daemon.name);
      if (is_node && !(unconfirmed && unconfirmed->contains(daemon.name))) continue;
      if (is_node) unconfirmed_nodes_.insert(daemon.name);
      unconfirmed_daemons_.push_back(daemon);
    }
    return {};
  }

  // Only a front end can reach the daemons on other hosts, and make node servers resume their processes.
  Status shut_down_with_new_front_end() {
    if (Status removed = remove_stale_mount(session_); !removed) return removed;
    if (plan_.kind == SessionKind::kSimulated) return {};
    // The daemons of another release cannot join. The attempt makes them resume their processes and exit,
    // which is the only way to reach those that were started by hand.
    const bool needs_attempt = plan_.kind == SessionKind::kFrontEndOnly && should_resume_;
    if (has_plan_ && has_incompatible_roster(session_) && !needs_attempt) {
      return plan_.is_single_host() ? Status() : make_error(EPROTO, "another release of tgfs has started it");
    }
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
    is_continuation_ = true;
    return true;
  }

  void save_record() const {
    std::ignore = save_shutdown_record(
        session_, {should_resume_, list_names(login_hosts_), list_names(unconfirmed_nodes_),
                   list_names(removed_nodes_), unconfirmed_daemons_});
  }

  // Also finds those that have no readable tag, such as daemons that the user has started with `tgfsd`.
  void end_unconfirmed_local_daemons() const {
    if (plan_.kind == SessionKind::kSimulated) return;
    const std::string address = session_.load_state(SavedState::kAddress).value_or("");
    const std::string host = get_host_name();
    const bool is_record_lost = has_lost_tag(session_);
    for (const DaemonIdentity& daemon : unconfirmed_daemons_) {
      if (daemon.host != host) continue;
      const std::string lock_id = format_incarnation_lock_id(daemon.incarnation);
      if (daemon.role == Role::kNode) {
        end_lock_holders(lock_id, {SIGKILL});
        process::StopRecord::find_record(is_record_lost ? 0 : daemon.incarnation)
            .value_or(process::StopRecord(format_server_id(address, daemon.name)))
            .discard(should_resume_);
      } else {
        // It ends its subtree when it gets the exit message.
        for (const auto& relay : find_lock_holders(lock_id)) relay->try_send_signal(SIGCONT);
      }
    }
  }

  bool needs_cleanup(const std::string& host) const {
    return unconfirmed_nodes_.contains(host) && !cleaned_hosts_.contains(host);
  }

  bool has_unconfirmed_host(const HostList& hosts) const {
    return std::ranges::any_of(hosts, std::bind_front(&SessionShutdown::needs_cleanup, this));
  }

  Status log_in_to_hosts() {
    HostList hosts = plan_.has_launcher() ? plan_.hosts : HostList{};
    std::erase_if(hosts, [this](const std::string& host) {
      return !login_hosts_.contains(host) && !needs_cleanup(host);
    });
    const bool has_own_allocation = plan_.kind == SessionKind::kSrun && plan_.remote.slurm_job.empty();
    // The agents of an unfinished launch could start a daemon after the login.
    if (plan_.kind == SessionKind::kSrun && (has_own_allocation || !is_launch_finished(session_)))
      std::ignore = end_session_processes(launch_tag_);
    Status status = has_own_allocation ? clean_hosts_in_new_allocation(hosts) : clean_hosts_of_job(hosts);
    if (status) login_hosts_.clear();
    return status;
  }

  // The end of the session's own allocation ends its daemons, but the stopped processes are not part of it.
  Status clean_hosts_in_new_allocation(const HostList& hosts) {
    if (is_new_session_ || !should_resume_) {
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
    const std::string& job_id = plan_.remote.slurm_job;
    if (job_id.empty() || !has_unconfirmed_host(hosts)) return clean_hosts(hosts);
    if (const Result<SlurmJob> job = query_slurm_job(job_id, kStateQueryTimeout)) {
      released_hosts_.insert(hosts.begin(), hosts.end());
      for (const std::string& host : job->hosts) released_hosts_.erase(host);
    }
    // srun refuses a whole step for one such host.
    if (plan_.kind == SessionKind::kSrun)
      std::erase_if(hosts, [this](const std::string& host) { return released_hosts_.contains(host); });
    return clean_hosts(hosts).map([&] {
      if (has_unconfirmed_host(hosts)) allocation_ = query_allocation_state(job_id);
    });
  }

  Status clean_hosts(const HostList& hosts) {
    if (hosts.empty()) return {};
    return stop_remote_daemons(session_, plan_, hosts,
                               should_resume_ ? StopPolicy::kResume : StopPolicy::kLeaveStopped,
                               has_unconfirmed_host(hosts))
        .map([&](const MessagesByName& errors) {
          for (const std::string& host : hosts) {
            if (!errors.contains(host)) cleaned_hosts_.insert(host);
            if (needs_cleanup(host)) login_errors_[host] = errors.at(host);
          }
        });
  }

  Status end_local_processes() const {
    // Suspended daemons can survive their step, and Slurm then never continues them. srun exits after them.
    if (plan_.kind == SessionKind::kSrun && allocation_ == AllocationState::kSuspended) return {};
    Status status = launch_tag_ == tag_ ? Status() : end_session_on_host(launch_tag_, should_resume_);
    return end_session_on_host(tag_, should_resume_).and_then([&] { return status; });
  }

  // Leaves the daemons that were not reached in `unconfirmed_daemons_`.
  Status send_exits() {
    if (plan_.kind == SessionKind::kSimulated || !key_) unconfirmed_daemons_.clear();
    if (unconfirmed_daemons_.empty()) return {};
    return deliver_exits(unconfirmed_daemons_, *key_, should_resume_, plan_.orphan_timeout)
        .map([this](std::vector<DaemonIdentity> daemons) { unconfirmed_daemons_ = std::move(daemons); });
  }

  // Returns the nodes for which a further call could do more.
  Names select_pending_nodes() const {
    if (allocation_ == AllocationState::kEnded) return {};
    Names names = {kUnknownNodes};
    if (plan_.has_launcher()) names.insert(plan_.hosts.begin(), plan_.hosts.end());
    for (const DaemonIdentity& daemon : unconfirmed_daemons_) names.insert(daemon.name);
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
    for (const DaemonIdentity& daemon : unconfirmed_daemons_) unreached_daemons.insert(daemon.name);
    Names pending_nodes = select_pending_nodes();
    std::erase_if(login_errors_, [&](const auto& error) { return !pending_nodes.contains(error.first); });
    if (!login_errors_.empty())
      print_diagnostic("cannot end the session on:" + format_messages(login_errors_));
    StopOutcome outcome{fold_names(list_names(unconfirmed_nodes_)), fold_names(list_names(pending_nodes)),
                        fold_names(list_names(unreached_daemons))};
    unconfirmed_nodes_ = std::move(pending_nodes);
    unconfirmed_nodes_.empty() ? session_.clear_state() : save_record();
    return outcome;
  }

  const SessionDirectory& session_;
  const bool should_resume_;
  const bool is_new_session_;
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
  Names released_hosts_;  // No longer in the Slurm job, whose processes there have ended.
  MessagesByName login_errors_;
  AllocationState allocation_ = AllocationState::kActive;
  // As in ShutdownRecord.
  Names login_hosts_;
  Names unconfirmed_nodes_;
  Names removed_nodes_;
  std::vector<DaemonIdentity> unconfirmed_daemons_;
};

Status save_stopped_processes(const process::StopRecord& record, const std::set<uint64_t>& keys) {
  for (const uint64_t key : keys) {
    if (Status saved = record.save_key(key, /*is_stopped=*/true); !saved) return saved;
  }
  return {};
}

}  // namespace

Result<StopOutcome> stop_session(const SessionDirectory& session, bool should_resume) {
  return SessionShutdown(session, should_resume, /*is_new_session=*/false).run();
}

Result<StopOutcome> undo_launch(const SessionDirectory& session) {
  const process::StopRecord record(get_session_tag(session));
  std::set<uint64_t> keys = record.load_keys();
  std::erase_if(keys, [](uint64_t key) { return !process::Process::reopen(key); });
  Result<StopOutcome> outcome =
      SessionShutdown(session, /*should_resume=*/keys.empty(), /*is_new_session=*/true).run();
  if (keys.empty()) return outcome;
  print_diagnostic(fmt::format(
      "{} processes that the previous session stopped stay stopped until `tgfs down`", keys.size()));
  return save_stopped_processes(record, keys).and_then([&] { return outcome; });
}

Status hand_over_stop_record(const SessionDirectory& session) {
  const process::StopRecord previous(get_launch_tag(session));
  const process::StopRecord next(get_session_tag(session));
  // A node server that was started by hand has no tag, and may have its own record.
  if (load_plan(session).value_or(LaunchPlan{}).kind == SessionKind::kLocal && !has_lost_tag(session)) {
    for (const DaemonIdentity& daemon : load_saved_daemons(session)) {
      end_lock_holders(format_incarnation_lock_id(daemon.incarnation), {SIGKILL});
      const auto record = process::StopRecord::find_record(daemon.incarnation);
      if (Status adopted = record ? next.adopt_record(*record) : Status(); !adopted) return adopted;
    }
  }
  if (previous.get_path() == next.get_path()) return {};
  return next.adopt_record(previous);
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
