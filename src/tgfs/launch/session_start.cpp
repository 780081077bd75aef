#include "tgfs/launch/session_start.h"

#include <set>

#include "base/common/host_name.h"
#include "base/common/thread_pool.h"
#include "base/sets/name_set.h"
#include "client/client.h"
#include "provider/process/capture/user_mode_timer.h"
#include "provider/process/polling.h"
#include "provider/simulated/workload.h"
#include "runtime/session/private_file.h"
#include "tgfs/launch/agent.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/interruption.h"
#include "tgfs/launch/remote_front_end.h"
#include "tgfs/launch/remote_launch.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/session_repair.h"
#include "tgfs/launch/session_stop.h"

namespace tgfs {
namespace {

constexpr Duration kRecoveryStallTimeout = std::chrono::seconds(3);
// Without a roster, a daemon below a relay joins only after it has missed its parent for up to 8 s.
constexpr Duration kRejoinStallTimeout = std::chrono::seconds(12);

// Returns the daemons that are still not up.
Result<MessagesByName> wait_for_roster(const SessionDirectory& session, std::optional<size_t> daemon_count,
                                       Duration stall_timeout) {
  Result<AdminClient> client = AdminClient::connect(session.get_path());
  if (!client) return forward_error(client);
  const Result<bool> is_complete = wait_until_up(*client, daemon_count, {.stall_timeout = stall_timeout});
  if (!is_complete) return forward_error(is_complete);
  if (*is_complete) return MessagesByName{};
  return client->get_topology().map(describe_unhealthy_daemons);
}

Result<MessagesByName> start_simulation(const SessionDirectory& session, const LaunchPlan& plan) {
  const DaemonOptions options = make_local_daemon_options(session, plan, DaemonMode::kSimulation);
  const auto daemons = plan_simulated_daemons(plan, options);
  if (!daemons) return forward_error(daemons);
  if (const auto address = start_daemon(get_session_tag(session), options); !address)
    return forward_error(address);
  return wait_for_roster(session, daemons->size(), kLocalStallTimeout);
}

// On a saturated host, the forks and execs of a daemon take about 25 ms, so those of the two overlap.
Result<MessagesByName> start_local_daemons(const SessionDirectory& session, const LaunchPlan& plan) {
  if (const std::string warning = explain_ptrace_restriction(); !warning.empty())
    print_diagnostic("warning: " + warning);
  get_background_threads().submit_job(process::prepare_user_mode_timers);
  const DaemonOptions front_end_options = make_local_daemon_options(session, plan, DaemonMode::kFrontEnd);
  DaemonOptions node_options = make_local_daemon_options(session, plan, DaemonMode::kNode);
  node_options.join_timeout = std::max(plan.timeout, kDefaultLaunchTimeout);
  StartingDaemon front_end(get_session_tag(session), format_daemon_arguments(front_end_options));
  StartingDaemon node(get_session_tag(session), format_daemon_arguments(node_options));
  if (const auto address = wait_for_daemon(front_end, front_end_options); !address)
    return forward_error(address);
  node.send_input("\n");
  if (const auto address = wait_for_daemon(node, node_options); !address) {
    const Error& error = address.error();
    if (!error.message.starts_with("cannot join")) return forward_error(address);
    return make_error(error.code, "{}; `ulimit -n` or `ulimit -u` may be too low, or else raise --timeout",
                      error.message);
  }
  return wait_for_roster(session, 1, kLocalStallTimeout);
}

Result<RemoteStart> start_nodes(const SessionDirectory& session, const LaunchPlan& plan,
                                const std::string& address) {
  if (plan.has_launcher()) return start_remote_daemons(session, plan, address);
  if (plan.kind == SessionKind::kSimulated)
    return start_simulation(session, plan).map([](const MessagesByName& failures) {
      return RemoteStart{failures};
    });
  const Result<Workload> workload = plan.workload_text ? parse_workload(*plan.workload_text) : Workload{};
  if (!workload) return make_error(EINVAL, "--workload: {}", workload.error().message);
  return {};
}

// The record precedes the new ID, so that no interruption loses the previous one.
Status create_session(const SessionDirectory& session, const StartRequest& request) {
  LaunchRecord record = request.record;
  record.plan = request.plan;
  record.own_host = get_host_name();
  const std::string previous_id = session.load_session_id();
  // Such a directory was a standby's, or has lost its record, so that session may go on elsewhere.
  const bool may_be_running = session.has_state(SavedState::kAddress);
  if (Status ended = may_be_running ? end_session_processes(previous_id) : Status(); !ended) return ended;
  // The daemons of `tgfs sim join` become part of the session.
  const Result<std::string> session_id =
      has_session_processes(previous_id) ? previous_id : generate_session_id();
  if (!session_id) return forward_error(session_id);
  record.session_id = *session_id;
  if (previous_id != *session_id && !may_be_running) record.previous_session_id = previous_id;
  Status status = previous_id.empty() ? session.save_session_id(*session_id) : Status();
  if (status) status = save_launch_record(session, record);
  if (status && !previous_id.empty() && previous_id != *session_id) {
    status = session.save_session_id(*session_id).and_then([&] {
      return adopt_tagged_stops(previous_id, *session_id);
    });
  }
  if (!status || !request.key) return status;
  return write_private_file(session.get_key_path(), format_key(*request.key), IfExists::kReplace)
      .and_then([&] { return session.save_state(SavedState::kKeyFile, request.key_file); });
}

// Two node servers on one host would present each process twice, and send it each signal twice.
Status remove_aliases(const SessionDirectory& session, const MessagesByName& aliases) {
  print_diagnostic("leaving out:" + format_messages(aliases));
  HostList hosts;
  for (const auto& [alias, message] : aliases) hosts.push_back(alias);
  LaunchRecord record = load_launch_record(session);
  const Result<RemoteStop> stopped =
      stop_remote_daemons(session, record, "", hosts, StopPolicy::kKeepHolders, kDefaultLaunchTimeout);
  if (!stopped) return forward_error(stopped);
  if (!stopped->errors.empty())
    return make_error(EBUSY, "cannot end a host's second node server:{}", format_messages(stopped->errors));
  Result<AdminClient> client = AdminClient::connect(session.get_path());
  const auto topology = client.and_then([](AdminClient& value) { return value.get_topology(); });
  if (!topology) return forward_error(topology);
  HostList names = hosts;
  for (const std::string& host : hosts) {
    if (std::ranges::count(*topology, get_relay_name(host),
                           [](const DaemonStatus& daemon) { return daemon.identity.name; }) > 0)
      names.push_back(get_relay_name(host));
  }
  // The front end refuses until it has noticed their exit.
  Status status;
  process::wait_until(kRecoveryStallTimeout, [&] {
    status = client->remove_daemons(fold_names(names));
    return status || status.error().code != EBUSY;
  });
  const auto is_alias = [&](const std::string& host) { return aliases.contains(host); };
  if (record.plan) std::erase_if(record.plan->hosts, is_alias);
  std::erase_if(record.started_hosts, is_alias);
  record.aliases.insert(record.aliases.end(), hosts.begin(), hosts.end());
  return status.and_then([&] { return save_launch_record(session, record); });
}

Result<MessagesByName> start_daemons(const SessionDirectory& session, const StartRequest& request) {
  const LaunchPlan& plan = request.plan;
  if (const Status created = create_session(session, request); !created) return forward_error(created);
  if (plan.kind == SessionKind::kLocal) return start_local_daemons(session, plan);
  const Result<std::string> address = start_front_end(session, plan);
  if (!address) return forward_error(address);
  // The forwarder must know both front ends. Otherwise the standby gets the record of a finished launch.
  Result<MessagesByName> failures;
  if (plan.has_remote_front_end()) {
    failures = start_standby(session, plan, *address);
    if (const Status status = failures.and_then([&](const auto&) { return start_forwarder(session, plan); });
        !status)
      return forward_error(status);
  }
  Result<RemoteStart> started = start_nodes(session, plan, *address);
  if (!started) return forward_error(started);
  if (started->aliases.empty()) {
    failures->merge(started->failures);
    return failures;
  }

  // Starting again keeps the second name off the roster, and its relay out of the tree.
  print_diagnostic("leaving out:" + format_messages(started->aliases));
  if (const auto stopped = undo_launch(session); !stopped) return forward_error(stopped);
  StartRequest reduced = request;
  std::erase_if(reduced.plan.hosts, [&](const std::string& host) { return started->aliases.contains(host); });
  for (const auto& [alias, message] : started->aliases) reduced.record.aliases.push_back(alias);
  return start_daemons(session, reduced);
}

// A daemon's first operation takes page faults in its program, which may be on a shared file system. This
// read, which touches no job, spares the user's first read most of them.
void warm_up_daemons(const SessionDirectory& session) {
  std::ignore = client::Session::connect(session.get_path()).and_then([](client::Session&& client) {
    return client.read_file("nodes/@all:timeout=500ms/system/version");
  });
}

// The last step of each `tgfs up`: starts what is missing, unless that has just failed, and prints the
// summary. Returns EHOSTUNREACH if no node server is up.
Result<ExitStatus> complete_session(const SessionDirectory& session, const LaunchPlan& plan,
                                    std::string_view event, MessagesByName failures) {
  const auto counters = AdminClient::connect(session.get_path()).and_then([](AdminClient client) {
    return client.get_counters();
  });
  if (!counters) return forward_error(counters);
  const HealthCounts nodes = get_health_counts(*counters, Role::kNode);
  if (nodes.up_count == 0 && plan.kind != SessionKind::kFrontEndOnly) {
    return make_error(EHOSTUNREACH, "no node server is up:{}", format_messages(failures));
  }
  Result<MessagesByName> missing =
      failures.contains(kStandbyName) ? MessagesByName() : start_missing_daemons(session, plan);
  if (!missing) return forward_error(missing);
  failures.merge(*missing);
  std::string summary = fmt::format("{} session {}: {} of {} nodes up", event, session.get_path(),
                                    nodes.up_count, nodes.get_total());
  if (!plan.mount_point.empty()) summary += ", mounted on " + plan.mount_point;
  for (const RemoteFrontEnd& front_end : load_launch_record(session).front_ends) {
    const bool is_standby = front_end.host == plan.standby_host;
    if (!front_end.address.empty() && !(is_standby && failures.contains(kStandbyName)))
      summary += fmt::format("\n{}: {}:{}", is_standby ? "standby" : "front_end", front_end.host,
                             front_end.directory);
  }
  if (plan.kind == SessionKind::kFrontEndOnly) {
    summary += fmt::format("\naddress: {}\nkey_file: {}",
                           session.load_state(SavedState::kAddress).value_or(""), session.find_key_file());
  }
  if (const Status written = write_output(summary + "\n"); !written) return forward_error(written);
  if (!failures.empty()) print_diagnostic("continuing without:" + format_messages(failures));
  return get_exit_status(failures.empty());
}

bool has_option(const StartRequest& request, std::string_view name) {
  return std::ranges::count(request.given_options, name) > 0;
}

Status check_same_options(const SessionDirectory& session, const LaunchPlan& saved,
                          const StartRequest& request) {
  LaunchPlan requested = request.plan;
  for (const std::string& alias : load_launch_record(session).aliases) std::erase(requested.hosts, alias);
  // Slurm takes a failed node out of a `--no-kill` job.
  const std::set<std::string> saved_hosts(saved.hosts.begin(), saved.hosts.end());
  if (requested.remote.has_allocation() && !has_option(request, "--hosts") &&
      !has_option(request, "--hostfile") &&
      std::ranges::all_of(requested.hosts,
                          [&](const std::string& host) { return saved_hosts.contains(host); }))
    requested.hosts = saved.hosts;
  std::vector<std::string_view> options = find_changed_options(saved, requested, request.given_options);
  const Result<SessionKey> key = load_key(session.find_key_file());
  if (request.key && key && *key != *request.key) options.emplace_back("--key-file");
  if (options.empty()) return {};
  return make_error(EBUSY,
                    "the session in {} has other options ({}); continue it with a plain "
                    "`tgfs up`, or end it with `tgfs down`",
                    session.get_path(), fmt::join(options, ", "));
}

Result<ExitStatus> reattach_daemons(const SessionDirectory& session, const LaunchPlan& plan,
                                    const StartRequest& request) {
  const auto report_recovery = [&](const MessagesByName& failures) {
    return complete_session(session, plan, "recovered", failures);
  };
  const bool needs_rejoin =
      !plan.has_remote_front_end() && !has_saved_roster(session) && plan.hosts.size() > plan.fan_out;
  const Duration stall_timeout = needs_rejoin ? kRejoinStallTimeout : kRecoveryStallTimeout;
  const Result<std::string> address = restart_front_end(session, plan);
  if (!address) return forward_error(address);
  Result<ExitStatus> status =
      update_launch_record(session, [&](LaunchRecord& record) {
        record.plan = plan;
      }).and_then([&] {
          return wait_for_roster(session, std::nullopt, stall_timeout);
        }).and_then(report_recovery);
  if (status || status.error().code != EHOSTUNREACH || !request.plan.has_launcher()) return status;
  // New node servers take over the processes that the old ones stopped. This front end may be the standby.
  const auto topology = AdminClient::connect(session.get_path()).and_then([](AdminClient client) {
    return client.get_topology();
  });
  if (!topology) return forward_error(topology);
  return start_remote_daemons(session, plan, topology->front().identity.address)
      .and_then([&](const RemoteStart& started) {
        return (started.aliases.empty() ? Status() : remove_aliases(session, started.aliases)).and_then([&] {
          return report_recovery(started.failures);
        });
      });
}

Status restore_missing_key(const SessionDirectory& session, const StartRequest& request) {
  if (!request.key || load_key(session.find_key_file())) return {};
  return write_private_file(session.get_key_path(), format_key(*request.key), IfExists::kReplace);
}

// Returns the saved `plan` with the options that each `tgfs up` decides.
LaunchPlan apply_launch_options(const SessionDirectory& session, LaunchPlan plan,
                                const StartRequest& request) {
  plan.should_restart = request.plan.should_restart || !plan.standby_host.empty();
  plan.timeout = request.plan.timeout;
  if (!request.plan.has_launcher()) return plan;
  const RemoteSettings saved = std::exchange(plan.remote, request.plan.remote);
  if (std::getenv("TGFS_SSH_COMMAND") == nullptr && !has_option(request, "--ssh-command"))
    plan.remote.ssh_command = saved.ssh_command;
  if (load_launch_record(session).has_remote_tgfs_option && !has_option(request, "--remote-tgfs"))
    plan.remote.tgfs_path = saved.tgfs_path;
  return plan;
}

// Takes back the daemons of a crashed front end. Returns EHOSTUNREACH if no node server answers.
Result<ExitStatus> recover_session(const SessionDirectory& session, LaunchPlan plan,
                                   const StartRequest& request) {
  Status checked = check_same_options(session, plan, request);
  if (checked) checked = restore_missing_key(session, request);
  if (checked && !has_roster(session, plan) && !plan.hosts.empty()) {
    // The node servers of the lost roster may have stopped processes.
    checked = update_launch_record(session, [&](LaunchRecord& record) {
      for (const std::string& host : plan.hosts) record.remnants[host].is_unconfirmed = true;
    });
  }
  if (!checked) return forward_error(checked);
  // The plan lacks the mount of a front end that was started with `tgfsd`.
  const std::string saved_mount_point = session.load_state(SavedState::kMountPoint).value_or("");
  if (plan.mount_point.empty()) plan.mount_point = saved_mount_point;
  if (!request.plan.mount_point.empty()) plan.mount_point = request.plan.mount_point;
  Result<ExitStatus> status =
      reattach_daemons(session, apply_launch_options(session, plan, request), request);
  if (status) return status;
  const bool has_peer = load_launch_record(session).find_peer().has_value();
  kill_front_end(session);
  std::ignore = kill_tagged_front_ends(get_session_tag(session));
  if (remove_stale_mount(session))
    std::ignore = session.save_state(SavedState::kMountPoint, saved_mount_point);
  const std::string remedy =
      has_peer && status.error().code == ETIMEDOUT
          ? fmt::format("; if the other front end's host is gone, first run `tgfs remove {}`", kStandbyName)
          : "";
  return make_error(status.error().code,
                    "{}\nthe session in {} is kept; continue it with `tgfs up`, or end it with `tgfs down`{}",
                    status.error().message, session.get_path(), remedy);
}

// Returns the plan of the session that a crashed front end has left.
std::optional<LaunchPlan> find_previous_plan(const SessionDirectory& session, const LaunchPlan& requested) {
  const LaunchRecord record = load_launch_record(session);
  if (record.plan || !(has_saved_roster(session) || session.has_state(SavedState::kForwarded)))
    return record.plan;
  // The user has started that front end with `tgfsd`.
  return requested.kind == SessionKind::kFrontEndOnly ? requested
                                                      : LaunchPlan{.kind = SessionKind::kFrontEndOnly};
}

bool can_recover(const SessionDirectory& session, const LaunchPlan& plan) {
  if (!session.has_state(SavedState::kAddress) || load_launch_record(session).shutdown) return false;
  if (session.has_state(SavedState::kForwarded) && !plan.has_remote_front_end()) return false;
  if (plan.is_single_host() && plan.standby_host.empty())
    return has_session_processes(get_session_tag(session));
  if (!plan.remote.has_allocation()) return true;
  const Result<RunningJob> job = query_running_job(plan.remote.allocation, kStateQueryTimeout);
  if (!job) return query_allocation_state(plan.remote.allocation) != AllocationState::kEnded;
  // A requeue has ended the session's run if the start time differs.
  const std::string start_time = load_launch_record(session).job_start_time;
  return start_time.empty() || start_time == job->start_time;
}

// Ends no daemon. A script that runs `tgfs up` after a crash finds that the supervisor has done the work.
// Returns `refusal` if there is none.
Result<ExitStatus> repair_running_session(const SessionDirectory& session, const StartRequest& request,
                                          const Error& refusal) {
  LaunchRecord record = load_launch_record(session);
  const LaunchPlan plan = record.plan.value_or(LaunchPlan{.kind = SessionKind::kFrontEndOnly});
  if (!needs_repair(session, request.plan.standby_host)) return tl::unexpected(refusal);
  Status status = check_same_options(session, plan, request);
  if (!request.plan.mount_point.empty() && request.plan.mount_point != plan.mount_point)
    status = tl::unexpected(refusal);
  if (status && record.is_standby_removed && !request.plan.standby_host.empty()) {
    record.is_standby_removed = false;
    status = save_launch_record(session, record);
  }
  const LaunchPlan launch_plan = apply_launch_options(session, plan, request);
  Result<ExitStatus> result =
      status.and_then([&] { return start_missing_front_end(session, launch_plan); })
          .and_then([&] { return wait_for_roster(session, std::nullopt, kRecoveryStallTimeout); })
          .and_then([&](const MessagesByName& failures) {
            return complete_session(session, launch_plan, "recovered", failures);
          });
  if (result) session.remove_state(SavedState::kReplacement);
  if (result || result.error().code != EHOSTUNREACH) return result;
  return make_error(EBUSY, "{}\n{}", result.error().message, refusal.message);
}

// Whether a new session may replace the one whose recovery has ended with `error`.
bool is_session_lost(const LaunchPlan& plan, const Error& error) {
  return error.code == ESHUTDOWN || (error.code == EHOSTUNREACH && plan.is_single_host());
}

}  // namespace

Status check_no_front_end(const SessionDirectory& session) {
  if (const std::optional<pid_t> pid = find_live_front_end(session)) {
    return make_error(EBUSY,
                      "a session is already running in {} (front end PID {}); end it with `tgfs down`, or "
                      "choose another with --session",
                      session.get_path(), *pid);
  }
  if (!session.has_lock_file() && AdminClient::connect(session.get_path()))
    return make_error(EBUSY, "a session is already running in {}; end it with `tgfs down`",
                      session.get_path());
  return {};
}

bool needs_repair(const SessionDirectory& session, const std::string& standby_option) {
  const LaunchRecord record = load_launch_record(session);
  return (record.plan && session.has_state(SavedState::kReplacement)) ||
         (record.is_standby_removed && !standby_option.empty()) || has_missing_daemons(session);
}

Result<ExitStatus> start_session(const SessionDirectory& session, StartRequest request) {
  const auto lock = session.acquire_launch_lock(Duration::zero());
  if (!lock) return forward_error(lock);
  if (const Status vacancy = check_no_front_end(session); !vacancy) {
    Result<ExitStatus> status = repair_running_session(session, request, vacancy.error());
    // The supervisor may have given up meanwhile.
    if (status || !check_no_front_end(session)) return status;
  }
  const Status is_free =
      check_same_release(session)
          .and_then([&] { return check_not_copy(session); })
          .and_then([&] { return remove_stale_mount(session); })
          .and_then([&] { return end_deleted_sessions(session, StopPolicy::kResumeProven); })
          .map([](bool /*was_found*/) {});
  if (!is_free) return forward_error(is_free);
  catch_interruptions();

  Result<MessagesByName> standby_failures;
  if (!request.plan.standby_directory.empty() && !request.plan.has_remote_front_end() &&
      !find_previous_plan(session, request.plan)) {
    standby_failures = restore_from_standby(session, request.plan);
    if (!standby_failures) return forward_error(standby_failures);
  }
  if (const std::optional<LaunchPlan> previous_plan = find_previous_plan(session, request.plan)) {
    if (can_recover(session, *previous_plan)) {
      Result<ExitStatus> status = recover_session(session, *previous_plan, request);
      if (status || !is_session_lost(*previous_plan, status.error())) return status;
    }
    const Status ended =
        restore_missing_key(session, request).and_then([&] { return end_previous_session(session); });
    if (!ended) return forward_error(ended);
  }

  if (request.plan.has_remote_front_end()) request.record.origin = format_origin(session);
  Result<MessagesByName> started = start_daemons(session, request);
  if (!started && started.error().code == EALREADY && !request.record.origin.empty()) {
    const Result<bool> is_restored = undo_launch(session).and_then(
        [&](const StopOutcome& /*outcome*/) { return restore_from_front_end(session, request.plan); });
    if (!is_restored) return forward_error(is_restored);
    if (*is_restored)
      return recover_session(session, load_launch_record(session).plan.value_or(request.plan), request);
    request.record.origin.clear();
    started = start_daemons(session, request);
  }
  Result<ExitStatus> status = started.and_then([&](MessagesByName failures) {
    failures.merge(*standby_failures);
    warm_up_daemons(session);
    return complete_session(session, request.plan, "started", failures);
  });
  if (!status) {
    const Result<StopOutcome> stopped = undo_launch(session);
    if (!stopped) print_diagnostic(stopped.error().message + "; run `tgfs down`");
    if (stopped && !stopped->pending_nodes.empty())
      print_diagnostic(explain_pending_nodes(stopped->pending_nodes));
  }
  return status;
}

}  // namespace tgfs
