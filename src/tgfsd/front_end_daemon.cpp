#include "tgfsd/front_end_daemon.h"

#include <filesystem>
#include <map>

#include "base/common/isolated_fork.h"
#include "base/common/thread_pool.h"
#include "protocol/standby/replicator.h"
#include "protocol/standby/roster_records.h"
#include "provider/process/capture/user_mode_timer.h"
#include "tgfsd/client_tunnel.h"
#include "tgfsd/hang_detector.h"
#include "tgfsd/mount_daemon.h"
#include "tgfsd/runtime.h"
#include "tgfsd/session_end.h"
#include "tgfsd/session_record.h"

namespace tgfs {
namespace {

constexpr Duration kRecordRenewalInterval = std::chrono::seconds(30);
constexpr Duration kRecordRemovalTimeout = std::chrono::seconds(1);
constexpr Duration kFirstResponseTimeout = std::chrono::milliseconds(500);
constexpr Duration kFirstResponsePollInterval = std::chrono::milliseconds(2);

// Returns an epoch above that of each earlier front end with this session directory.
Result<uint64_t> allocate_local_epoch(const SessionDirectory& session, const Supervision* supervision) {
  if (supervision == nullptr) return session.increment_epoch();
  std::atomic<uint64_t>& last_epoch = supervision->activity.local_epoch;
  Result<uint64_t> epoch = session.increment_epoch(last_epoch);
  if (!epoch && last_epoch == 0) return epoch;
  return last_epoch = epoch.value_or(last_epoch + 1);
}

// Invariant: a successor, and a front end whose journal has the roster, need no write to a disk.
Result<FrontEndConfig> load_front_end_config(const DaemonOptions& options, const DaemonSettings& settings,
                                             const StateJournal& journal, const Supervision* supervision) {
  Result<std::string> roster = load_journal_roster(journal);
  const Result<uint64_t> epoch = allocate_local_epoch(*settings.session, supervision);
  if (roster->empty())
    roster = epoch.and_then([&](uint64_t) { return settings.session->load_state(SavedState::kRoster); });
  if (!roster) return forward_error(roster);
  const uint64_t time_us = std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  return FrontEndConfig{.epoch = std::max(epoch.value_or(0), load_replica_state(journal).promised_epoch + 1),
                        .start_time_us = time_us,
                        .fan_out = options.fan_out,
                        .expected_nodes = options.expected_nodes,
                        .has_fixed_port = settings.listen_address.get_port() != 0,
                        .saved_roster = std::move(*roster)};
}

// Invariant: the roster and the record have a node before it is admitted.
Status save_roster(const SessionDirectory& session, const std::shared_ptr<SessionRecord>& record,
                   const RosterUpdate& update) {
  if (session.is_deleted()) return {};  // Another session may have its path now.
  const Status status = update.is_snapshot ? session.save_state(SavedState::kRoster, update.bytes)
                                           : session.append_state(SavedState::kRoster, update.bytes,
                                                                  kRosterFormatHeader.size(), update.seal);
  return status && update.record ? record->save_record(*update.record) : status;
}

Result<std::shared_ptr<SessionRecord>> attach_session_record(const DaemonOptions& options,
                                                             const DaemonSettings& settings,
                                                             DaemonRuntime& runtime, FrontEndConfig& config,
                                                             bool is_successor) {
  const SessionDirectory& session = *settings.session;
  std::string key_file = session.load_state(SavedState::kKeyFile).value_or("");
  if (std::error_code error; std::filesystem::is_regular_file(options.key_file, error)) {
    key_file = std::filesystem::absolute(options.key_file).string();
    const Status saved = session.save_state(SavedState::kKeyFile, key_file);
    if (!saved && !is_successor) return forward_error(saved);
  }
  auto record = std::make_shared<SessionRecord>(key_file, settings.tls_context->get_key(),
                                                runtime.get_config().identity.address);
  if (auto saved_record = record->load_record()) {
    config.saved_record = std::move(*saved_record);
  } else if (!is_roster_complete(config.saved_roster)) {
    log_event("{}", saved_record.error().message);
    // No nodes have this checksum, and the plan of any old daemon supersedes it.
    config.saved_record.summary = {.version = {0, 1}, .roster = {.node_count = 1, .name_checksum = 1}};
  }
  // A generated key survives only in a copy of the session directory, which names the expected nodes.
  if (key_file.empty() && options.key_file.empty())
    config.max_unrecorded_node_count = std::ssize(config.expected_nodes);
  config.save_roster = std::bind_front(save_roster, session, record);
  return record;
}

bool is_loopback_address(const std::string& text) {
  const auto address = SocketAddress::parse(text);
  return address && address->is_loopback();
}

// Only the front end knows whether the session may span hosts: a wildcard listener also accepts on loopback.
Status check_advertised_address(const std::string& front_end_address, const DaemonIdentity& identity) {
  if (is_loopback_address(front_end_address) || !is_loopback_address(identity.address)) return {};
  return make_error(EADDRNOTAVAIL, "other hosts cannot reach the loopback address {} of '{}'; use --join {}",
                    identity.address, identity.name, front_end_address);
}

// Returns whether some daemon has neither responded nor failed, and none is up.
bool is_awaiting_first_response(FrontEnd& front_end) {
  std::map<Health, uint64_t> counts;
  for (const auto& [name, count] : front_end.get_counters()) {
    for (const Health health : {Health::kUp, Health::kSuspect}) {
      if (name == get_health_counter_name(Role::kNode, health) ||
          name == get_health_counter_name(Role::kRelay, health))
        counts[health] += count;
    }
  }
  return counts[Health::kUp] == 0 && counts[Health::kSuspect] > 0;
}

// A standby may have taken over while this host was down, which the first daemon to respond reports. The
// clients that wait until then reach the successor.
std::shared_ptr<void> defer_clients(EventLoop& loop, FrontEnd& front_end, ClientServer& server) {
  const Replicator& replicator = front_end.get_replicator();
  if (!replicator.may_lack_journal() && !is_awaiting_first_response(front_end)) return nullptr;
  server.set_accepting(false);
  const auto timer = std::make_shared<std::unique_ptr<Timer>>();
  *timer = loop.create_timer(
      [&front_end, &replicator, &server, &self = *timer, deadline = Clock::now() + kFirstResponseTimeout] {
        if (replicator.has_stepped_down()) return;
        if (!replicator.may_lack_journal() &&
            (Clock::now() >= deadline || !is_awaiting_first_response(front_end)))
          return server.set_accepting(true);
        self->set_expiry(Clock::now() + kFirstResponsePollInterval);
      });
  (*timer)->set_expiry(Clock::now());
  return timer;
}

Status serve_clients(DaemonRuntime& runtime, FrontEnd& front_end, const SessionDirectory& session,
                     const std::shared_ptr<SessionRecord>& record, const DaemonOptions& options,
                     Startup& startup, const Supervision* supervision,
                     std::shared_ptr<StateJournal> journal) {
  std::unique_ptr<Timer> renewal_timer = runtime.get_loop().create_timer([&] {
    get_background_threads().submit_job([record] { record->renew_record(); });
    renewal_timer->set_expiry(Clock::now() + kRecordRenewalInterval);
  });
  renewal_timer->set_expiry(Clock::now() + kRecordRenewalInterval);
  Replicator& replicator = front_end.get_replicator();
  ClientServer* remote_server = nullptr;
  ClientTunnel tunnel(runtime.get_loop(), std::bind_front(&Replicator::send_client_data, &replicator),
                      [&remote_server] { return remote_server->connect_remote_client(); });
  replicator.set_client_handlers({std::bind_front(&ClientTunnel::handle_frame, &tunnel),
                                  std::bind_front(&ClientTunnel::suspend_streams, &tunnel)});
  bool has_session_ended = false;
  const auto finish_shutdown = [&] {
    has_session_ended = true;
    if (supervision != nullptr) supervision->activity.has_session_ended = true;
    tunnel.flush_streams();
    replicator.dismiss_standby();
    const auto removal = std::make_shared<std::packaged_task<void()>>([record] { record->remove_record(); });
    const std::future<void> completion = removal->get_future();
    get_background_threads().submit_job([removal] { (*removal)(); });
    completion.wait_for(kRecordRemovalTimeout);
    runtime.get_environment().request_exit({});
  };
  FileSystem file_system(front_end.get_group_service(), replicator.attach_journal(std::move(journal)));
  if (supervision == nullptr && replicator.lacks_journal())
    return make_error(ESTALE, "the session has a standby, so its front end needs --restart");
  const auto own_listener =
      supervision == nullptr ? ClientListener::create(session.get_socket_path()) : nullptr;
  if (!own_listener) return forward_error(own_listener);
  const auto server =
      create_client_server(runtime.get_loop(), file_system, front_end,
                           supervision != nullptr ? supervision->listener : **own_listener, finish_shutdown);
  remote_server = server.get();
  const auto deferral = supervision != nullptr && supervision->restart_cause.empty()
                            ? defer_clients(runtime.get_loop(), front_end, *server)
                            : nullptr;
  if (!replicator.lacks_journal()) session.remove_state(SavedState::kPeerRemoval);
  MountProcess mount;
  if (Status status = supervision == nullptr ? mount.start(options, session) : Status(); !status)
    return status;
  const DaemonIdentity& identity = runtime.get_config().identity;
  if (Status status = save_address(session, identity.address); !status) return status;

  const auto heartbeat = supervision != nullptr ? start_heartbeat(runtime.get_loop(), *supervision) : nullptr;
  startup.report_ready(identity.address);
  log_event("tgfs {} listens on {}", TGFS_VERSION, identity.address);
  Status status = runtime.run(front_end, [&](StopCause cause) {
    if (cause == StopCause::kSignal && !session.is_deleted()) {
      replicator.detach_journal();
      return runtime.get_environment().request_exit({});
    }
    front_end.shut_down(StopPolicy::kResumeProven, [&](const auto& /*report*/) { finish_shutdown(); });
  });
  replicator.detach_journal();
  if (supervision != nullptr && supervision->activity.phase == FrontEndPhase::kServing)
    supervision->activity.phase = FrontEndPhase::kExiting;
  if (supervision == nullptr && has_session_ended) clear_ended_session(session);
  return status;
}

void step_down(const Supervision& supervision, const ContactReport& report) {
  FrontEndActivity& activity = supervision.activity;
  encode_value(report).copy(activity.successor.data(), activity.successor.size());
  activity.phase = FrontEndPhase::kSteppingDown;
}

}  // namespace

Status save_address(const SessionDirectory& session, const std::string& address) {
  return session.load_state(SavedState::kAddress) == address
             ? Status()
             : session.save_state(SavedState::kAddress, address);
}

std::shared_ptr<void> start_heartbeat(EventLoop& loop, const Supervision& supervision) {
  const auto timer = std::make_shared<std::unique_ptr<Timer>>();
  *timer = loop.create_timer([&activity = supervision.activity, &self = *timer] {
    ++activity.heartbeat_count;
    self->set_expiry(Clock::now() + kHeartbeatInterval);
  });
  (*timer)->set_expiry(Clock::now());
  supervision.activity.phase = FrontEndPhase::kServing;
  if (!supervision.restart_cause.empty()) log_event("{}; this one replaces it", supervision.restart_cause);
  return timer;
}

Status run_front_end(const DaemonOptions& options, Startup& startup, const Supervision* supervision) {
  const Result<DaemonSettings> loaded_settings = load_settings(options, startup);
  if (!loaded_settings) return forward_error(loaded_settings);
  const DaemonSettings& settings = *loaded_settings;
  // The fork thread closes its copy of the log, which would block once that file system hangs.
  if (settings.config.plugins) std::ignore = prepare_isolated_forks();
  DaemonRuntime runtime;
  if (Status status = runtime.initialize(settings); !status) return status;
  if (options.is_local_session) get_background_threads().submit_job(process::prepare_user_mode_timers);
  const std::shared_ptr<StateJournal> journal = supervision != nullptr
                                                    ? std::make_shared<SharedJournal>(supervision->journal)
                                                    : std::make_shared<MemoryJournal>();
  const bool is_successor = supervision != nullptr && !supervision->restart_cause.empty();
  auto config = load_front_end_config(options, settings, *journal, supervision);
  if (!config) return forward_error(config);
  // Only `tgfs up` knows the hosts whose daemons and stopped processes a lost roster had.
  if (is_successor && !supervision->is_takeover && !is_roster_complete(config->saved_roster))
    return make_error(ESTALE, "the saved roster is lost");
  const auto record = attach_session_record(options, settings, runtime, *config, is_successor);
  if (!record) return forward_error(record);
  if (supervision != nullptr) config->on_successor = std::bind_front(step_down, std::cref(*supervision));
  config->run_tasks = run_in_parallel;
  config->check_join = std::bind_front(check_advertised_address, runtime.get_config().identity.address);
  const auto front_end =
      create_front_end(runtime.get_environment(), runtime.get_config(), std::move(*config));
  if (!front_end) return forward_error(front_end);
  Status status =
      serve_clients(runtime, **front_end, *settings.session, *record, options, startup, supervision, journal);
  log_event("exiting");
  settings.log->flush_output(kLogFlushTimeout);
  return status;
}

}  // namespace tgfs
