// One link on the event loop: its send queue and its incoming frames.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "base/common/bytes.h"
#include "base/common/environment.h"
#include "base/common/memory_budget.h"
#include "runtime/transport/event_loop.h"
#include "runtime/transport/framing.h"
#include "runtime/transport/socket_address.h"
#include "runtime/transport/stream_repair.h"
#include "runtime/transport/tls_stream.h"

namespace tgfs {

// Called only from the event loop, never from inside a call to the link.
class LinkObserver {
 public:
  virtual ~LinkObserver() = default;

  virtual void handle_message(LinkId id, std::string_view message) = 0;
  // The input ends within a message.
  virtual void handle_partial_message(LinkId id) = 0;
  // The link awaits a call of `send_background_burst`. Unlike the others, this call can come from inside a
  // call to the link.
  virtual void handle_background_output(LinkId id) = 0;
  // The last call. The link is closed.
  virtual void handle_failure(LinkId id, const Error& error) = 0;
};

struct LinkConfig {
  // A link fails with ENOBUFS if its peer reads nothing of a long send queue for this long.
  Duration stall_timeout = std::chrono::seconds(10);
  MessageReplacer replace_message = nullptr;
  // A link fails with ECONNRESET if its peer's datagrams arrive after so many of TCP's timeouts in a row. A
  // firewall may have lost the state of the connection.
  int max_timeout_count = 6;
};

// Must be owned by a shared_ptr, which keeps it alive while an observer closes and drops it.
class Link : public std::enable_shared_from_this<Link> {
 public:
  // `config` outlives the link.
  Link(LinkId id, EventLoop& loop, const LinkConfig& config, LinkObserver& observer);

  // `stream` has completed its handshake. Until this call, messages are queued.
  void attach_stream(TlsStream stream);
  // These three are as in Environment.
  void send_message(std::string_view message);
  void send_bulk_message(std::string_view message);
  void send_background_message(std::string_view head, std::string_view payload);
  // Returns whether the link awaits another such call.
  bool send_background_burst();
  // Sends the end of the stream after the queued messages. The link fails when the peer then closes it.
  void finish_output();
  // Reports `error` to the observer from the event loop.
  void schedule_failure(Error error);
  // Ends the calls to the observer.
  void close();
  LinkId get_id() const { return id_; }
  // Returns -1 before `attach_stream`.
  int get_descriptor() const { return stream_ ? stream_->get_descriptor() : -1; }
  bool has_partial_message() const {
    return decoder_.has_partial_frame() || (bulk_decoder_ && bulk_decoder_->has_partial_frame());
  }
  Duration get_round_trip_time() const { return round_trip_time_; }
  // Empty for an accepted link.
  const std::string& get_address() const { return address_; }
  // For the connecting end. The first message tells the peer `own_datagram_address`.
  void set_addresses(std::string address, std::string own_datagram_address);

  // The remaining calls need the stream.
  EndpointId get_endpoint_id() const { return stream_->get_local_id(); }
  std::optional<SocketAddress> find_datagram_address() const;
  Datagram make_probe();
  // Delivers the input that has arrived, and returns whether `datagram` continues it.
  bool lacks_data(const Datagram& datagram);
  // Delivers the data of `datagram`, and returns the responses.
  std::vector<Datagram> handle_datagram(const Datagram& datagram);
  // Returns whether `datagram`, which has been handled, shows that neither end lacks anything.
  bool is_synchronized(const Datagram& datagram) const;
  // As in Environment.
  Duration get_host_silence();

 private:
  void handle_readiness(bool is_readable, bool is_writable);
  void receive_messages();
  void deliver_messages(FrameDecoder& decoder, std::string_view input);
  // Returns false if `message` has been refused or replaced instead.
  bool admit_message(std::string_view message);
  // Writes the frames that precede a message of `size` bytes, and its header. Returns their end.
  char* write_headers(char* output, FrameType type, size_t size);
  void queue_bulk_message(std::string_view head, std::string_view payload);
  bool has_background_output() const {
    return is_background_ && !is_finishing_output_ && !bulk_queue_.empty();
  }
  void send_bulk_chunks();
  void queue_bytes(std::list<Bytes>& queue, std::string_view data);
  bool has_queued_bytes() const { return queued_byte_count_ != 0; }
  // Returns the part of `data` that the socket did not take.
  std::string_view write_bytes(std::string_view data);
  void send_bytes(std::string_view data);
  void flush_queue();
  void start_stall_timer();
  void report_failure(const Error& error);

  LinkId id_;
  EventLoop& loop_;
  const LinkConfig& config_;
  LinkObserver& observer_;
  bool is_open_ = true;
  bool is_finishing_output_ = false;
  bool has_write_failed_ = false;
  Duration round_trip_time_{};  // Of the handshake.
  std::optional<TlsStream> stream_;
  FrameDecoder decoder_{config_.replace_message};
  std::list<Bytes> send_queue_;
  uint64_t queued_byte_count_ = 0;  // With `bulk_queue_`.
  std::string announcement_;        // The frame that precedes the first message.
  std::unique_ptr<DescriptorWatch> watch_;
  std::unique_ptr<Timer> failure_timer_;
  std::unique_ptr<Timer> stall_timer_;
  bool has_flushed_bytes_ = false;  // Since the start of `stall_timer_`.
  std::string address_;
  std::list<Bytes> bulk_queue_;  // Frames that are not yet part of a chunk.
  bool is_background_ = false;   // The last of those frames is a background message.
  std::unique_ptr<FrameDecoder> bulk_decoder_;
  std::optional<StreamRepair> repair_;
  std::string datagram_address_;  // The peer's.
  // As of the last `get_host_silence`. The output up to `unacknowledged_offset_` precedes the silence.
  uint64_t acknowledged_offset_ = 0;
  uint64_t unacknowledged_offset_ = 0;
  TimePoint silence_start_time_;
};

}  // namespace tgfs
