#include "tgfs/launch/front_end_agent.h"

#include <filesystem>

#include "base/common/digest.h"
#include "client/admin_client.h"
#include "runtime/session/mount_table.h"
#include "runtime/session/private_file.h"
#include "tgfs/launch/container_memory.h"
#include "tgfs/launch/daemon_start.h"
#include "tgfs/launch/health.h"
#include "tgfs/launch/launch_record.h"
#include "tgfs/launch/session_processes.h"
#include "tgfs/launch/session_stop.h"

namespace tgfs {
namespace {

// The supervisor holds the launch lock while it clears the directory of an ended session.
constexpr Duration kLockTimeout = std::chrono::seconds(2);

// In a container, /tmp can be read-only or lack the sticky bit.
constexpr std::array kParentDirectories = {"/tmp", "/dev/shm"};

std::string get_directory_prefix() { return fmt::format("tgfs-{}-", geteuid()); }

std::vector<std::string> list_candidate_paths(const std::string& tag, const std::string& directory) {
  if (!directory.empty()) return {directory};
  std::vector<std::string> paths;
  for (const char* parent : kParentDirectories)
    paths.push_back(fmt::format("{}/{}{:016x}", parent, get_directory_prefix(), compute_digest(tag).low));
  return paths;
}

Result<SessionDirectory> create_directory(const std::string& tag, const std::string& directory) {
  Result<SessionDirectory> session = make_error(ENOENT, "no directory");
  for (const std::string& path : list_candidate_paths(tag, directory)) {
    const bool was_missing = access(path.c_str(), F_OK) != 0;
    if (session = SessionDirectory::create(path); session) break;
    if (was_missing) rmdir(path.c_str());
  }
  return session;
}

// Returns the directory of another session's live front end that has the origin of the request's record.
std::optional<SessionDirectory> find_session_of_origin(const AgentRequest& request) {
  const std::string origin = decode_launch_record(request.front_end->record).origin;
  if (origin.empty() || !request.front_end->directory.empty()) return std::nullopt;
  for (const char* parent : kParentDirectories) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(parent, error), end; entry != end;
         entry.increment(error)) {
      if (!entry->path().filename().native().starts_with(get_directory_prefix())) continue;
      const Result<SessionDirectory> session = SessionDirectory::open(entry->path());
      if (!session || load_launch_record(*session).origin != origin) continue;
      const std::string session_id = get_session_tag(*session);
      if (session_id != request.session_tag && session_id != request.previous_session_tag &&
          find_live_front_end(*session))
        return *session;
    }
  }
  return std::nullopt;
}

// This host's mount and removed nodes are not in the other host's record.
Status install_record(const SessionDirectory& session, const AgentRequest& request) {
  if (Status saved = session.save_session_id(request.session_tag); !saved) return saved;
  if (request.front_end->record.empty()) return {};
  LaunchRecord record = decode_launch_record(request.front_end->record);
  LaunchRecord previous = load_launch_record(session);
  if (record.plan && previous.plan) record.plan->mount_point = previous.plan->mount_point;
  record.remnants.merge(previous.remnants);
  if (record.shutdown) record.shutdown->epoch = session.load_state(SavedState::kEpoch).value_or("");
  return save_launch_record(session, record);
}

Status end_front_end(const SessionDirectory& session) {
  kill_front_end(session);
  return end_mounts(session).and_then([&] { return remove_stale_mount(session); }).map([&] {
    session.clear_state();
  });
}

Status prepare_directory(const SessionDirectory& session, const AgentRequest& request) {
  const std::string session_id = get_session_tag(session);
  const bool is_same_session = session_id == request.session_tag;
  if (is_same_session && load_launch_record(session).shutdown)
    return make_error(ESHUTDOWN, "`tgfs down` has ended the session in {}", session.get_path());
  if (request.front_end->action == FrontEndAction::kContinue) {
    if (is_same_session && (session.find_front_end_pid() || has_saved_roster(session))) return {};
    return make_error(ENODATA, "{} has lost its roster", session.get_path());
  }
  if (!is_same_session) {
    // The previous session has ended while this host was unreachable.
    const bool has_ended = !session_id.empty() && session_id == request.previous_session_tag;
    if (!has_ended && (!session_id.empty() || session.find_front_end_pid())) {
      return make_error(
          EBUSY,
          "{} has another session; end it with `tgfs down` there, or name another directory with "
          "--standby HOST:DIR",
          session.get_path());
    }
    if (Status ended = end_front_end(session); !ended) return ended;
  }
  return install_record(session, request).and_then([&] {
    return write_private_file(session.get_key_path(), request.key_text, IfExists::kReplace);
  });
}

Result<HostReport> start_requested_front_end(const AgentRequest& request, const std::string& tag) {
  const TimePoint deadline = Clock::now() + request.timeout;
  if (const std::optional<SessionDirectory> earlier = find_session_of_origin(request))
    return make_error(EALREADY, "{} has an earlier session of this directory", earlier->get_path());
  const Result<SessionDirectory> session = create_directory(tag, request.front_end->directory);
  if (!session) return forward_error(session);
  continue_session_processes(tag);
  const auto lock = session->acquire_launch_lock(Duration::zero());
  if (!lock && lock.error().code == EBUSY) {
    return make_error(EBUSY, "{}; if the hosts share that directory, name another with --standby HOST:DIR",
                      lock.error().message);
  }
  if (!lock) return forward_error(lock);
  const bool is_new = get_session_tag(*session) != request.session_tag;
  if (const Status prepared = prepare_directory(*session, request); !prepared) return forward_error(prepared);
  std::vector<std::string> arguments = request.front_end->arguments;
  if (request.remote.allocation.scheduler == Scheduler::kKubernetes) limit_memory_budget(arguments);
  arguments.push_back("--session=" + session->get_path());
  if (const auto plan = load_launch_record(*session).plan; plan && !plan->mount_point.empty())
    arguments.push_back("--mount=" + plan->mount_point);
  const Result<std::string> address =
      find_live_front_end(*session)
          ? session->load_state(SavedState::kAddress)
          : StartingDaemon(tag, std::move(arguments), request.key_text).wait_until_ready(deadline);
  if (!address && is_new) std::ignore = end_front_end(*session);
  return address.map([&](const std::string& text) {
    return HostReport{.front_end = {request.host, session->get_path(), get_tgfs_path(), text}};
  });
}

// The call waits for a takeover that is under way.
bool has_live_peer(const SessionDirectory& session, Duration timeout) {
  Result<AdminClient> client = AdminClient::connect(session.get_path());
  const auto topology = client.and_then([&](AdminClient& value) { return value.get_topology(timeout); });
  return topology && (topology->front().identity.address != session.load_state(SavedState::kAddress) ||
                      client->get_counters().map(has_standby) == true);
}

// Adds the key of `session` to `report`.
Result<HostReport> add_masked_key(HostReport report, const SessionDirectory& session,
                                  const AgentRequest& request) {
  return load_key(session.find_key_file())
      .and_then([&](const SessionKey& key) { return apply_one_time_mask(format_key(key), request.key_text); })
      .map([&](const std::string& masked_key) {
        report.masked_key = masked_key;
        return report;
      });
}

Result<HostReport> query_origin(const AgentRequest& request) {
  const std::optional<SessionDirectory> session = find_session_of_origin(request);
  if (!session) return {};
  return session->load_state(SavedState::kAddress).and_then([&](const std::string& address) {
    return add_masked_key({.front_end = {request.host, session->get_path(), get_tgfs_path(), address},
                           .record = load_launch_record(*session).origin_record},
                          *session, request);
  });
}

Result<HostReport> query_front_end(const AgentRequest& request) {
  if (!decode_launch_record(request.front_end->record).origin.empty()) return query_origin(request);
  const Result<SessionDirectory> session = SessionDirectory::open(request.front_end->directory);
  const LaunchRecord record = session.map(load_launch_record).value_or(LaunchRecord{});
  const std::optional<RemoteFrontEnd> peer = record.find_peer();
  const RemoteFrontEnd caller = decode_launch_record(request.front_end->record).front_ends.at(0);
  if (!peer || record.shutdown || peer->host != caller.host || peer->directory != caller.directory ||
      has_live_peer(*session, request.timeout / 2))
    return {};
  return add_masked_key(
      {.front_end = *peer, .record = encode_launch_record(make_peer_record(*session, record, peer->host))},
      *session, request);
}

Status clear_directory(const SessionDirectory& session, const AgentRequest& request) {
  const bool should_keep_record = !request.front_end->record.empty();
  const std::string session_id = get_session_tag(session);
  if (session_id != request.session_tag && !(session_id.empty() && should_keep_record)) return {};
  // A full or read-only file system must not keep the front end alive.
  const auto lock = session.acquire_launch_lock(kLockTimeout);
  if (!lock && lock.error().code == EBUSY) return forward_error(lock);
  if (const std::string locked_id = get_session_tag(session);
      !locked_id.empty() && locked_id != request.session_tag)
    return {};
  return end_front_end(session).and_then(
      [&] { return should_keep_record ? install_record(session, request) : Status(); });
}

Result<HostReport> stop_front_end(const AgentRequest& request, const std::string& tag) {
  continue_session_processes(tag);
  for (const std::string& path : list_candidate_paths(tag, request.front_end->directory)) {
    const Result<SessionDirectory> session = SessionDirectory::open_for_shutdown(path);
    if (!session && (session.error().code == ENOENT || request.front_end->directory.empty())) continue;
    const Status cleared = session.and_then(
        [&](const SessionDirectory& directory) { return clear_directory(directory, request); });
    if (!cleared) return forward_error(cleared);
  }
  // Commands on this host have started the latter.
  return end_session_processes(tag)
      .and_then([&] { return end_session_processes(request.session_tag); })
      .map([] { return HostReport{}; });
}

}  // namespace

Result<HostReport> run_front_end_request(const AgentRequest& request, const std::string& tag) {
  if (request.should_stop) return stop_front_end(request, tag);
  return request.front_end->action == FrontEndAction::kQuery ? query_front_end(request)
                                                             : start_requested_front_end(request, tag);
}

}  // namespace tgfs
