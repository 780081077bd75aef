#include "runtime/transport/link.h"

#include <absl/container/fixed_array.h>
#include <endian.h>
#include <sys/socket.h>

#include <algorithm>
#include <bit>

#include "runtime/transport/tcp_socket.h"
#include "runtime/transport/unsent_bytes.h"

namespace tgfs {
namespace {

// Bounds how long the bulk messages of all links keep the event loop from other work.
constexpr int kMaxChunksPerEvent = 4;

using OffsetBytes = std::array<char, sizeof(uint64_t)>;
constexpr size_t kFrameOverheadBytes = 2 * kFrameHeaderBytes + sizeof(OffsetBytes);

}  // namespace

Link::Link(LinkId id, EventLoop& loop, const LinkConfig& config, LinkObserver& observer)
    : id_(id), loop_(loop), config_(config), observer_(observer) {}

void Link::set_addresses(std::string address, std::string own_datagram_address) {
  datagram_address_ = address_ = std::move(address);
  const auto header = encode_frame_header(own_datagram_address.size(), FrameType::kDatagramAddress);
  announcement_ = std::move(own_datagram_address.insert(0, header.data(), header.size()));
}

void Link::attach_stream(TlsStream stream) {
  stream_ = std::move(stream);
  repair_.emplace(stream_->get_socket(), stream_->get_peer_id());
  round_trip_time_ = get_tcp_status(stream_->get_descriptor()).round_trip_time;
  if (!is_open_) return;
  watch_ = loop_.watch_descriptor(stream_->get_descriptor(), [this](bool is_readable, bool is_writable) {
    handle_readiness(is_readable, is_writable);
  });
  flush_queue();
}

bool Link::admit_message(std::string_view message) {
  if (!is_open_ || is_finishing_output_) return false;
  if (message.size() <= kMaxSmallMessageBytes) return true;
  if (const Status status = check_message_size(message.size()); !status) {
    schedule_failure(status.error());
    return false;
  }
  const auto replacement = replace_refused_message(config_.replace_message, message, message.size());
  if (replacement) send_message(*replacement);
  return !replacement;
}

void Link::send_message(std::string_view message) {
  if (!admit_message(message)) return;
  // The header shares a record with the start of the message. A larger buffer on the stack would move
  // libssl's frames to cold pages.
  absl::FixedArray<char, 1024> record(
      std::min(announcement_.size() + kFrameOverheadBytes + message.size(), kMaxPlaintextBytes));
  char* const end = write_headers(record.data(), FrameType::kMessage, message.size());
  const size_t copied_size = message.copy(end, record.end() - end);
  send_bytes({record.data(), record.size()});
  send_bytes(message.substr(copied_size));
}

char* Link::write_headers(char* output, FrameType type, size_t size) {
  output = std::ranges::copy(announcement_, output).out;
  announcement_.clear();
  const uint64_t receive_offset = stream_ ? stream_->get_socket().get_receive_offset() : 0;
  output = std::ranges::copy(encode_frame_header(sizeof(OffsetBytes), FrameType::kReceiveOffset), output).out;
  output = std::ranges::copy(std::bit_cast<OffsetBytes>(htole64(receive_offset)), output).out;
  return std::ranges::copy(encode_frame_header(size, type), output).out;
}

void Link::send_bulk_message(std::string_view message) {
  if (!admit_message(message)) return;
  is_background_ = false;
  queue_bulk_message({}, message);
}

// A request belongs to an admitted operation, and so has no replacement.
void Link::send_background_message(std::string_view head, std::string_view payload) {
  if (!is_open_ || is_finishing_output_) return;
  if (const Status status = check_message_size(head.size() + payload.size()); !status)
    return schedule_failure(status.error());
  // A small request must not wait for another client's large one on a slow link.
  if (payload.size() <= kMaxPlaintextBytes && queued_byte_count_ > kMaxPlaintextBytes)
    return send_message(std::string(head).append(payload));
  is_background_ = true;
  queue_bulk_message(head, payload);
}

void Link::queue_bulk_message(std::string_view head, std::string_view payload) {
  const auto header = encode_frame_header(head.size() + payload.size());
  queue_bytes(bulk_queue_, std::string(header.data(), header.size()).append(head));
  queue_bytes(bulk_queue_, payload);
}

bool Link::send_background_burst() {
  if (!is_open_ || !has_background_output()) return false;
  send_bulk_chunks();
  return send_queue_.empty() && !bulk_queue_.empty();
}

// A chunk fills one record. The send queue is empty, so all queued bytes are those of bulk messages.
void Link::send_bulk_chunks() {
  std::array<char, kMaxPlaintextBytes> record;
  for (int count = 1; count <= kMaxChunksPerEvent && send_queue_.empty() && !bulk_queue_.empty(); ++count) {
    const size_t chunk_size =
        std::min<uint64_t>(queued_byte_count_, record.size() - kFrameOverheadBytes - announcement_.size());
    char* end = write_headers(record.data(), FrameType::kBulkChunk, chunk_size);
    for (const char* const chunk_end = end + chunk_size; end != chunk_end;) {
      std::string_view& data = bulk_queue_.front().view;
      const size_t size = data.copy(end, chunk_end - end);
      end += size;
      data.remove_prefix(size);
      if (data.empty()) bulk_queue_.pop_front();
    }
    queued_byte_count_ -= chunk_size;
    stream_->get_socket().set_more_output(count < kMaxChunksPerEvent && !bulk_queue_.empty());
    send_bytes({record.data(), end});
    has_flushed_bytes_ |= send_queue_.empty();
  }
  stream_->get_socket().set_more_output(false);
}

void Link::finish_output() {
  is_finishing_output_ = true;
  if (is_open_ && stream_) flush_queue();
  if (!stream_ && !has_queued_bytes()) schedule_failure({ECANCELED, "the link was never used"});
}

void Link::schedule_failure(Error error) {
  if (!is_open_) return;
  close();
  failure_timer_ = loop_.create_timer([this, cause = std::move(error)] { report_failure(cause); });
  failure_timer_->set_expiry(TimePoint());
}

void Link::close() {
  is_open_ = false;
  watch_.reset();
  failure_timer_.reset();
  stall_timer_.reset();
}

void Link::report_failure(const Error& error) {
  close();
  observer_.handle_failure(id_, error);
}

void Link::handle_readiness(bool is_readable, bool is_writable) {
  const auto self = shared_from_this();
  if (is_writable) flush_queue();
  if (is_readable) receive_messages();
}

// Reads once, so that a large message does not delay the other links.
void Link::receive_messages() {
  // On the stack, it would move the handler's frames to further pages.
  thread_local const auto buffer = std::make_unique_for_overwrite<TlsStream::ReadBuffer>();
  const auto input = stream_->read(*buffer);
  if (!input) return report_failure(input.error());
  deliver_messages(decoder_, *input);
  if (is_open_ && (stream_->has_partial_record() || has_partial_message()))
    observer_.handle_partial_message(id_);
}

void Link::deliver_messages(FrameDecoder& decoder, std::string_view input) {
  while (is_open_) {
    const auto message = decoder.decode_message(input);
    if (!message) return report_failure(message.error());
    if (!message->has_value()) return;
    const FrameType type = decoder.get_frame_type();
    if (type == FrameType::kMessage) {
      observer_.handle_message(id_, **message);
    } else if (type == FrameType::kReceiveOffset && (*message)->size() == sizeof(OffsetBytes)) {
      OffsetBytes bytes{};
      (*message)->copy(bytes.data(), bytes.size());
      stream_->get_socket().record_delivery(le64toh(std::bit_cast<uint64_t>(bytes)));
    } else if (type == FrameType::kDatagramAddress) {
      datagram_address_ = **message;
    } else if (type == FrameType::kBulkChunk && &decoder == &decoder_) {
      if (!bulk_decoder_) bulk_decoder_ = std::make_unique<FrameDecoder>(config_.replace_message);
      deliver_messages(*bulk_decoder_, **message);
    } else {
      report_failure({EPROTO, fmt::format("unexpected frame of type {}", static_cast<int>(type))});
    }
  }
}

// After a write error the output is discarded. Reading delivers what the peer sent before it closed the
// connection, and then fails.
std::string_view Link::write_bytes(std::string_view data) {
  while (!data.empty() && !has_write_failed_) {
    const auto size = stream_->write(data);
    if (size == 0U) return data;
    has_write_failed_ = !size;
    data.remove_prefix(size.value_or(0));
  }
  if (has_write_failed_) shutdown(stream_->get_descriptor(), SHUT_RDWR);
  return {};
}

void Link::send_bytes(std::string_view data) {
  if (stream_ && send_queue_.empty()) data = write_bytes(data);
  queue_bytes(send_queue_, data);
}

void Link::queue_bytes(std::list<Bytes>& queue, std::string_view data) {
  if (data.empty()) return;
  append_unsent_bytes(queue, data, /*is_bulk=*/&queue == &bulk_queue_);
  queued_byte_count_ += data.size();
  if (stream_) watch_->set_interest(true, true);
  if (!stall_timer_) start_stall_timer();
}

// The queue of a paused peer would otherwise keep its part of the budget from all clients.
void Link::start_stall_timer() {
  if (queued_byte_count_ <= kMaxSmallMessageBytes) return stall_timer_.reset();
  has_flushed_bytes_ = false;
  stall_timer_ = loop_.create_timer([this] {
    if (stream_) flush_queue();  // This process may be the one that was paused.
    const bool awaits_own_turn = stream_ && has_background_output() && send_queue_.empty();
    if (has_flushed_bytes_ || awaits_own_turn) return start_stall_timer();
    schedule_failure({ENOBUFS, fmt::format("the peer has not read {} queued bytes", queued_byte_count_)});
  });
  stall_timer_->set_expiry(Clock::now() + config_.stall_timeout);
}

void Link::flush_queue() {
  while (!send_queue_.empty()) {
    std::string_view& data = send_queue_.front().view;
    const size_t sent_size = data.size() - write_bytes(data).size();
    queued_byte_count_ -= sent_size;
    has_flushed_bytes_ |= sent_size > 0;
    data.remove_prefix(sent_size);
    if (!data.empty()) break;
    send_queue_.pop_front();
  }
  const bool is_background = has_background_output();
  if (is_background && send_queue_.empty()) observer_.handle_background_output(id_);
  if (!is_background && !bulk_queue_.empty()) send_bulk_chunks();
  watch_->set_interest(true, is_background ? !send_queue_.empty() : has_queued_bytes());
  if (is_finishing_output_ && !has_queued_bytes()) shutdown(stream_->get_descriptor(), SHUT_WR);
}

std::optional<SocketAddress> Link::find_datagram_address() const {
  const Result<SocketAddress> announced = SocketAddress::parse(datagram_address_);
  if (!announced) return std::nullopt;
  std::optional<SocketAddress> address =
      announced->is_wildcard() ? get_peer_address(get_descriptor()) : *announced;
  if (address) address->set_port(announced->get_port());
  return address;
}

Datagram Link::make_probe() {
  get_host_silence();  // Notes the time of the output, before TCP retransmits it.
  return repair_->make_probe();
}

bool Link::lacks_data(const Datagram& datagram) {
  const auto is_lacking = [&] {
    return is_open_ && !datagram.data.empty() &&
           datagram.data_offset + datagram.data.size() > stream_->get_socket().get_receive_offset();
  };
  if (is_lacking()) receive_messages();
  return is_lacking();
}

std::vector<Datagram> Link::handle_datagram(const Datagram& datagram) {
  silence_start_time_ = Clock::now();
  StreamSocket& socket = stream_->get_socket();
  socket.insert_input(datagram.data_offset, datagram.data);
  while (is_open_ && socket.has_inserted_input()) receive_messages();
  if (is_open_ && get_tcp_status(get_descriptor()).consecutive_timeout_count >= config_.max_timeout_count)
    report_failure({ECONNRESET, "the connection is stalled, although its host answers"});
  return is_open_ ? repair_->handle_datagram(datagram) : std::vector<Datagram>();
}

bool Link::is_synchronized(const Datagram& datagram) const {
  const StreamSocket& socket = stream_->get_socket();
  return is_open_ && datagram.available_offset && datagram.available_offset <= socket.get_receive_offset() &&
         !stream_->has_partial_record() && !has_partial_message() &&
         datagram.receive_offset == socket.get_send_offset();
}

Duration Link::get_host_silence() {
  const TcpStatus status = get_tcp_status(get_descriptor());
  const uint64_t send_offset = stream_->get_socket().get_send_offset();
  const uint64_t acknowledged_offset = repair_->get_acknowledged_offset();
  if (!status.has_packets_in_flight || acknowledged_offset == send_offset) return {};
  const TimePoint now = Clock::now();
  if (acknowledged_offset >= unacknowledged_offset_) {
    unacknowledged_offset_ = send_offset;
    silence_start_time_ = std::max(silence_start_time_, now - status.send_idle_time);
  }
  // A host that receives nothing still retransmits, and those packets count as acknowledgments.
  const bool has_advanced = std::exchange(acknowledged_offset_, acknowledged_offset) != acknowledged_offset;
  if (has_advanced || !status.is_awaiting_host)
    silence_start_time_ = std::max(silence_start_time_, now - status.acknowledgment_idle_time);
  return now - silence_start_time_;
}

}  // namespace tgfs
