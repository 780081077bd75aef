#include "transport/tls_environment.h"

#include <csignal>
#include <map>
#include <set>
#include <unordered_map>

#include "transport/tcp_socket.h"
#include "transport/worker_pool.h"

namespace tgfs {
namespace {

// Bounds the handshake work between two polls of the established links.
constexpr int kMaxAcceptsPerEvent = 4;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(50);
// Bounds how long continuous input can postpone a wakeup.
constexpr int kMaxPollsBeforeWakeup = 8;

class TlsEnvironmentImpl final : public TlsEnvironment, private LinkObserver {
 public:
  TlsEnvironmentImpl(EventLoop& loop, const TlsContext& tls_context, TransportConfig config,
                     FileDescriptor listener)
      : loop_(loop), tls_context_(tls_context), config_(std::move(config)), listener_(std::move(listener)) {
    config_.listen_address = get_local_address(listener_.get());
    const auto descriptor_share = static_cast<size_t>(getdtablesize() / 4);
    for (size_t* limit : {&config_.max_anonymous_connection_count, &config_.max_verified_handshake_count}) {
      *limit = std::min(*limit, descriptor_share);
    }
  }

  SocketAddress get_listen_address() const override { return config_.listen_address; }

  void start(StateMachine& machine, std::function<void(Status)> on_exit) override {
    on_exit_ = std::move(on_exit);
    if (exit_status_) return;
    machine_ = &machine;
    listener_watch_ = loop_.watch_descriptor(listener_.get(), [this](bool, bool) { accept_connections(); });
    machine.advance_time();
  }

  bool is_exiting() const override { return exit_status_.has_value(); }

  TimePoint get_time() override { return std::chrono::steady_clock::now(); }

  void set_wakeup(TimePoint time) override {
    if (std::exchange(wakeup_time_, time) != time) wakeup_timer_->set_expiry(time);
    if (wakeup_poll_count_ != 0 && time > get_time()) wakeup_poll_count_ = 0;
  }

  LinkId open_link(const std::string& address) override {
    const LinkId id = ++last_link_id_;
    if (exit_status_) return id;
    auto socket = SocketAddress::parse(address).and_then(
        [this](const SocketAddress& peer) { return start_connection(peer, config_.listen_address); });
    connecting_links_.insert(id);
    if (socket) {
      add_link(id, std::move(*socket), TlsSide::kClient);
    } else {
      open_errors_.emplace(id, socket.error());
      open_error_timer_->set_expiry(get_time());
    }
    return id;
  }

  void send_message(LinkId id, std::string_view message) override {
    if (const auto link = links_.find(id); link != links_.end()) link->second->send_message(message);
  }

  void close_link(LinkId id) override {
    if (const auto link = links_.extract(id)) link.mapped()->close();
    for (auto* stage : {&connecting_links_, &anonymous_links_, &verified_links_}) stage->erase(id);
    open_errors_.erase(id);
    if (exit_status_ && links_.empty()) exit_timer_->set_expiry(get_time());
  }

  void run_blocking(std::function<void()> work, std::function<void()> on_done) override {
    if (!workers_) workers_.emplace(loop_);
    workers_->submit_job(std::move(work), [this, callback = std::move(on_done)] {
      if (machine_ != nullptr) callback();
    });
  }

  void request_exit(Status status) override {
    if (exit_status_) return;
    exit_status_ = std::move(status);
    machine_ = nullptr;
    accept_timer_.reset();
    listener_watch_.reset();
    listener_.reset();
    for (const auto& [id, link] : links_) {
      link->finish_output();
      if (!link->is_established() && !link->has_queued_output())
        link->schedule_failure({ECANCELED, "exiting"});
    }
    exit_timer_->set_expiry(get_time() + (links_.empty() ? Duration() : config_.exit_timeout));
  }

 private:
  void add_link(LinkId id, FileDescriptor socket, TlsSide side) {
    LinkObserver& observer = *this;
    links_.emplace(id, std::make_shared<Link>(id, loop_, TlsStream(tls_context_, std::move(socket), side),
                                              config_.link_limits, observer));
  }

  void accept_connections() {
    for (int count = 0; count < kMaxAcceptsPerEvent; ++count) {
      FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket) {
        if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) pause_accepting();
        return;
      }
      add_link(++last_link_id_, std::move(socket), TlsSide::kServer);
      add_to_stage(anonymous_links_, last_link_id_, config_.max_anonymous_connection_count);
    }
  }

  // The listener stays readable, so retrying at once would spin.
  void pause_accepting() {
    while (!anonymous_links_.empty()) close_link(*anonymous_links_.begin());
    listener_watch_->set_interest(false, false);
    accept_timer_->set_expiry(get_time() + kAcceptRetryDelay);
  }

  void add_to_stage(std::set<LinkId>& stage, LinkId id, size_t limit) {
    if (stage.size() >= limit) close_link(*stage.begin());
    stage.insert(id);
  }

  void handle_handshake_progress(Link& link) override {
    if (anonymous_links_.erase(link.get_id()) != 0) {
      add_to_stage(verified_links_, link.get_id(), config_.max_verified_handshake_count);
    }
    if (!link.is_established()) return;
    verified_links_.erase(link.get_id());
    report_connect_result(link.get_id(), {});
  }

  void handle_message(Link& link, std::string_view message) override {
    has_new_input_ = true;
    if (machine_ != nullptr) machine_->handle_message(link.get_id(), message);
  }

  void handle_failure(Link& link, const Error& error) override {
    if (link.is_established() || connecting_links_.contains(link.get_id())) {
      report_closed_link(link.get_id(), error);
    } else {
      close_link(link.get_id());
    }
  }

  void report_connect_result(LinkId id, const Status& status) {
    if (connecting_links_.erase(id) != 0 && config_.on_connect_result) config_.on_connect_result(status);
  }

  void report_closed_link(LinkId id, const Error& error) {
    report_connect_result(id, tl::unexpected(error));
    close_link(id);
    if (machine_ != nullptr) machine_->handle_link_closed(id, error);
  }

  // Errors that the state machine adds meanwhile wait for the next iteration.
  void report_open_errors() {
    const LinkId last_id = last_link_id_;
    while (!open_errors_.empty() && open_errors_.begin()->first <= last_id) {
      const auto failure = open_errors_.extract(open_errors_.begin());
      report_closed_link(failure.key(), failure.mapped());
    }
  }

  // The poll before the expiry proves nothing: it returns EINTR in a process that was paused, and only a
  // batch of the ready descriptors in a busy one. So the wakeup waits for a later poll that finds no input.
  void handle_wakeup_timer() {
    const bool may_have_input = std::exchange(has_new_input_, false) || wakeup_poll_count_ == 0;
    if (may_have_input && wakeup_poll_count_ < kMaxPollsBeforeWakeup) {
      ++wakeup_poll_count_;
      wakeup_timer_->set_expiry(wakeup_time_);
      return;
    }
    wakeup_poll_count_ = 0;
    wakeup_time_ = kNever;
    if (machine_ != nullptr) machine_->advance_time();
  }

  void finish_exit() {
    links_.clear();
    if (on_exit_) std::exchange(on_exit_, nullptr)(*exit_status_);
  }

  StateMachine* machine_ = nullptr;  // Null before `start` and after `request_exit`.
  std::unordered_map<LinkId, std::shared_ptr<Link>> links_;
  TimePoint wakeup_time_ = kNever;
  int wakeup_poll_count_ = 0;
  bool has_new_input_ = false;

  EventLoop& loop_;
  const TlsContext& tls_context_;
  TransportConfig config_;
  FileDescriptor listener_;
  LinkId last_link_id_ = kNoLink;
  // The links in their handshake, oldest first: opened here, accepted, and accepted with a valid hello.
  std::set<LinkId> connecting_links_;
  std::set<LinkId> anonymous_links_;
  std::set<LinkId> verified_links_;
  std::map<LinkId, Error> open_errors_;  // Links that failed inside open_link and are not reported yet.
  std::optional<WorkerPool> workers_;
  std::optional<Status> exit_status_;
  std::function<void(Status)> on_exit_;

  std::unique_ptr<DescriptorWatch> listener_watch_;
  std::unique_ptr<Timer> wakeup_timer_ = loop_.create_timer([this] { handle_wakeup_timer(); });
  std::unique_ptr<Timer> accept_timer_ =
      loop_.create_timer([this] { listener_watch_->set_interest(true, false); });
  std::unique_ptr<Timer> open_error_timer_ = loop_.create_timer([this] { report_open_errors(); });
  std::unique_ptr<Timer> exit_timer_ = loop_.create_timer([this] { finish_exit(); });
};

}  // namespace

Result<std::unique_ptr<TlsEnvironment>> create_tls_environment(EventLoop& loop, const TlsContext& tls_context,
                                                               TransportConfig config) {
  if (std::signal(SIGPIPE, SIG_IGN) == SIG_ERR) return make_system_error("cannot ignore SIGPIPE");
  auto listener = create_listening_socket(config.listen_address);
  if (!listener) return forward_error(listener);
  return std::make_unique<TlsEnvironmentImpl>(loop, tls_context, std::move(config), std::move(*listener));
}

}  // namespace tgfs
