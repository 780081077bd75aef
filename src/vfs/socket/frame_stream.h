// The server's end of one client connection: requests in, replies out, without blocking.
#pragma once

#include <deque>

#include "base/common/bytes.h"
#include "base/common/file_descriptor.h"
#include "base/common/memory_budget.h"
#include "runtime/transport/event_loop.h"

namespace tgfs {

// Returns the budget that the large requests of all connections share. It has room for one of the greatest
// size.
std::shared_ptr<MemoryBudget> create_request_budget();

class FrameStream {
 public:
  // `on_request` gets a request's body, and must not destroy the stream. `on_closed` must destroy it. A
  // client that sends a request before it has the previous reply is disconnected.
  FrameStream(EventLoop& loop, FileDescriptor socket, std::shared_ptr<MemoryBudget> request_budget,
              std::function<void(std::string_view)> on_request, std::function<void()> on_closed);

  // Sends the reply to the pending request: the output of `encode_frame`, then the payload, which is not
  // copied.
  void send_reply(std::string frame, const Chunks& payload = {});

 private:
  // Both return false if the connection has ended.
  bool receive_input();
  bool deliver_request();
  // Returns false if the request whose header has arrived must wait in the socket.
  bool reserve_request_memory();
  void flush_output();

  FileDescriptor socket_;
  std::unique_ptr<DescriptorWatch> watch_;
  std::function<void(std::string_view)> on_request_;
  MemoryReservation request_memory_;  // Until the reply, because a write keeps a copy of its data.
  std::unique_ptr<Timer> retry_timer_;
  std::string input_;
  std::deque<Bytes> output_;
  bool is_request_pending_ = false;
};

}  // namespace tgfs
