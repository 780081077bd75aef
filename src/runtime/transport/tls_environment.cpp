#include "runtime/transport/tls_environment.h"

#include <absl/container/flat_hash_map.h>

#include <sched.h>
#include <sys/resource.h>
#include <map>

#include <csignal>

#include "base/common/event_log.h"
#include "runtime/transport/background_sender.h"
#include "runtime/transport/connector.h"
#include "runtime/transport/datagram_socket.h"
#include "runtime/transport/link.h"
#include "runtime/transport/loss_repair.h"
#include "runtime/transport/probe_system.h"
#include "runtime/transport/tcp_socket.h"
#include "runtime/transport/worker_pool.h"

namespace tgfs {
namespace {

// Bounds how long continuous input can postpone a wakeup.
constexpr int kMaxPollsBeforeWakeup = 8;
// More than heartbeats alone leave unacknowledged.
constexpr size_t kMinBacklogBytes = 4096;
constexpr Duration kBacklogScanInterval = std::chrono::milliseconds(50);
constexpr Duration kBacklogMemory = std::chrono::milliseconds(500);
// A peer whose message pauses for longer may itself be paused.
constexpr Duration kMaxReceiveGap = std::chrono::seconds(2);
// A daemon that is cut off would otherwise hold two descriptors for each link.
constexpr size_t kMaxSpareConnectionCount = 16;
constexpr int kMaxPortAttemptCount = 8;

struct Sockets {
  FileDescriptor listener;
  FileDescriptor datagrams;
};

// A peer that has connected sends its datagrams to the port of the listener.
Result<Sockets> create_sockets(SocketAddress address) {
  for (int count = 1;; ++count) {
    auto listener = create_listening_socket(address);
    if (!listener) return forward_error(listener);
    auto datagrams = create_datagram_socket(get_local_address(listener->get()));
    if (!datagrams) {
      if (address.get_port() == 0 && count < kMaxPortAttemptCount) continue;
      log_event("{}; only TCP will repair the lost packets of links to this daemon",
                datagrams.error().message);
      address.set_port(0);
      datagrams = create_datagram_socket(address);
    }
    if (!datagrams) return forward_error(datagrams);
    return Sockets{std::move(*listener), std::move(*datagrams)};
  }
}

class TlsEnvironmentImpl final : public TlsEnvironment, private LinkObserver, private HandshakeRepair {
 public:
  TlsEnvironmentImpl(EventLoop& loop, const TlsContext& tls_context, TransportConfig config, Sockets sockets)
      : loop_(loop),
        tls_context_(tls_context),
        config_(std::move(config)),
        listener_(std::move(sockets.listener)),
        datagram_address_(get_local_address(sockets.datagrams.get()).to_string()),
        repair_(loop, std::move(sockets.datagrams), *this) {
    config_.listen_address = get_local_address(listener_.get());
  }

  SocketAddress get_listen_address() const override { return config_.listen_address; }

  void start(StateMachine& machine, std::function<void(Status)> on_exit) override {
    on_exit_ = std::move(on_exit);
    if (exit_status_) return;
    machine_ = &machine;
    try {
      acceptor_ = create_acceptor(
          loop_, tls_context_, listener_.get(), config_.handshake,
          [this](TlsStream stream) { attach_stream(add_link(++last_link_id_), std::move(stream)); });
    } catch (const std::system_error& error) {
      return request_exit(make_error(
          error.code().value(),
          "cannot start the threads that accept links: {}; see `ulimit -u` and `ulimit -n`", error.what()));
    }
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
    add_link(id).set_addresses(address, datagram_address_);
    const auto peer = SocketAddress::parse(address);
    auto socket = peer.and_then(
        [this](const SocketAddress& value) { return start_connection(value, config_.listen_address); });
    if (socket) {
      connectors_.try_emplace(
          id, Connector::Config{loop_, tls_context_, config_.listen_address, config_.handshake.timeout},
          *peer, std::move(*socket),
          [this, id](Result<TlsStream> stream) { finish_connecting(id, std::move(stream)); });
    } else {
      finish_connecting(id, forward_error(socket));
    }
    return id;
  }

  void send_message(LinkId id, std::string_view message) override {
    if (Link* link = find_link(id)) {
      link->send_message(message);
      repair_.record_output(*link);
    }
  }

  void send_bulk_message(LinkId id, std::string_view message) override {
    if (Link* link = find_link(id)) {
      link->send_bulk_message(message);
      repair_.record_output(*link);
    }
  }

  void send_background_message(LinkId id, std::string_view head, std::string_view payload) override {
    if (Link* link = find_link(id)) {
      link->send_background_message(head, payload);
      repair_.record_output(*link);
    }
  }

  void pause_background_messages(TimePoint end) override { background_sender_.pause_until(end); }

  void begin_response_wait(LinkId id) override {
    const Link* link = find_link(id);
    if (link == nullptr) return;
    repair_.begin_wait(*link, prober_.get_queue_delay());
    if (is_host_confirmed_silent(*link)) repair_.set_host_silent(id, true);
  }

  void end_response_wait(LinkId id) override { repair_.end_wait(id); }

  void close_link(LinkId id) override {
    if (const auto link = links_.extract(id)) {
      link.mapped()->close();
      repair_.remove_link(*link.mapped());
    }
    connectors_.erase(id);
    if (exit_status_ && links_.empty()) exit_timer_->set_expiry(get_time());
  }

  bool is_host_silent(LinkId id) override { return get_tcp_status(find_descriptor(id)).is_awaiting_host; }

  Duration get_link_silence(LinkId id) override {
    if (const auto connector = connectors_.find(id); connector != connectors_.end())
      return connector->second.get_host_silence();
    Link* link = find_link(id);
    return link == nullptr || link->get_descriptor() < 0 ? Duration() : link->get_host_silence();
  }

  Duration get_host_silence(LinkId id) override {
    const Link* link = find_link(id);
    if (link == nullptr) return {};
    const Duration silence = get_link_silence(id);
    const Duration round_trip_time = repair_.estimate_round_trip_time(*link);
    const Duration normal_silence = HostProber::get_normal_silence(connectors_.contains(id), round_trip_time);
    const auto peer = silence > normal_silence ? find_peer_address(*link) : std::nullopt;
    const Duration host_silence =
        peer ? prober_.confirm_silence({*peer, silence, normal_silence, round_trip_time}) : silence;
    repair_.set_host_silent(id, peer && prober_.is_silent(*peer));
    // A later packet has overtaken the link's output, so no queue holds that.
    if (peer && silence <= HostProber::kMaxExplainedSilence &&
        prober_.has_responded_since(*peer, get_time() - silence))
      repair_.repair_link(id);
    return host_silence;
  }

  bool is_link_congested(LinkId id) override {
    const int descriptor = find_descriptor(id);
    if (descriptor < 0) return false;
    const TcpStatus status = get_tcp_status(descriptor);
    if (links_.at(id)->has_partial_message() && status.receive_idle_time < kMaxReceiveGap) return true;
    if (status.is_awaiting_host) return is_host_receiving_backlog(*links_.at(id));
    if (background_sender_.has_link(*links_.at(id)))
      return true;  // The rest of a request waits in this daemon.
    return has_backlog(descriptor, status);
  }

  static bool has_backlog(int descriptor, const TcpStatus& status) {
    return status.is_sending && get_send_queue_size(descriptor) >= kMinBacklogBytes;
  }

  // This daemon's large messages on other links to the same host can displace all packets of `link`.
  bool is_host_receiving_backlog(const Link& link) {
    const auto get_host = [](const Link& other) {
      return other.get_address().substr(0, other.get_address().rfind(':'));
    };
    if (const TimePoint now = Clock::now(); now - backlog_scan_time_ >= kBacklogScanInterval) {
      backlog_scan_time_ = now;
      std::erase_if(backlog_times_, [&](const auto& entry) { return now - entry.second >= kBacklogMemory; });
      for (const auto& [id, other] : links_) {
        const int descriptor = other->get_descriptor();
        if (descriptor < 0 || other->get_address().empty()) continue;
        const TcpStatus status = get_tcp_status(descriptor);
        if (!status.is_awaiting_host && has_backlog(descriptor, status))
          backlog_times_[get_host(*other)] = now;
      }
    }
    return backlog_times_.contains(get_host(link));
  }

  Duration get_round_trip_time(LinkId id) override {
    const Link* link = find_link(id);
    return link == nullptr ? Duration() : link->get_round_trip_time();
  }

  StepSystemCalls get_step_system_calls() override {
    return {sched_getcpu, [](const auto& run_round) { run_and_wait(run_round); }};
  }

  uint64_t get_address_space_limit() override {
    rlimit limit{};
    return getrlimit(RLIMIT_AS, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
  }

  Status reserve_thread() override {
    if (!workers_) workers_.emplace(loop_, config_.worker_limits);
    return workers_->reserve_thread();
  }

  void run_blocking(std::function<void()> work, std::function<void()> on_done) override {
    if (!workers_) workers_.emplace(loop_, config_.worker_limits);
    workers_->submit_job(std::move(work), [this, callback = std::move(on_done)] {
      if (machine_ != nullptr) callback();
    });
  }

  void request_exit(Status status) override {
    if (exit_status_) return;
    exit_status_ = std::move(status);
    machine_ = nullptr;
    acceptor_.reset();
    listener_.reset();
    for (const auto& [id, link] : links_) link->finish_output();
    exit_timer_->set_expiry(get_time() + (links_.empty() ? Duration() : config_.exit_timeout));
  }

 private:
  Link* find_link(LinkId id) const {
    const auto link = links_.find(id);
    return link == links_.end() ? nullptr : link->second.get();
  }

  // Returns -1 if the link has no socket.
  int find_descriptor(LinkId id) const {
    if (const auto connector = connectors_.find(id); connector != connectors_.end())
      return connector->second.get_descriptor();
    const Link* link = find_link(id);
    return link == nullptr ? -1 : link->get_descriptor();
  }

  std::optional<SocketAddress> find_peer_address(const Link& link) const {
    if (const auto connector = connectors_.find(link.get_id()); connector != connectors_.end())
      return connector->second.get_destination();
    return link.get_descriptor() < 0 ? std::nullopt : link.find_datagram_address();
  }

  bool is_host_confirmed_silent(const Link& link) const {
    if (!prober_.has_silent_hosts()) return false;
    const std::optional<SocketAddress> peer = find_peer_address(link);
    return peer && prober_.is_silent(*peer);
  }

  // Packets within this host bypass the queue of its network interface.
  std::vector<HostProber::Reference> list_references() const {
    std::multimap<Duration, HostProber::Reference> references;
    for (const auto& [id, link] : links_) {
      const auto peer = link->get_descriptor() < 0 ? std::nullopt : link->find_datagram_address();
      if (!peer) continue;
      SocketAddress own_address = get_local_address(link->get_descriptor());
      own_address.set_port(peer->get_port());
      if (own_address.to_string() != peer->to_string()) {
        references.emplace(get_tcp_status(link->get_descriptor()).receive_idle_time,
                           HostProber::Reference{*peer, link->get_round_trip_time()});
      }
    }
    std::vector<HostProber::Reference> ordered_references;
    for (const auto& [idle_time, reference] : references) ordered_references.push_back(reference);
    return ordered_references;
  }

  Link& add_link(LinkId id) {
    LinkObserver& observer = *this;
    return *(links_[id] = std::make_shared<Link>(id, loop_, config_.link, observer));
  }

  void attach_stream(Link& link, TlsStream stream) {
    link.attach_stream(std::move(stream));
    repair_.add_link(link.shared_from_this());
  }

  void retry_connection(LinkId id, bool is_network_lossy) override {
    const auto connector = connectors_.find(id);
    if (connector == connectors_.end() || !connector->second.retry_if_stalled(is_network_lossy, get_time()))
      return;
    std::erase_if(retried_links_, [&](LinkId other) { return other == id || !connectors_.contains(other); });
    retried_links_.push_back(id);
    if (retried_links_.size() <= kMaxSpareConnectionCount) return;
    connectors_.at(retried_links_.front()).close_spare_connection();
    retried_links_.erase(retried_links_.begin());
  }

  void handle_unknown_datagram(const Datagram& datagram) override {
    if (acceptor_) acceptor_->handle_datagram(datagram);
  }

  void finish_connecting(LinkId id, Result<TlsStream> stream) {
    connectors_.erase(id);
    Link& link = *links_.at(id);
    const Status status = stream.map([&](TlsStream& value) { attach_stream(link, std::move(value)); });
    if (!status) link.schedule_failure(status.error());
    if (config_.on_connect_result) config_.on_connect_result(status);
  }

  void handle_message(LinkId id, std::string_view message) override {
    has_new_input_ = true;
    if (prober_.has_silent_hosts()) {
      Link& link = *links_.at(id);
      // A host that receives nothing can still send.
      if (is_host_confirmed_silent(link) && link.get_host_silence() == Duration{})
        prober_.record_response(*find_peer_address(link));
    }
    if (machine_ != nullptr) machine_->handle_message(id, message);
  }

  void handle_background_output(LinkId id) override { background_sender_.add_link(links_.at(id)); }

  void handle_partial_message(LinkId id) override { repair_.record_partial_message(id); }

  void handle_failure(LinkId id, const Error& error) override {
    close_link(id);
    if (machine_ != nullptr) machine_->handle_link_closed(id, error);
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
    connectors_.clear();
    for (const auto& [id, link] : std::exchange(links_, {})) repair_.remove_link(*link);
    if (on_exit_) std::exchange(on_exit_, nullptr)(*exit_status_);
  }

  StateMachine* machine_ = nullptr;  // Null before `start` and after `request_exit`.
  absl::flat_hash_map<LinkId, std::shared_ptr<Link>> links_;
  std::map<std::string, TimePoint> backlog_times_;  // By host: when it was last seen to receive a backlog.
  TimePoint backlog_scan_time_;
  TimePoint wakeup_time_ = kNever;
  int wakeup_poll_count_ = 0;
  bool has_new_input_ = false;

  EventLoop& loop_;
  const TlsContext& tls_context_;
  TransportConfig config_;
  FileDescriptor listener_;
  LinkId last_link_id_ = kNoLink;
  std::unique_ptr<Acceptor> acceptor_;
  std::map<LinkId, Connector> connectors_;
  std::string datagram_address_;
  LossRepair repair_;
  HostProber prober_{
      create_probe_system(loop_, config_.listen_address, [this] { return list_references(); })};
  std::vector<LinkId> retried_links_;  // Those that may have a spare connection, oldest first.
  BackgroundSender background_sender_{loop_};
  std::optional<WorkerPool> workers_;
  std::optional<Status> exit_status_;
  std::function<void(Status)> on_exit_;

  std::unique_ptr<Timer> wakeup_timer_ = loop_.create_timer([this] { handle_wakeup_timer(); });
  std::unique_ptr<Timer> exit_timer_ = loop_.create_timer([this] { finish_exit(); });
};

}  // namespace

Result<std::unique_ptr<TlsEnvironment>> create_tls_environment(EventLoop& loop, const TlsContext& tls_context,
                                                               TransportConfig config) {
  if (std::signal(SIGPIPE, SIG_IGN) == SIG_ERR) return make_system_error("cannot ignore SIGPIPE");
  auto sockets = create_sockets(config.listen_address);
  if (!sockets) return forward_error(sockets);
  return std::make_unique<TlsEnvironmentImpl>(loop, tls_context, std::move(config), std::move(*sockets));
}

}  // namespace tgfs
