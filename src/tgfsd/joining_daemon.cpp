#include "tgfsd/joining_daemon.h"

#include "provider/exports/inode_state.h"
#include "provider/exports/temporary_name.h"
#include "runtime/session/session_key.h"
#include "tgfsd/runtime.h"
#include "tgfsd/warm_up.h"

namespace tgfs {
namespace {

constexpr Duration kCommitStallTimeout = std::chrono::seconds(10);
constexpr Duration kCleanupTimeout = std::chrono::seconds(1);

// Runs a state machine, and reports the daemon's readiness once the front end has accepted its join.
class JoiningDaemon {
 public:
  JoiningDaemon(const DaemonSettings& settings, ReadinessCallback on_readiness)
      : settings_(settings), on_readiness_(std::move(on_readiness)) {
    const Status status =
        runtime_.initialize(settings, [this](const Status& result) { handle_connect_result(result); });
    if (!status) exit_process(status);
  }

  DaemonRuntime& get_runtime() { return runtime_; }

  DaemonConfig build_config() {
    DaemonConfig config = runtime_.get_config();
    config.on_join = [this](uint64_t replaced_incarnation) {
      join_timer_.reset();
      if (settings_.on_admission)
        settings_.on_admission(runtime_.get_config().identity, replaced_incarnation);
      log_event("joined the front end at {}; tgfs {} listens on {}", settings_.config.join_address,
                TGFS_VERSION, runtime_.get_config().identity.address);
      if (on_readiness_) std::exchange(on_readiness_, nullptr)(runtime_.get_config().identity.address);
      warm_up_read_path();
    };
    config.on_temporary_refusal = [this](const Error& refusal) { last_error_ = refusal; };
    return config;
  }

  [[noreturn]] void run(StateMachine& machine, const std::function<void(StopCause)>& before_stop) {
    join_timer_ = runtime_.get_loop().create_timer([this] { fail_to_join(); });
    join_timer_->set_expiry(runtime_.get_environment().get_time() + settings_.join_timeout);
    exit_process(runtime_.run(machine, [&](StopCause cause) {
      before_stop(cause);
      runtime_.get_environment().request_exit({});
    }));
  }

 private:
  void handle_connect_result(const Status& result) {
    if (result) return;
    if (!on_readiness_) return result.error().code == EKEYREJECTED ? exit_if_key_was_replaced() : void();
    last_error_ = result.error();
    if (last_error_.code == EKEYREJECTED || last_error_.code == EPROTONOSUPPORT ||
        last_error_.code == EPROTO) {
      fail_to_join();
    }
  }

  // A peer without the key proves nothing. But a new key in the daemon's own file belongs to a new session,
  // whose daemon may need this one's port.
  void exit_if_key_was_replaced() {
    if (settings_.key_file.empty() || std::exchange(is_checking_key_, true)) return;
    const auto key = std::make_shared<Result<SessionKey>>();
    runtime_.get_environment().run_blocking(
        [key, path = settings_.key_file] { *key = load_key(path); },
        [this, key] {
          is_checking_key_ = false;
          if (*key && **key != settings_.tls_context->get_key()) {
            runtime_.get_environment().request_exit(
                make_error(EKEYREJECTED, "{} has the key of another session", settings_.key_file));
          }
        });
  }

  void fail_to_join() {
    runtime_.get_environment().request_exit(make_error(last_error_.code,
                                                       "cannot join the front end at {}: {}",
                                                       settings_.config.join_address, last_error_.message));
  }

  [[noreturn]] void exit_process(const Status& status) {
    finish_commits(kCommitStallTimeout);
    remove_temporary_files(kCleanupTimeout);
    if (on_readiness_) {
      on_readiness_(status ? make_error(ECANCELED, "stopped before it reached the front end")
                           : forward_error(status));
      _exit(EXIT_FAILURE);
    }
    log_event("exiting: {}", status ? "asked to stop" : status.error().message);
    settings_.log->flush_output(kLogFlushTimeout);
    if (!status && !settings_.log->has_output())
      write_log(settings_.config.identity.name, status.error().message);
    _exit(status ? EXIT_SUCCESS : EXIT_FAILURE);
  }

  const DaemonSettings& settings_;
  ReadinessCallback on_readiness_;  // Null once called.
  DaemonRuntime runtime_;
  std::unique_ptr<Timer> join_timer_;
  bool is_checking_key_ = false;
  Error last_error_{ETIMEDOUT, "no answer within --join-timeout; a firewall may block the port"};
};

}  // namespace

Result<NodeFiles> load_node_files(const DaemonOptions& options) {
  auto exports = parse_exports(options.exports);
  if (!exports) return forward_error(exports);
  const auto text =
      options.views_file.empty() ? options.views_text : read_views_file(options.views_file, *exports);
  if (!text) return forward_error(text);
  auto views = parse_views(*text, *exports);
  if (!views) return forward_error(views);
  return NodeFiles{std::move(*exports), std::move(*views)};
}

void run_relay(const DaemonSettings& settings, ReadinessCallback on_readiness) {
  JoiningDaemon daemon(settings, std::move(on_readiness));
  DaemonRuntime& runtime = daemon.get_runtime();
  daemon.run(*create_relay(runtime.get_environment(), daemon.build_config()), [](StopCause) {});
}

void run_node_server(const DaemonSettings& settings, ProcessProvider& provider, const NodeFiles& files,
                     ReadinessCallback on_readiness) {
  JoiningDaemon daemon(settings, std::move(on_readiness));
  DaemonRuntime& runtime = daemon.get_runtime();
  provider.prepare_first_request();
  start_orphan_removal();
  const NodeConfig node_config = {.root = build_node_root(settings.config.identity.name, provider,
                                                          files.exports, files.views, settings.log_directory),
                                  .end_stops = std::bind_front(&ProcessProvider::end_stops, &provider)};
  daemon.run(*create_node_server(runtime.get_environment(), daemon.build_config(), node_config),
             [&](StopCause cause) {
               std::ignore =
                   provider.end_stops(cause == StopCause::kSessionDeleted ? StopPolicy::kResumeProven
                                                                          : StopPolicy::kKeepHolders);
             });
}

}  // namespace tgfs
