// Carries the connections of the clients on a standby's host to the primary, over the link between the two.
// Both sides have one.
#pragma once

#include <map>
#include <vector>

#include "base/common/file_descriptor.h"
#include "runtime/transport/event_loop.h"

namespace tgfs {

class ClientTunnel {
 public:
  using Sender = std::function<void(std::string_view frame)>;
  // Returns the primary's end of a new connection to its client server.
  using Connector = std::function<FileDescriptor()>;

  // As StandbyClients::record_requests.
  using Observer =
      std::function<void(uint64_t stream, std::string_view bytes, const std::vector<pid_t>& pids)>;

  // Only the primary's side has `connect`, and only the standby's `observe`.
  ClientTunnel(EventLoop& loop, Sender send_frame, Connector connect = {}, Observer observe = {})
      : loop_(loop),
        send_frame_(std::move(send_frame)),
        connect_(std::move(connect)),
        observe_(std::move(observe)) {}

  // For the standby's side. `socket` is non-blocking.
  void add_client(FileDescriptor socket);
  // Sends `bytes` on a stream of their own.
  void send_requests(std::string_view bytes);
  void handle_frame(std::string_view bytes);
  // Sends what the sockets have now, before an exit.
  void flush_streams();
  // The link has ended. Each client connects again, and restores its files.
  void close_streams() { streams_.clear(); }
  // The same for the primary's side, whose connections keep the files for kInheritanceDuration.
  void suspend_streams();

 private:
  struct Stream {
    FileDescriptor socket;
    std::unique_ptr<DescriptorWatch> watch;
    std::vector<pid_t> pids{0, 0};  // Of its creator and its latest sender.
    std::string output;
    uint64_t unacknowledged_size = 0;  // Of the bytes sent to the other side.
    uint64_t consumed_size = 0;        // Of its bytes, since the last acknowledgment.
    bool has_peer_closed = false;
  };

  void add_stream(uint64_t id, FileDescriptor socket);
  void close_expired_sockets();
  // Both may erase the stream.
  void read_socket(uint64_t id);
  void write_socket(uint64_t id);

  EventLoop& loop_;
  Sender send_frame_;
  Connector connect_;
  Observer observe_;
  std::map<uint64_t, Stream> streams_;
  uint64_t last_id_ = 0;
  std::multimap<TimePoint, FileDescriptor> suspended_sockets_;  // By the time of their close.
  std::unique_ptr<Timer> close_timer_ = loop_.create_timer([this] { close_expired_sockets(); });
};

}  // namespace tgfs
