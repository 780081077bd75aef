#include "tgfs/launch/front_end_agent.h"

#include "base/common/digest.h"
#include "runtime/session/private_file.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/launch_record.h"
#include "tgfs/launch/session_processes.h"

namespace tgfs {
namespace {

// In a container, /tmp can be read-only or lack the sticky bit.
std::vector<std::string> list_candidate_paths(const std::string& tag, const std::string& directory) {
  if (!directory.empty()) return {directory};
  std::vector<std::string> paths;
  for (const char* parent : {"/tmp", "/dev/shm"})
    paths.push_back(fmt::format("{}/tgfs-{}-{:016x}", parent, geteuid(), compute_digest(tag).low));
  return paths;
}

Result<SessionDirectory> create_directory(const std::string& tag, const std::string& directory) {
  Result<SessionDirectory> session = make_error(ENOENT, "no directory");
  for (const std::string& path : list_candidate_paths(tag, directory)) {
    if (session = SessionDirectory::create(path); session) break;
    rmdir(path.c_str());
  }
  return session;
}

// A directory that the user has named may hold another session.
bool has_other_session(const SessionDirectory& session, const std::string& tag) {
  const std::optional<pid_t> pid = session.find_front_end_pid();
  if (pid) return !has_session_tag(tag, *pid);
  return session.has_state(SavedState::kAddress) &&
         !tag.starts_with(load_launch_record(session).agent_tag + '@') &&
         session.get_path() != list_candidate_paths(tag, "").front() &&
         session.get_path() != list_candidate_paths(tag, "").back();
}

Status prepare_directory(const SessionDirectory& session, const AgentRequest& request,
                         const std::string& tag) {
  if (request.front_end->is_continuation)
    return has_saved_roster(session) ? Status()
                                     : make_error(ENOENT, "{} has lost its roster", session.get_path());
  if (has_other_session(session, tag))
    return make_error(EBUSY, "{} has another session; name another directory with --standby HOST:DIR",
                      session.get_path());
  kill_front_end(session);
  session.clear_state();
  return session.mark_as_used()
      .and_then(
          [&] { return write_private_file(session.get_key_path(), request.key_text, IfExists::kReplace); })
      .and_then([&] {
        const std::string& record = request.front_end->record;
        return record.empty() ? Status() : session.save_state(SavedState::kLaunchRecord, record);
      });
}

}  // namespace

Result<RemoteFrontEnd> start_requested_front_end(const AgentRequest& request, const std::string& tag) {
  const TimePoint deadline = Clock::now() + request.timeout;
  const Result<SessionDirectory> session = create_directory(tag, request.front_end->directory);
  if (!session) return forward_error(session);
  continue_session_processes(tag);
  const auto lock = session->acquire_launch_lock(Duration::zero());
  if (!lock && lock.error().code == EBUSY) {
    return make_error(EBUSY, "{}; if the hosts share that directory, name another with --standby HOST:DIR",
                      lock.error().message);
  }
  if (!lock) return forward_error(lock);
  if (const Status prepared = prepare_directory(*session, request, tag); !prepared)
    return forward_error(prepared);
  std::vector<std::string> arguments = request.front_end->arguments;
  arguments.push_back("--session=" + session->get_path());
  const Result<std::string> address =
      find_live_front_end(*session)
          ? session->load_state(SavedState::kAddress)
          : StartingDaemon(tag, std::move(arguments), request.key_text).wait_until_ready(deadline);
  return address.map([&](const std::string& text) {
    return RemoteFrontEnd{request.host, session->get_path(), get_tgfs_path(), text};
  });
}

void end_requested_front_end(const std::string& tag, const std::string& directory) {
  for (const std::string& path : list_candidate_paths(tag, directory)) {
    const Result<SessionDirectory> session = SessionDirectory::open(path);
    if (!session || has_other_session(*session, tag)) continue;
    // The holder of the lock is a `tgfs down` on this host.
    if (const auto lock = session->acquire_launch_lock(Duration::zero())) {
      kill_front_end(*session);
      session->clear_state();
    }
  }
}

}  // namespace tgfs
