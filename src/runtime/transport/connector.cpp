#include "runtime/transport/connector.h"

#include <utility>

#include "runtime/transport/tcp_socket.h"

namespace tgfs {
namespace {

// Bounds the handshakes that a busy daemon may have to repeat for nothing.
constexpr int kMaxSpeculativeRetryCount = 4;
// Retry N, counted from 0, waits for N * N of these, so the early ones do not use up that bound.
constexpr Duration kSpeculativeRetryDelay = std::chrono::milliseconds(30);

}  // namespace

Connector::Connector(const Config& config, const SocketAddress& destination, FileDescriptor socket,
                     std::function<void(Result<TlsStream>)> on_done)
    : config_(config),
      destination_(destination),
      on_done_(std::move(on_done)),
      first_(start_attempt(std::move(socket))) {}

Connector::Attempt Connector::start_attempt(FileDescriptor socket) {
  return {std::make_unique<Handshake>(
      config_.loop, TlsNegotiation(config_.tls_context, std::move(socket), TlsSide::kClient), config_.timeout,
      [this](Result<TlsStream> stream) { std::exchange(on_done_, nullptr)(std::move(stream)); })};
}

bool Connector::retry_if_stalled(bool is_network_lossy, TimePoint now) {
  const int count = speculative_retry_count_;
  is_network_lossy &=
      count < kMaxSpeculativeRetryCount && now - start_time_ >= count * count * kSpeculativeRetryDelay;
  if (!is_stalled(first_, is_network_lossy, now)) {
    if (latest_.handshake && !get_tcp_status(latest_.handshake->get_descriptor()).is_established)
      latest_ = {};
    return false;
  }
  if (now < retry_time_ || (latest_.handshake && !is_stalled(latest_, is_network_lossy, now))) return false;
  if (!is_stalled(latest_.handshake ? latest_ : first_, /*is_network_lossy=*/false, now))
    ++speculative_retry_count_;
  retry_time_ = now + (now - start_time_) / 2;
  latest_ = {};
  // A lack of descriptors leaves the first connection.
  if (auto socket = start_connection(destination_, config_.source))
    latest_ = start_attempt(std::move(*socket));
  return latest_.handshake != nullptr;
}

void Connector::close_spare_connection() {
  if (get_descriptor() != first_.handshake->get_descriptor()) first_ = std::move(latest_);
  latest_ = {};
}

bool Connector::is_stalled(Attempt& attempt, bool is_network_lossy, TimePoint now) {
  const int descriptor = attempt.handshake->get_descriptor();
  const TcpStatus status = get_tcp_status(descriptor);
  if (!status.is_established) return true;
  attempt.accept_time = std::min(attempt.accept_time, now);
  return now - attempt.accept_time > 2 * status.round_trip_time &&
         (is_network_lossy || get_send_queue_size(descriptor) > 0);
}

Duration Connector::get_host_silence() const {
  const TcpStatus status = get_tcp_status(get_descriptor());
  if (!status.is_established) return Clock::now() - start_time_;
  return status.has_packets_in_flight ? status.acknowledgment_idle_time : Duration();
}

int Connector::get_descriptor() const {
  const bool is_latest_accepted =
      latest_.handshake && get_tcp_status(latest_.handshake->get_descriptor()).is_established;
  return (is_latest_accepted ? latest_ : first_).handshake->get_descriptor();
}

}  // namespace tgfs
