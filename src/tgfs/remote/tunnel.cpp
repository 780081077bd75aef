#include "tgfs/remote/tunnel.h"

#include <algorithm>
#include <list>

#include "runtime/session_connector/tunnel_control.h"
#include "tgfs/remote/client_monitor.h"
#include "tgfs/remote/client_proxy.h"

namespace tgfs::remote {
namespace {

using namespace std::chrono_literals;

// After this silence, the tunnel dials again. It keeps the link until another one has responded.
constexpr Duration kSilenceTimeout = 3 * kLinkHeartbeatInterval;
// The other routes wait this long for the preferred one, whose gateway has the streams.
constexpr Duration kPreferenceDelay = 500ms;
constexpr Duration kAttemptTimeout = 15s;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 5s;
constexpr Duration kShutdownTimeout = 2s;
// Two clocks diverge by at most 1/1000: NTP slews each by at most 500 ppm.
constexpr int kInverseClockDrift = 1000;

// An endpoint, with at most one attempt or link.
struct Route {
  void end_attempt() {
    link.reset();
    attempt.reset();
  }

  void forget_attempts() {
    end_attempt();
    dial_time = {};
    retry_delay = kMinRetryDelay;
    failure.reset();
  }

  Endpoint endpoint;
  std::unique_ptr<ConnectionAttempt> attempt;
  std::unique_ptr<Link> link;
  TimePoint dial_time;  // Of `attempt`, or else of the next one.
  Duration retry_delay = kMinRetryDelay;
  std::optional<Error> failure;  // Of the latest attempt since the last link.
};

bool is_final_failure(const Route& route) {
  return route.failure && (route.failure->code == ECONNREFUSED || route.failure->code == EKEYREJECTED ||
                           route.failure->code == EPROTONOSUPPORT);
}

class Tunnel {
 public:
  Tunnel(const std::vector<Endpoint>& endpoints, int control_socket)
      : control_socket_(control_socket),
        control_watch_(loop_->watch_descriptor(control_socket, [this](bool, bool) { accept_stream(); })),
        timer_(loop_->create_timer([this] { check_routes(); })) {
    for (const Endpoint& endpoint : endpoints) routes_.push_back({endpoint});
  }

  void run() {
    check_routes();
    loop_->run();
  }

 private:
  void accept_stream() {
    Result<FileDescriptor> socket = receive_stream(control_socket_);
    if (!socket) return shut_down(socket.error());
    if (!*socket) return;
    if (!end_cause_) {
      auto monitor = create_client_monitor(*socket);
      streams_.add_stream(++last_stream_id_, std::move(*socket), std::move(monitor));
      return streams_.send_pending_messages();
    }
    const std::string frame = encode_refusal(client_protocol::kNoCall, *end_cause_);
    std::ignore = ::write(socket->get(), frame.data(), frame.size());
  }

  // The gateway closes the link when it has released the client's files.
  void shut_down(const Error& cause) {
    control_watch_.reset();
    if (!active_) return loop_->stop();
    streams_.set_link(nullptr);
    active_->link->send_message(Shutdown{cause});
    timer_ = loop_->create_timer([this] { loop_->stop(); });
    timer_->set_expiry(Clock::now() + kShutdownTimeout);
  }

  void report_state(const TunnelState& state) const {
    const std::string message = encode_value(state);
    std::ignore = ::write(control_socket_, message.data(), message.size());
  }

  // A tool takes ECONNREFUSED as the reason to start a temporary session on its own host.
  void end_session(Error cause) {
    if (cause.code == ECONNREFUSED) cause.code = ENOTCONN;
    report_state(end_cause_ = cause);
    streams_.set_link(nullptr);
    streams_.close_streams();
    active_.reset();
    routes_.clear();
    timer_->set_expiry(kNever);
  }

  Error describe_failures() const {
    Error error;
    for (const Route& route : routes_) {
      const Error failure = route.failure.value_or(Error{ETIMEDOUT, "no response"});
      if (error.code == 0 || !is_final_failure(route)) error.code = failure.code;
      error.message += fmt::format("{}cannot connect to {}: {}", error.message.empty() ? "" : "\n",
                                   route.endpoint.name, failure.message);
    }
    return error;
  }

  void check_routes() {
    const TimePoint now = Clock::now();
    timer_->set_expiry(now + kLinkHeartbeatInterval);
    streams_.end_abandoned_streams();
    if (active_ && !active_->link->is_congested()) send_status();
    if (active_ && active_->link->get_silence() < kSilenceTimeout) {
      contact_time_ = now;
      timer_->set_expiry(now +
                         std::min(kLinkHeartbeatInterval, kSilenceTimeout - active_->link->get_silence()));
      for (Route& route : routes_) route.forget_attempts();
      return;
    }
    TimePoint wakeup = now + kLinkHeartbeatInterval;
    for (Route& route : routes_) {
      if (const Route& preferred = routes_.front(); &route != &preferred && !route.failure && !route.attempt)
        route.dial_time = preferred.failure ? now : preferred.dial_time + kPreferenceDelay;
      if (route.attempt && now >= get_attempt_deadline(route))
        fail_route(route,
                   {ETIMEDOUT, fmt::format("no response within {}", format_duration(kAttemptTimeout))});
      if (!route.attempt && route.dial_time <= now) dial_route(route);
      wakeup = std::min(wakeup, route.attempt ? get_attempt_deadline(route) : route.dial_time);
    }
    timer_->set_expiry(wakeup);
    const auto has_ended = [this](const Route& route) {
      return gateway_id_ == 0 ? route.failure.has_value() : is_final_failure(route);
    };
    if (std::ranges::all_of(routes_, has_ended) || now - contact_time_ > kReconnectTimeout)
      end_session(describe_failures());
  }

  // The first link has one timeout for all routes.
  TimePoint get_attempt_deadline(const Route& route) const {
    return (gateway_id_ == 0 ? contact_time_ : route.dial_time) + kAttemptTimeout;
  }

  void dial_route(Route& route) {
    if (gateway_id_ == 0 && route.failure) return void(route.dial_time = kNever);
    route.dial_time = Clock::now();
    auto attempt = route.endpoint.dial(*loop_, [this, &route](Result<Transport> transport) {
      if (!transport) return fail_route(route, transport.error());
      // A link becomes the active one at its first message, so the handlers find their route by its address.
      const auto link = std::make_shared<Link*>();
      route.link = std::make_unique<Link>(
          *loop_, std::move(*transport),
          Link::Handlers{
              [this, link, &route](const LinkMessage& message) { handle_message(route, *link, message); },
              [this] { streams_.send_pending_messages(); },
              [this, link, &route](const Error& cause) { close_link(route, *link, cause); }});
      *link = route.link.get();
    });
    if (!attempt) return fail_route(route, attempt.error());
    route.attempt = std::move(*attempt);
  }

  void fail_route(Route& route, const Error& cause) {
    route.failure = cause;
    route.end_attempt();
    route.dial_time = Clock::now() + route.retry_delay;
    route.retry_delay = std::min(2 * route.retry_delay, kMaxRetryDelay);
    timer_->set_expiry(Clock::now());
  }

  bool is_active(const Link* link) const { return active_ && active_->link.get() == link; }

  void close_link(Route& route, const Link* link, const Error& cause) {
    if (!control_watch_) return loop_->stop();
    if (!is_active(link)) return fail_route(route, cause);
    route.failure = cause;
    if (!is_final_failure(route)) route.failure.reset();
    // A link that fails at once must not be replaced in a tight loop.
    if (!route.attempt)
      route.dial_time =
          is_final_failure(route) ? Clock::now() + kMaxRetryDelay : active_->dial_time + kMinRetryDelay;
    streams_.set_link(nullptr);
    active_.reset();
    timer_->set_expiry(Clock::now());
  }

  void handle_message(Route& route, const Link* link, const LinkMessage& message) {
    if (!control_watch_) return;
    if (const auto* shutdown = std::get_if<Shutdown>(&message))
      return close_link(route, link, shutdown->cause);
    if (const auto* status = std::get_if<GatewayStatus>(&message)) {
      if (!is_active(link)) activate_route(route, *status);
      return update_clock_offset(status->time);
    }
    const Status status = is_active(link) ? streams_.handle_message(message)
                                          : make_error(EBADMSG, "the gateway has not sent its status");
    if (!status) close_link(route, link, status.error());
  }

  void activate_route(Route& route, const GatewayStatus& status) {
    if (gateway_id_ == 0) report_state({});
    // Invariant: a stream reaches only one gateway, so no request runs twice.
    if (std::exchange(gateway_id_, status.gateway_id) != status.gateway_id) tunnel_id_ = generate_id();
    streams_.set_link(route.link.get());
    active_.reset();
    active_ = Route{{}, std::move(route.attempt), std::move(route.link), route.dial_time};
    for (Route& other : routes_) other.forget_attempts();
    routes_.splice(routes_.begin(), routes_,
                   std::ranges::find(routes_, &route, [](const Route& other) { return &other; }));
    clock_offset_.reset();
    send_status();
  }

  void send_status() {
    active_->link->send_message(TunnelStatus{tunnel_id_, streams_.get_last_started_stream()});
  }

  // Each sample is a lower bound, by its transit time. So the gateway's deadline of a call precedes the
  // client's by the time that the response needs, and no delay of a request can extend it.
  void update_clock_offset(Duration gateway_time) {
    const TimePoint now = Clock::now();
    const Duration sample = gateway_time - now.time_since_epoch();
    const Duration drift = (now - std::exchange(clock_sample_time_, now)) / kInverseClockDrift;
    clock_offset_ = clock_offset_ ? std::max(sample, *clock_offset_ - drift) : sample;
    streams_.set_clock_offset(*clock_offset_);
  }

  const std::unique_ptr<EventLoop> loop_ = create_event_loop();
  const int control_socket_;
  std::unique_ptr<DescriptorWatch> control_watch_;  // Null once the client has exited.
  std::unique_ptr<Timer> timer_;
  std::list<Route> routes_;      // The first is the preferred one.
  std::optional<Route> active_;  // The attempt and the link that carry the streams.
  StreamSet streams_{*loop_, kRequestWindowBytes, kResponseWindowBytes};
  StreamId last_stream_id_ = 0;
  uint64_t tunnel_id_ = 0;
  uint64_t gateway_id_ = 0;  // 0 before the first link.
  TimePoint contact_time_ = Clock::now();
  std::optional<Duration> clock_offset_;
  TimePoint clock_sample_time_;
  TunnelState end_cause_;
};

}  // namespace

void run_tunnel(const std::vector<Endpoint>& endpoints, int control_socket) {
  Tunnel(endpoints, control_socket).run();
}

void run_tunnel(const std::string& session, int control_socket) {
  const Result<std::vector<Endpoint>> endpoints = list_endpoints(session);
  if (endpoints) return run_tunnel(*endpoints, control_socket);
  const std::string message = encode_value(TunnelState(endpoints.error()));
  std::ignore = ::write(control_socket, message.data(), message.size());
}

}  // namespace tgfs::remote
