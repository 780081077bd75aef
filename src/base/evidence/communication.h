// The content of the file `communication`: what a rank has started and not completed. Ranks in the same
// state have equal text. See docs/communication.md.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/common/error.h"

namespace tgfs::evidence {

struct Communicator {
  // Equal on all members, and different for different communicators: `world`, or `CONTEXT@FIRST_MEMBER`.
  std::string name;
  uint32_t size = 0;
  // World ranks in the syntax of a selector, such as `0-510/2`. Empty if that would take many ranges.
  std::string members;

  auto operator<=>(const Communicator&) const = default;
};

// A rank of the world.
struct MessagePeer {
  enum class Kind : uint8_t {
    kUnknown,
    kAny,
    kRelative,  // `number` is the peer minus this rank, modulo the world's size and nearest to 0.
    kAbsolute,  // Only a communicator's first member, which often has all others as its peers.
  };

  Kind kind = Kind::kUnknown;
  int64_t number = 0;

  auto operator<=>(const MessagePeer&) const = default;
};

enum class OperationKind : uint8_t {
  kCollective,
  kReceive,    // Also a blocking probe.
  kSend,       // A send below the eager limit completes at once, and shows only as kUnmatched at its peer.
  kUnmatched,  // A message from `peer` that has arrived, and that no receive has matched. It blocks nothing
               // here.
};

inline constexpr int64_t kAnyTag = -1;
inline constexpr std::string_view kForeignGroupReason = "the communicator joins two groups or two jobs";
// Ends `Communication::unknown_reason` if an unknown operation may be on such a communicator.
inline constexpr std::string_view kIntercommunicatorSuffix =
    ", and a communicator joins two groups or two jobs";

// An empty field is unknown, or does not apply to the kind.
struct Operation {
  OperationKind kind = OperationKind::kCollective;
  std::string call;  // Of a collective, such as `MPI_Bcast` or `all_reduce`.
  std::optional<Communicator> communicator;
  MessagePeer peer;
  std::optional<int64_t> tag;
  std::optional<int64_t> root;  // A world rank.
  std::optional<int64_t> byte_count;
  // The collectives that this rank has started on the communicator, if the library counts them.
  std::optional<int64_t> collective_count;
  std::string unknown_reason;  // Why a field that applies is empty.
  MessagePeer awaited_peer;    // Of MPI_Reduce, a rank whose contribution has not arrived.

  auto operator<=>(const Operation&) const = default;
};

struct Communication {
  std::string library;
  uint32_t world_size = 0;
  std::optional<int64_t> total_collective_count;  // The sum over all communicators of this rank.
  std::string unknown_reason;                     // Empty only if `operations` has all pending operations.
  std::vector<Operation> operations;              // Sorted.

  auto operator<=>(const Communication&) const = default;
};

// `peer_rank` and `rank` are world ranks.
MessagePeer make_message_peer(uint32_t peer_rank, uint32_t rank, uint32_t world_size, bool is_first_member);
// Returns the world rank that `peer` is for `rank`, or nothing for kUnknown and kAny.
std::optional<uint32_t> resolve_message_peer(const MessagePeer& peer, uint32_t rank, uint32_t world_size);

std::optional<OperationKind> parse_operation_kind(std::string_view name);
std::string format_communication(const Communication& communication);
// Ignores unknown fields. Returns EBADMSG for an invalid value.
Result<Communication> parse_communication(std::string_view text);

}  // namespace tgfs::evidence
