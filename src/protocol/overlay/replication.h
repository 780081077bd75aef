// The messages between a primary, its standby and their witnesses. See journal/takeover-protocol.md.
#pragma once

#include "base/common/state_journal.h"
#include "protocol/overlay/messages.h"
#include "protocol/overlay/voter_set.h"

namespace tgfs::replication {

// Either side closes a link that has been silent for this long.
inline constexpr Duration kLinkTimeout = std::chrono::seconds(15);
// Between a primary's probes of a witness.
inline constexpr Duration kProbeInterval = std::chrono::milliseconds(250);
// A daemon that has had no message of the primary for this long confirms its loss.
inline constexpr Duration kMinLossSilence = std::chrono::milliseconds(1500);

// The primary's epoch, then a counter. A primary's own replica has the highest counter.
using StateVersion = std::pair<uint64_t, uint64_t>;

// Follows the changes that it covers. The receiver answers with a ReplicaStatus.
struct Marker {
  // At first the ID of the roster. The versions of two histories are unrelated. 0: no state.
  uint64_t history_id = 0;
  StateVersion version;
  Configuration configuration;
  std::string primary_address;

  bool operator==(const Marker&) const = default;
  TGFS_FIELDS(history_id, version, configuration, primary_address)
};

struct ReplicaState {
  ReplicaId id = 0;
  uint64_t promised_epoch = 0;   // The replica accepts no marker of a lower epoch.
  std::string promised_address;  // Of the front end that has that epoch.
  Marker marker;                 // The latest that it has accepted.
  bool has_records = false;      // A witness releases them once both front ends have them.

  bool has_history() const { return marker.history_id != 0; }
  bool operator==(const ReplicaState&) const = default;
  TGFS_FIELDS(id, promised_epoch, promised_address, marker, has_records)
};

struct ReplicaStatus {
  ReplicaState state;
  Duration primary_silence{};  // Of a witness.
  // Of a standby without a history that may continue the session with its saved roster: above that epoch.
  uint64_t restart_epoch = 0;

  TGFS_FIELDS(state, primary_silence, restart_epoch)
};

// A standby's first message to its primary, which answers with a snapshot. Later changes follow as they
// happen.
struct Subscription {
  std::string standby_address;
  ReplicaState state;
  uint64_t restart_epoch = 0;  // As in ReplicaStatus.

  TGFS_FIELDS(standby_address, state, restart_epoch)
};

// The JournalChanges from here to the next Marker replace all records.
struct SnapshotStart {};

// The standby's heartbeat. The primary answers with a Marker once it has sent its snapshot.
struct MarkerQuery {};

// A primary to a witness, or to the address of an absent standby. A replica answers with a ReplicaStatus.
struct Probe {
  uint64_t epoch = 0;
  std::string primary_address;
  // For this long, the primary has had no answer. One that receives nothing can go on sending.
  Duration answer_delay{};
  uint64_t history_id = 0;
  bool has_live_node = false;  // Without one, the session may have ended during a cut.

  TGFS_FIELDS(epoch, primary_address, answer_delay, history_id, has_live_node)
};

// A primary to a witness, which no longer needs its records.
struct Release {
  bool is_dismissal = false;  // No further probe follows.

  TGFS_FIELDS(is_dismissal)
};

// A standby to a voter, which answers with a ReplicaStatus. If the voter promises `epoch` and has records
// that are newer than `version`, their snapshot comes first, and that status ends it.
struct VoteRequest {
  uint64_t epoch = 0;  // 0 asks for no promise.
  std::string candidate_address;
  uint64_t history_id = 0;
  StateVersion version;

  TGFS_FIELDS(epoch, candidate_address, history_id, version)
};

// A standby to its primary: it has discarded its state, and so will never take over.
struct Resignation {};

// The standby must exit: with `refusal` because the primary has another, and otherwise with the session.
struct Dismissal {
  std::optional<Error> refusal;

  TGFS_FIELDS(refusal)
};

// In both directions, for the clients on the standby's host. A response thus follows the changes of its call.
struct ClientData {
  std::string_view bytes;

  TGFS_FIELDS(bytes)
};

using Frame = std::variant<Subscription, SnapshotStart, JournalChange, Marker, MarkerQuery, ReplicaStatus,
                           Probe, Release, VoteRequest, Resignation, Dismissal, ClientData>;

inline void send_frame(Environment& environment, LinkId link, const Frame& frame) {
  send_message(environment, link, StandbyFrame{encode_value(frame)});
}

// The receiver of ClientData on one side of the link.
struct ClientHandlers {
  std::function<void(std::string_view bytes)> on_data = [](std::string_view /*bytes*/) {};
  std::function<void()> on_disconnect = [] {};
};

}  // namespace tgfs::replication
