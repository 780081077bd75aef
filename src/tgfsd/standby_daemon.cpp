#include "tgfsd/standby_daemon.h"

#include "base/common/thread_pool.h"
#include "protocol/overlay/route.h"
#include "protocol/standby/standby.h"
#include "runtime/client_protocol/unix_socket.h"
#include "runtime/session/session_key.h"
#include "runtime/transport/host_address.h"
#include "tgfsd/client_tunnel.h"
#include "tgfsd/runtime.h"
#include "tgfsd/session_end.h"
#include "tgfsd/session_record.h"
#include "tgfsd/standby_clients.h"

namespace tgfs {
namespace {

constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kClientPollInterval = std::chrono::milliseconds(500);
constexpr Duration kRemovalPollInterval = std::chrono::milliseconds(250);

class StandbyDaemon {
 public:
  StandbyDaemon(const DaemonOptions& options, const SessionDirectory& session, DaemonRuntime& runtime,
                Startup& startup, const Supervision& supervision)
      : options_(options),
        session_(session),
        runtime_(runtime),
        startup_(startup),
        supervision_(supervision) {
    listener_watch_->set_interest(false, false);
    removal_timer_->set_expiry(Clock::now());
  }

  Status run() {
    // A later start has no caller that waits for it.
    if (supervision_.restart_cause.empty()) {
      join_timer_->set_expiry(Clock::now() + options_.join_timeout);
    } else {
      report_ready();
    }
    const Status status = runtime_.run(standby_, [this](StopCause cause) {
      if (cause == StopCause::kSessionDeleted && supervision_.is_launch_directory && end_session()) return;
      is_stopped_ = true;
      standby_.resign();
      runtime_.get_environment().request_exit({});
    });
    FrontEndActivity& activity = supervision_.activity;
    if (activity.phase == FrontEndPhase::kTakingOver) clients_.move_records(*journal_);
    if (activity.phase != FrontEndPhase::kServing) return status;
    activity.has_session_ended = status && !is_stopped_;
    if (activity.has_session_ended) remove_session_record(session_);
    activity.phase = FrontEndPhase::kExiting;
    return status;
  }

 private:
  // The primary then dismisses this standby.
  Status end_session() {
    Result<DescriptorPair> sockets = create_socket_pair(SOCK_STREAM | SOCK_NONBLOCK);
    if (!sockets) return forward_error(sockets);
    tunnel_.add_client(std::move(sockets->second));
    get_background_threads().submit_job(
        [stream = std::make_shared<FileDescriptor>(std::move(sockets->first))] {
          std::ignore = request_session_end(std::move(*stream));
        });
    join_timer_->set_expiry(Clock::now() + kSessionEndTimeout);
    return {};
  }

  DaemonConfig build_daemon_config() const {
    DaemonConfig config = runtime_.get_config();
    config.join_address = options_.primary_address;
    return config;
  }

  StandbyConfig build_standby_config() {
    std::string roster = supervision_.successor ? session_.load_state(SavedState::kRoster).value_or("") : "";
    return {.journal = journal_,
            .successor = supervision_.successor,
            .saved_roster = std::move(roster),
            .clients = {std::bind_front(&ClientTunnel::handle_frame, &tunnel_),
                        [this] {
                          set_accepting(false);
                          tunnel_.close_streams();
                          clients_.suspend_streams();
                          release_timer_->set_expiry(kNever);
                        }},
            .on_synchronized =
                [this] {
                  session_.remove_state(SavedState::kPeerRemoval);  // It must not apply to a later loss.
                  set_accepting(true);
                  release_timer_->set_expiry(Clock::now());
                  report_ready();
                },
            .on_takeover = [this] { supervision_.activity.phase = FrontEndPhase::kTakingOver; }};
  }

  void report_ready() {
    if (heartbeat_) return;
    join_timer_->set_expiry(kNever);
    heartbeat_ = start_heartbeat(runtime_.get_loop(), supervision_);
    startup_.report_ready(runtime_.get_config().identity.address);
    log_event("tgfs {} is the standby of {}", TGFS_VERSION, options_.primary_address);
  }

  // Without a primary, no client is served, so `tgfs remove standby` leaves a file. The directory is not read
  // otherwise, because its file system may hang.
  void check_peer_removal() {
    removal_timer_->set_expiry(Clock::now() + kRemovalPollInterval);
    if (!standby_.is_waiting_for_operator() || !session_.has_state(SavedState::kPeerRemoval)) return;
    session_.remove_state(SavedState::kPeerRemoval);
    standby_.remove_peer();
  }

  void release_exited_clients() {
    release_timer_->set_expiry(Clock::now() + kClientPollInterval);
    if (const std::string requests = clients_.take_release_requests(); !requests.empty())
      tunnel_.send_requests(requests);
  }

  // Without a primary, a connection waits in the backlog for the next front end.
  void set_accepting(bool is_accepting) {
    accept_timer_->set_expiry(kNever);
    listener_watch_->set_interest(is_accepting, false);
  }

  void accept_client() {
    FileDescriptor socket(
        ::accept4(supervision_.listener.get_descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket && client_protocol::is_trusted_peer(socket.get()))
      return tunnel_.add_client(std::move(socket));
    if (socket || errno == EAGAIN) return;
    set_accepting(false);
    accept_timer_->set_expiry(Clock::now() + kAcceptRetryInterval);
  }

  const DaemonOptions& options_;
  const SessionDirectory& session_;
  DaemonRuntime& runtime_;
  Startup& startup_;
  const Supervision& supervision_;
  const std::shared_ptr<SharedJournal> journal_ = std::make_shared<SharedJournal>(supervision_.journal);
  StandbyClients clients_{supervision_.host_journal};
  std::unique_ptr<Timer> release_timer_ =
      runtime_.get_loop().create_timer([this] { release_exited_clients(); });
  ClientTunnel tunnel_{runtime_.get_loop(),
                       [this](std::string_view frame) { standby_.send_client_data(frame); },
                       {},
                       std::bind_front(&StandbyClients::record_requests, &clients_)};
  Standby standby_{runtime_.get_environment(), build_daemon_config(), build_standby_config()};
  std::unique_ptr<DescriptorWatch> listener_watch_ = runtime_.get_loop().watch_descriptor(
      supervision_.listener.get_descriptor(), [this](bool, bool) { accept_client(); });
  std::unique_ptr<Timer> accept_timer_ = runtime_.get_loop().create_timer([this] { set_accepting(true); });
  std::unique_ptr<Timer> join_timer_ = runtime_.get_loop().create_timer([this] {
    runtime_.get_environment().request_exit(make_error(
        ETIMEDOUT, "cannot reach a front end at {} within --join-timeout", options_.primary_address));
  });
  std::unique_ptr<Timer> removal_timer_ = runtime_.get_loop().create_timer([this] { check_peer_removal(); });
  std::shared_ptr<void> heartbeat_;
  bool is_stopped_ = false;
};

}  // namespace

Status prepare_standby(const SessionDirectory& session, DaemonOptions& options) {
  const Result<SocketAddress> primary = resolve_address(options.primary_address);
  if (!primary) return forward_error(primary);
  if (primary->get_port() == 0)
    return make_error(EINVAL, "--standby-of must be HOST:PORT, got '{}'", options.primary_address);
  options.primary_address = primary->to_string();
  if (options.listen_address.empty()) {
    const Result<SocketAddress> source = find_source_address(*primary);
    if (!source) return forward_error(source);
    options.listen_address = get_host(source->to_string());
  }
  for (const SavedState state : {SavedState::kAddress, SavedState::kRoster, SavedState::kKeyFile})
    session.remove_state(state);
  if (options.key_file != "-") return {};
  options.key_file.clear();
  return read_key_line(STDIN_FILENO).and_then([&](const SessionKey& key) {
    return session.save_state(SavedState::kKey, format_key(key));
  });
}

Status run_standby(const DaemonOptions& options, Startup& startup, const Supervision& supervision) {
  const Result<DaemonSettings> settings = load_settings(options, startup);
  if (!settings) return forward_error(settings);
  DaemonRuntime runtime;
  if (Status status = runtime.initialize(*settings); !status) return status;
  const SessionDirectory& session = *settings->session;
  // The front end that takes over listens at the same address, which the daemons know.
  if (Status status = save_address(session, runtime.get_config().identity.address); !status) return status;
  Status status = StandbyDaemon(options, session, runtime, startup, supervision).run();
  settings->log->flush_output(kLogFlushTimeout);
  return status;
}

}  // namespace tgfs
