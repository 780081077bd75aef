// The state of a parent's link to one daemon. See journal/late-is-not-dead.md.
//
// Every time is a value of the parent's running clock, which stops while the parent itself is delayed.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/overlay/timing.h"

namespace tgfs {

enum class LinkState : uint8_t {
  kConnecting,  // The daemon has not responded on this connection, and nothing is overdue.
  kResponsive,
  kLate,     // The host acknowledges, but the daemon has not responded to a probe.
  kHung,     // Late for Timing::suspect_timeout.
  kSilent,   // The host acknowledges nothing. Either end, or the network, may be the cause.
  kLost,     // Silent for Timing::get_host_timeout.
  kRefused,  // A new connection has failed although the host has responded.
  kBlocked,  // The parent lacks a descriptor, a port or memory, which is no evidence about the daemon.
};

// Returns kRefused, kSilent or kBlocked for the errno value of a new connection.
LinkState classify_link_error(int code);

// What a parent knows about a link at one time.
struct LinkEvidence {
  Duration host_silence{};     // As Environment::get_host_silence.
  bool is_in_transit = false;  // A probe or its response waits behind a message that makes progress.
  Duration round_trip_time{};  // An upper estimate.
  Duration load_delay{};       // As PeerTable::get_load_delay.
  Duration queue_delay{};      // For how long a congested network may hold an acknowledgment.
  Duration link_silence{};     // As Environment::get_link_silence.
  Duration own_delay{};        // By how much the parent's current tick is late.
};

class LinkMonitor {
 public:
  LinkState get_state() const { return state_; }
  bool is_late() const { return state_ == LinkState::kLate || state_ == LinkState::kHung; }
  bool is_silent() const { return state_ == LinkState::kSilent || state_ == LinkState::kLost; }
  bool has_failed() const {
    return state_ == LinkState::kHung || state_ == LinkState::kLost || state_ == LinkState::kRefused;
  }
  // On the current connection.
  bool has_response() const { return has_response_; }
  bool has_probe() const { return probe_time_.has_value(); }
  // Empty for a new connection, whose host may have been silent for longer.
  std::optional<Duration> find_silence_start() const {
    return is_silent() && has_response_ ? std::optional(silence_start_) : std::nullopt;
  }
  Duration get_message_time() const { return message_time_; }

  void record_connection(Duration now);
  void record_probe(Duration now) { probe_time_ = probe_time_.value_or(now); }
  // Returns the time for which a probe has waited for the daemon itself, if one has.
  std::optional<Duration> record_message(Duration now);
  // `code` is an errno value. Returns whether to connect again at once.
  bool record_close(Duration now, int code);
  void record_evidence(Duration now, const LinkEvidence& evidence, const Timing& timing);
  // For a first connection to a host that ignores those to another of its daemons.
  void presume_silent(Duration now);

  // Returns whether to replace the connection. `is_urgent` tells whether an operation needs that.
  bool needs_new_connection(Duration now, bool is_urgent, Duration round_trip_time,
                            const Timing& timing) const;

 private:
  LinkState state_ = LinkState::kConnecting;
  bool has_response_ = false;
  bool has_no_route_ = false;  // The connection has failed in a way that counts as silence.
  uint8_t reset_count_ = 0;    // Since the last message.
  Duration connection_time_{};
  Duration message_time_{};
  Duration silence_start_{};            // Valid while `is_silent`.
  std::optional<Duration> probe_time_;  // Of the oldest probe since the last message.
};

}  // namespace tgfs
