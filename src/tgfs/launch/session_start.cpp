#include "tgfs/launch/session_start.h"

#include <sys/file.h>

#include "base/common/thread_pool.h"
#include "client/client.h"
#include "provider/process/capture/user_mode_timer.h"
#include "provider/simulated/workload.h"
#include "runtime/session/private_file.h"
#include "tgfs/launch/agent.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/interruption.h"
#include "tgfs/launch/remote_launch.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/session_stop.h"

namespace tgfs {
namespace {

constexpr Duration kRecoveryStallTimeout = std::chrono::seconds(3);

// Excludes a concurrent `tgfs up`, whose cleanup would end this one's daemons.
Result<FileDescriptor> acquire_launch_lock(const SessionDirectory& session) {
  const std::string path = session.get_path() + "/launch_lock";
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return make_system_error("cannot create " + path);
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_system_error("cannot lock " + path);
    return make_error(EBUSY, "another `tgfs up` is starting the session in {}", session.get_path());
  }
  if (const Status status = check_no_front_end(session); !status) return forward_error(status);
  return file;
}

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
  const DaemonOptions node_options = make_local_daemon_options(session, plan, DaemonMode::kNode);
  StartingDaemon front_end(get_session_tag(session), format_daemon_arguments(front_end_options));
  StartingDaemon node(get_session_tag(session), format_daemon_arguments(node_options));
  if (const auto address = wait_for_daemon(front_end, front_end_options); !address)
    return forward_error(address);
  node.send_input("\n");
  if (const auto address = wait_for_daemon(node, node_options); !address) return forward_error(address);
  return wait_for_roster(session, 1, kLocalStallTimeout);
}

Result<MessagesByName> start_daemons(const SessionDirectory& session, const StartRequest& request) {
  const LaunchPlan& plan = request.plan;
  Status saved = save_plan(session, plan);
  if (saved && request.key)
    saved = write_private_file(session.get_key_path(), format_key(*request.key), IfExists::kReplace);
  if (saved && request.key) saved = session.save_state(SavedState::kKeyFile, request.key_file);
  if (!saved) return forward_error(saved);
  if (plan.kind == SessionKind::kLocal) return start_local_daemons(session, plan);
  const Result<std::string> address = start_front_end(session, plan);
  if (!address) return forward_error(address);
  if (plan.kind == SessionKind::kFrontEndOnly) {
    const Result<Workload> workload = plan.workload_text ? parse_workload(*plan.workload_text) : Workload{};
    if (!workload) return make_error(EINVAL, "--workload: {}", workload.error().message);
    return MessagesByName{};
  }
  if (plan.kind == SessionKind::kSimulated) return start_simulation(session, plan);
  const Result<RemoteStart> started = start_remote_daemons(session, plan, *address, request.timeout);
  if (!started) return forward_error(started);
  if (started->aliases.empty()) return started->failures;

  // Two node servers on one host would present each process twice, and send it each signal twice. Starting
  // again keeps the second name off the roster, where results would name it as a missing node.
  print_diagnostic("leaving out:" + format_messages(started->aliases));
  if (const auto stopped = stop_session(session, /*should_resume=*/true); !stopped)
    return forward_error(stopped);
  StartRequest reduced = request;
  std::erase_if(reduced.plan.hosts, [&](const std::string& host) { return started->aliases.contains(host); });
  return start_daemons(session, reduced);
}

// A daemon's first operation takes page faults in its program, which may be on a shared file system. This
// read, which touches no job, spares the user's first read most of them.
void warm_up_daemons(const SessionDirectory& session) {
  std::ignore = client::Session::connect(session.get_path()).and_then([](client::Session&& client) {
    return client.read_file("nodes/@all:timeout=500ms/system/version");
  });
}

// Returns EHOSTUNREACH if no node server is up.
Result<ExitStatus> report_session(const SessionDirectory& session, const LaunchPlan& plan,
                                  std::string_view event, const MessagesByName& failures) {
  const auto counters = AdminClient::connect(session.get_path()).and_then([](AdminClient client) {
    return client.get_counters();
  });
  if (!counters) return forward_error(counters);
  const HealthCounts nodes = get_health_counts(*counters, Role::kNode);
  if (nodes.up_count == 0 && plan.kind != SessionKind::kFrontEndOnly) {
    return make_error(EHOSTUNREACH, "no node server is up:{}", format_messages(failures));
  }
  std::string summary = fmt::format("{} session {}: {} of {} nodes up", event, session.get_path(),
                                    nodes.up_count, nodes.get_total());
  if (!plan.mount_point.empty()) summary += ", mounted on " + plan.mount_point;
  if (plan.kind == SessionKind::kFrontEndOnly) {
    summary += fmt::format("\naddress: {}\nkey_file: {}",
                           session.load_state(SavedState::kAddress).value_or(""), session.get_key_path());
  }
  if (const Status written = write_output(summary + "\n"); !written) return forward_error(written);
  if (!failures.empty()) print_diagnostic("continuing without:" + format_messages(failures));
  return get_exit_status(failures.empty());
}

// A plain `tgfs up` continues any session. One that describes a cluster continues only that cluster.
bool can_continue(const LaunchPlan& saved, const LaunchPlan& requested) {
  if (requested.kind == SessionKind::kLocal && requested.node == NodeSettings{}) return true;
  return saved.kind == requested.kind && saved.hosts == requested.hosts &&
         saved.workload == requested.workload && saved.node == requested.node;
}

// Takes back the daemons of a crashed front end. Returns EHOSTUNREACH if none is left.
Result<ExitStatus> recover_session(const SessionDirectory& session, const LaunchPlan& requested) {
  std::optional<LaunchPlan> plan = load_plan(session);
  if (!plan || !has_saved_roster(session) ||
      (plan->is_single_host() && !has_session_processes(get_session_tag(session)))) {
    return make_error(EHOSTUNREACH, "no daemon of an earlier session is running");
  }
  if (!can_continue(*plan, requested)) {
    return make_error(EBUSY,
                      "the session in {} lost its front end, and has other options; continue it with a plain "
                      "`tgfs up`, or end it with `tgfs down`",
                      session.get_path());
  }
  if (!requested.mount_point.empty()) plan->mount_point = requested.mount_point;
  Result<ExitStatus> status =
      start_front_end(session, *plan)
          .and_then([&](const std::string& /*address*/) { return save_plan(session, *plan); })
          .and_then([&] { return wait_for_roster(session, std::nullopt, kRecoveryStallTimeout); })
          .and_then([&](const MessagesByName& failures) {
            return report_session(session, *plan, "recovered", failures);
          });
  if (!status) {
    kill_front_end(session);
    std::ignore = remove_stale_mount(session);
  }
  return status;
}

}  // namespace

Status check_no_front_end(const SessionDirectory& session) {
  if (const std::optional<pid_t> pid = find_live_front_end(session)) {
    return make_error(EBUSY,
                      "a session is already running in {} (front end PID {}); end it with `tgfs down`, or "
                      "choose another with --session",
                      session.get_path(), *pid);
  }
  return {};
}

Result<ExitStatus> start_session(const SessionDirectory& session, const StartRequest& request) {
  const Result<FileDescriptor> lock = acquire_launch_lock(session);
  if (!lock) return forward_error(lock);
  if (const Status removed = remove_stale_mount(session); !removed) return forward_error(removed);
  catch_interruptions();

  Result<ExitStatus> status = recover_session(session, request.plan);
  if (status || status.error().code != EHOSTUNREACH) return status;
  if (load_plan(session)) {
    if (const Status ended = end_session_processes(get_session_tag(session)); !ended)
      return forward_error(ended);
    session.clear_state();
  }

  status = start_daemons(session, request).and_then([&](const MessagesByName& failures) {
    warm_up_daemons(session);
    return report_session(session, request.plan, "started", failures);
  });
  if (!status) {
    const Result<std::string> stopped = stop_session(session, /*should_resume=*/true);
    if (!stopped) print_diagnostic(stopped.error().message);
  }
  return status;
}

}  // namespace tgfs
