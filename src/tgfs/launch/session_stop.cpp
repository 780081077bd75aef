#include "tgfs/launch/session_stop.h"

#include <csignal>
#include <filesystem>
#include <set>

#include "base/common/host_name.h"
#include "provider/process/stop_table.h"
#include "runtime/session/dead_mount.h"
#include "runtime/session/mount_table.h"
#include "tgfs/command/command.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/session_shutdown.h"
#include "tgfsd/node_name_lock.h"
#include "tgfsd/session_record.h"

namespace tgfs {
namespace {

bool has_local_stops(const SessionDirectory& session) {
  const auto keys = process::list_stopped_processes(process::get_stop_session(get_session_tag(session)));
  return keys && !keys->empty();
}

// Ends a session whose daemons are all on this host, and gives all its stopped processes the session's tag.
Status end_single_host_session(const SessionDirectory& session, const LaunchRecord& record) {
  const std::string tag = get_session_tag(session);
  Status status = end_mounts(session).and_then([&] { return end_session_processes(tag); }).and_then([&] {
    return adopt_previous_stops(record);
  });
  // A node server that was started by hand has no tag.
  for (const DaemonIdentity& daemon : load_real_daemons(session, record.plan.value_or(LaunchPlan{}))) {
    end_lock_holders(format_incarnation_lock_id(daemon.incarnation), {SIGKILL});
    if (const auto previous = process::find_stop_session(daemon.incarnation); previous && status)
      status = process::adopt_stops(*previous, {process::get_stop_session(tag)});
  }
  return status.and_then([&] { return remove_stale_mount(session); }).map([&] {
    remove_session_record(session);
  });
}

}  // namespace

Result<StopOutcome> stop_session(const SessionDirectory& session, StopPolicy stop_policy) {
  Result<StopOutcome> outcome =
      check_same_release(session).and_then([&] { return run_shutdown(session, stop_policy); });
  if (outcome && !session.has_state(SavedState::kLaunchRecord) && !has_local_stops(session))
    session.clear_state();
  return outcome;
}

Result<StopOutcome> undo_launch(const SessionDirectory& session) {
  Result<StopOutcome> outcome = stop_session(session, StopPolicy::kKeepHolders);
  if (has_local_stops(session))
    print_diagnostic("the processes that the previous session stopped stay stopped until `tgfs down`");
  return outcome;
}

Status end_previous_session(const SessionDirectory& session) {
  const LaunchRecord record = load_launch_record(session);
  const auto is_local = [host = get_host_name()](const DaemonIdentity& daemon) {
    return daemon.host == host;
  };
  if (record.plan && record.plan->is_single_host() && !record.shutdown && record.front_ends.empty() &&
      std::ranges::all_of(load_real_daemons(session, *record.plan), is_local))
    return end_single_host_session(session, record).map([&] { session.clear_state_except_id(); });
  const Result<StopOutcome> outcome =
      run_shutdown(session, record.shutdown ? record.shutdown->stop_policy : StopPolicy::kResumeProven);
  if (!outcome) return forward_error(outcome);
  if (!outcome->pending_nodes.empty()) {
    return make_error(EBUSY, "the previous session in {} has not ended: {}", session.get_path(),
                      explain_pending_nodes(outcome->pending_nodes));
  }
  if (!outcome->unresolved_paths.empty()) print_diagnostic(explain_unresolved_stops(*outcome));
  session.clear_state_except_id();
  return {};
}

Status check_not_copy(const SessionDirectory& session) {
  const std::string tag = get_session_tag(session);
  const std::vector<RemoteFrontEnd> front_ends = load_launch_record(session).front_ends;
  for (const std::string& path : list_front_end_directories(tag)) {
    if (std::error_code error; std::filesystem::equivalent(path, session.get_path(), error) ||
                               std::ranges::count(front_ends, path, &RemoteFrontEnd::directory) > 0)
      continue;
    const Result<SessionDirectory> original = SessionDirectory::open(path);
    if (original && get_session_tag(*original) == tag)
      return make_error(EBUSY, "{} is a copy of {}, whose session is running", session.get_path(), path);
  }
  return {};
}

Result<bool> end_deleted_sessions(const SessionDirectory& session, StopPolicy stop_policy) {
  const std::set<std::string> tags = end_abandoned_front_ends(session);
  for (const std::string& tag : tags) {
    // The session of a directory that still has its record goes on.
    if (tag == load_launch_record(session).session_id) continue;
    std::vector<std::string> unresolved_paths;
    if (const Status ended = end_session_on_host(tag, stop_policy, unresolved_paths); !ended)
      return forward_error(ended);
  }
  return !tags.empty();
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
