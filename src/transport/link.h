// One connection on the event loop: its handshake, its send queue and its incoming frames.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "common/environment.h"
#include "transport/event_loop.h"
#include "transport/framing.h"
#include "transport/tls_stream.h"

namespace tgfs {

struct LinkLimits {
  // Covers connecting too. Thousands of daemons may be queued at one listener.
  Duration handshake_timeout = std::chrono::seconds(60);
  // A message that finds more than this in the send queue closes the link with ENOBUFS.
  size_t max_queued_bytes = kMaxMessageBytes;
};

class Link;

// Called only from the event loop, never from inside a call to the link.
class LinkObserver {
 public:
  virtual ~LinkObserver() = default;

  // The link has a valid hello, and is established or about to be.
  virtual void handle_handshake_progress(Link& link) = 0;
  virtual void handle_message(Link& link, std::string_view message) = 0;
  // The last call. The link is closed.
  virtual void handle_failure(Link& link, const Error& error) = 0;
};

// Must be owned by a shared_ptr, which keeps it alive while an observer closes and drops it.
class Link : public std::enable_shared_from_this<Link> {
 public:
  Link(LinkId id, EventLoop& loop, TlsStream stream, const LinkLimits& limits, LinkObserver& observer);

  LinkId get_id() const { return id_; }
  bool is_established() const { return is_established_; }
  bool has_queued_output() const { return queued_bytes_ != 0; }

  void send_message(std::string_view message);
  // Sends the end of the stream after the queued messages. The link fails when the peer then closes it.
  void finish_output();
  // Reports `error` to the observer from the event loop.
  void schedule_failure(Error error);
  // Ends the calls to the observer.
  void close();

 private:
  bool is_open() const { return watch_ != nullptr; }
  void handle_readiness(bool is_readable, bool is_writable);
  void handle_timer();
  void continue_handshake();
  void receive_messages();
  void deliver_messages(std::string_view input);
  // Returns the part of `data` that the socket did not take.
  std::string_view write_bytes(std::string_view data);
  void send_bytes(std::string_view data);
  void flush_queue();
  void report_failure(const Error& error);

  LinkId id_;
  LinkObserver& observer_;
  LinkLimits limits_;
  TlsStream stream_;
  FrameDecoder decoder_;
  std::list<std::string> send_queue_;
  size_t sent_prefix_bytes_ = 0;  // Of the queue's first element.
  size_t queued_bytes_ = 0;
  bool is_established_ = false;
  bool is_finishing_output_ = false;
  bool has_write_failed_ = false;
  std::unique_ptr<DescriptorWatch> watch_;
  std::unique_ptr<Timer>
      timer_;  // The handshake's timeout, a scheduled failure, or input left in the stream.
  std::optional<Error> scheduled_error_;
};

}  // namespace tgfs
