// The boundary between the protocol's state machines and I/O. The daemons implement Environment over TLS
// sockets, and the deterministic simulator in memory.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/common/error.h"
#include "base/common/polling_round.h"
#include "base/common/time.h"

namespace tgfs {

// Identifies an authenticated connection that carries whole messages. Never reused.
using LinkId = uint64_t;
inline constexpr LinkId kNoLink = 0;

// A larger message closes its link.
inline constexpr size_t kMaxMessageBytes = size_t{64} << 20;

// No call blocks, and none calls back into the state machine before it returns.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual TimePoint get_time() = 0;
  // Requests one call of `advance_time` at `time`, replacing the previous request. Input that is ready at
  // that time is delivered first.
  virtual void set_wakeup(TimePoint time) = 0;

  // Starts to connect to `address` (HOST:PORT). Messages can be sent at once. Failure closes the link.
  virtual LinkId open_link(const std::string& address) = 0;
  // The messages of a link arrive in the order of these calls. Does nothing if `link` is closed.
  virtual void send_message(LinkId link, std::string_view message) = 0;
  // Bulk messages keep their order, and follow all earlier messages of `link`. A later `send_message` can
  // overtake them, so no other message may depend on one. Does nothing if `link` is closed.
  virtual void send_bulk_message(LinkId link, std::string_view message) { send_message(link, message); }
  // Sends the bulk message that consists of `head` and `payload`, but not during a pause. Links can share
  // their copy of `payload`. A small one can overtake a large one.
  virtual void send_background_message(LinkId link, std::string_view head, std::string_view payload) {
    send_bulk_message(link, std::string(head).append(payload));
  }
  // Lets the background messages of all links wait until `end`, which replaces that of an earlier call.
  virtual void pause_background_messages(TimePoint /*end*/) {}
  // For AwaitedResponse. The calls come in pairs, and do nothing if `link` is closed.
  virtual void begin_response_wait(LinkId /*link*/) {}
  virtual void end_response_wait(LinkId /*link*/) {}
  // Discards unsent messages. No further event of `link` is delivered. Does nothing if `link` is closed.
  virtual void close_link(LinkId link) = 0;
  // Returns whether the peer's host has not accepted the connection, or has left data unacknowledged for a
  // retransmission timeout. The host of a paused or busy daemon is not silent. False if `link` is closed.
  virtual bool is_host_silent(LinkId /*link*/) { return false; }
  // Returns for how long the peer's host has acknowledged nothing although it has something to acknowledge.
  // A live host can delay an acknowledgment for 40 ms. 0 if `link` is closed or has no AwaitedResponse.
  virtual Duration get_host_silence(LinkId /*link*/) { return {}; }
  // The same for the link alone, whose output may be lost although the host answers other packets.
  virtual Duration get_link_silence(LinkId link) { return get_host_silence(link); }
  // Returns whether the network delays the link's messages although the peer's host answers: a large message
  // is in transit. The peer's silence is then no evidence about it.
  virtual bool is_link_congested(LinkId /*link*/) { return false; }
  // As measured when the link opened, or 0.
  virtual Duration get_round_trip_time(LinkId /*link*/) { return {}; }

  // Runs `work` on another thread, then `on_done` on the state machine's. Work that blocks forever does not
  // delay other work.
  virtual void run_blocking(std::function<void()> work, std::function<void()> on_done) = 0;
  // Ensures that a thread is free for the next `run_blocking`. Returns EAGAIN if none can start.
  virtual Status reserve_thread() { return {}; }
  // `ulimit -v`, in bytes.
  virtual uint64_t get_address_space_limit() { return UINT64_MAX; }
  // For use inside `run_blocking`.
  virtual StepSystemCalls get_step_system_calls() { return {}; }

  // Ends the daemon after a bounded attempt to deliver the messages already sent.
  virtual void request_exit(Status status) = 0;
};

// All calls come from one thread. The first call is `advance_time`.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // An accepted link is first seen here. `message` is valid during the call, even if the call closes `link`.
  virtual void handle_message(LinkId link, std::string_view message) = 0;
  // `error.code` is ECONNREFUSED if nothing listens, EKEYREJECTED if the peer has another key, and
  // EPROTONOSUPPORT if it has another protocol version.
  virtual void handle_link_closed(LinkId link, const Error& error) = 0;
  virtual void advance_time() = 0;
};

}  // namespace tgfs
