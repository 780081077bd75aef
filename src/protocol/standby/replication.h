// The messages on the link between a front end, the primary, and its standby. See journal/standby.md.
#pragma once

#include "base/common/state_journal.h"
#include "protocol/overlay/messages.h"

namespace tgfs::replication {

// Either side closes a link that has been silent for this long.
inline constexpr Duration kLinkTimeout = std::chrono::seconds(15);

// The standby's first message. The primary answers with a RosterChange that is a snapshot, a JournalChange
// for each record, and a PrimaryStatus. Later changes follow as they happen.
struct Subscription {
  std::string standby_address;
  bool has_state = false;  // Of an earlier link.

  TGFS_FIELDS(standby_address, has_state)
};

// As RosterUpdate. The standby answers with a RosterAcknowledgment.
struct RosterChange {
  std::string_view bytes;
  std::string_view seal;
  bool is_snapshot = false;

  TGFS_FIELDS(bytes, seal, is_snapshot)
};

struct RosterAcknowledgment {};

// The standby's heartbeat. The primary answers with a PrimaryStatus once it has sent its snapshot.
struct StatusQuery {};

struct PrimaryStatus {
  uint64_t epoch = 0;
  std::vector<std::string> witness_addresses;  // Of some of the primary's children.
  // Of some daemons anywhere in the tree, which notice the loss later.
  std::vector<std::string> reserve_addresses;

  TGFS_FIELDS(epoch, witness_addresses, reserve_addresses)
};

// The standby must exit: with `refusal` because the primary has another, and otherwise with the session.
struct Dismissal {
  std::optional<Error> refusal;

  TGFS_FIELDS(refusal)
};

// The answer to a Subscription of a standby that has the state which the primary has lost. The standby must
// take over.
struct Handover {
  uint64_t epoch = 0;

  TGFS_FIELDS(epoch)
};

// In both directions, for the clients on the standby's host. A response thus follows the changes of its call.
struct ClientData {
  std::string_view bytes;

  TGFS_FIELDS(bytes)
};

using Frame = std::variant<Subscription, RosterChange, RosterAcknowledgment, JournalChange, StatusQuery,
                           PrimaryStatus, Dismissal, ClientData, Handover>;

inline void send_frame(Environment& environment, LinkId link, const Frame& frame) {
  send_message(environment, link, StandbyFrame{encode_value(frame)});
}

// The receiver of ClientData on one side of the link.
struct ClientHandlers {
  std::function<void(std::string_view bytes)> on_data = [](std::string_view /*bytes*/) {};
  std::function<void()> on_disconnect = [] {};
};

}  // namespace tgfs::replication
