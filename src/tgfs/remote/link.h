// One connection between a tunnel and a gateway.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <variant>

#include "runtime/transport/event_loop.h"
#include "runtime/transport/tls_stream.h"
#include "tgfs/remote/link_messages.h"

namespace tgfs::remote {

inline constexpr size_t kMaxChunkBytes = size_t{128} << 10;  // Of one StreamData, before its compression.

// A non-blocking socket that leads through a program such as ssh, or a TLS connection.
using Transport = std::variant<FileDescriptor, TlsStream>;

// Returns the bytes of `message` on a link.
std::string encode_link_frame(const LinkMessage& message);
// Returns a random number other than 0, for GatewayStatus and TunnelStatus.
uint64_t generate_id();

// The handlers run from the event loop, and may destroy the link. The process must ignore SIGPIPE.
class Link {
 public:
  struct Handlers {
    std::function<void(const LinkMessage&)> on_message;
    std::function<void()> on_writable;            // `is_congested` may have become false.
    std::function<void(const Error&)> on_closed;  // Must destroy the link.
  };

  Link(EventLoop& loop, Transport transport, Handlers handlers);
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;

  void send_message(const LinkMessage& message);
  // While it is true, senders keep their data, so that a small response does not wait behind a large one.
  bool is_congested() const { return !output_.empty(); }
  // Returns the time since the latest input.
  Duration get_silence() const { return Clock::now() - input_time_; }

 private:
  void handle_event(bool is_readable, bool is_writable);
  Status receive_input();
  void flush_output();

  Transport transport_;
  const std::shared_ptr<const Handlers> handlers_;  // Its use count shows a caller that the link is gone.
  std::unique_ptr<DescriptorWatch> watch_;
  std::string input_;
  std::string output_;
  TimePoint input_time_ = Clock::now();
  Status output_status_;
};

}  // namespace tgfs::remote
