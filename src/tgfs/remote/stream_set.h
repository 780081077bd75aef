// One side of a tunnel's streams. Each connects a local socket to one of the other side, and loses or repeats
// no byte when a link is replaced.
#pragma once

#include <map>

#include "tgfs/remote/link.h"

namespace tgfs::remote {

// Sees, and may change, the bytes of one stream. An error ends the stream.
class StreamFilter {
 public:
  virtual ~StreamFilter() = default;

  // Precedes each read of the stream's socket.
  virtual void inspect_socket(int /*descriptor*/) {}
  virtual bool may_respond() const { return true; }  // In `filter_requests`.
  virtual bool is_abandoned() const { return false; }
  // Follows the close of the socket, if the other side's socket was closed first.
  virtual void handle_peer_end() {}
  // Both take the next bytes of their direction, and append to the queues. They are named for the gateway,
  // whose socket has the responses.
  virtual Status filter_requests(std::string_view bytes, Duration clock_offset, std::string& to_front_end,
                                 std::string& to_client) = 0;
  virtual Status filter_responses(std::string_view bytes, std::string& to_client) = 0;
};

class StreamSet {
 public:
  // A stream sends at most `window_bytes` beyond its acknowledgment, and takes at most `peer_window_bytes`.
  StreamSet(EventLoop& loop, size_t window_bytes, size_t peer_window_bytes);
  StreamSet(const StreamSet&) = delete;
  StreamSet& operator=(const StreamSet&) = delete;
  ~StreamSet();

  // `filter` may be null.
  void add_stream(StreamId id, FileDescriptor socket, std::unique_ptr<StreamFilter> filter = nullptr);

  void close_streams();
  // Ends those whose filter says so, as if their sockets were closed.
  void end_abandoned_streams();
  size_t size() const { return streams_.size(); }
  // Returns the highest stream that has sent a message.
  StreamId get_last_started_stream() const { return last_started_stream_; }

  // `link` may be null, and outlives its use.
  void set_link(Link* link);
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }
  // Ignores the messages that belong to no stream. After an error, the link must be closed.
  Status handle_message(const LinkMessage& message);
  // Sends what the link has room for, from each stream in turn.
  void send_pending_messages();

 private:
  struct Stream;

  Status receive_data(Stream& stream, const StreamData& data);
  void read_socket(Stream& stream);
  void write_socket(Stream& stream);
  // Returns false if the stream has nothing to send.
  bool send_next_message(StreamId id, Stream& stream);

  EventLoop& loop_;
  const size_t window_bytes_;
  const size_t peer_window_bytes_;
  Link* link_ = nullptr;
  Duration clock_offset_{};
  std::map<StreamId, std::unique_ptr<Stream>> streams_;
  StreamId last_started_stream_ = 0;
  StreamId last_sending_stream_ = 0;
};

// The bandwidth of a stream is at most its window in each round trip: 40 MiB/s of responses at 100 ms.
inline constexpr size_t kRequestWindowBytes = size_t{1} << 20;
inline constexpr size_t kResponseWindowBytes = size_t{4} << 20;

}  // namespace tgfs::remote
