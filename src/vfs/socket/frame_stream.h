// The server's end of one client connection: requests in, replies out, without blocking.
#pragma once

#include <deque>

#include "base/common/bytes.h"
#include "base/common/file_descriptor.h"
#include "runtime/transport/event_loop.h"

namespace tgfs {

class FrameStream {
 public:
  // `on_request` gets a request's body, and must not destroy the stream. `on_closed` must destroy it. A
  // client that sends a request before it has the previous reply is disconnected.
  FrameStream(EventLoop& loop, FileDescriptor socket, std::function<void(std::string_view)> on_request,
              std::function<void()> on_closed);

  // Sends the reply to the pending request: the output of `encode_frame`, then the payload, which is not
  // copied.
  void send_reply(std::string frame, const Chunks& payload = {});

 private:
  // Both return false if the connection has ended.
  bool receive_input();
  bool deliver_request();
  void flush_output();

  FileDescriptor socket_;
  std::unique_ptr<DescriptorWatch> watch_;
  std::function<void(std::string_view)> on_request_;
  std::string input_;
  std::deque<Bytes> output_;
  bool is_request_pending_ = false;
};

}  // namespace tgfs
