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
  MessagePeer awaited_peer;    // Of a gathering call, a rank whose contribution has not arrived.

  auto operator<=>(const Operation&) const = default;
};

// A process group of PyTorch, and the collectives that this rank has started in it.
struct GroupCounter {
  std::string backend;  // `NCCL` or `Gloo`.
  uint32_t member_count = 0;
  // If not 0, the members are this far apart, within an aligned block of `member_count * member_stride`
  // ranks. All tensor-, pipeline- or data-parallel groups of a job then have equal text.
  uint32_t member_stride = 0;
  std::string members;  // Otherwise, as in Communicator.
  int64_t collective_count = 0;

  auto operator<=>(const GroupCounter&) const = default;
};

// Communicators of NCCL with equal properties.
struct NcclCommunicators {
  uint32_t count = 0;
  uint32_t member_count = 0;
  std::string status;  // NCCL's word, such as `INIT` or `RUNNING`.
  std::string errors;  // `OK`, or a list of `INCOMPLETE`, `ERROR` and `MISMATCH`.

  auto operator<=>(const NcclCommunicators&) const = default;
};

// A process that differs from the other members of a communicator of NCCL.
struct NcclOutlier {
  enum class Kind : uint8_t { kUnresponsive, kLagging, kFailed, kOtherStatus, kLeading };

  std::string process_id;  // `PID@ADDRESS`, a line of its file `nccl_id`.
  Kind kind = Kind::kLagging;
  std::string communicator;  // NCCL's hash.
  std::string detail;        // The collective, such as `AllReduce`, the error or the status.
  // With kLagging and kLeading, the collectives that it has launched, and the highest count of the others.
  std::optional<int64_t> collective_count;
  std::optional<int64_t> other_count;
  std::optional<int64_t> rank;  // In the job. Only the diagnosis sets it.

  auto operator<=>(const NcclOutlier&) const = default;
};

// What the RAS service of NCCL reports about the whole job.
struct NcclReport {
  std::string version;
  std::string unknown_reason;  // Why the report is absent or incomplete.
  std::vector<NcclCommunicators> communicators;
  std::vector<NcclOutlier> outliers;

  auto operator<=>(const NcclReport&) const = default;
};

struct Communication {
  std::string library;
  uint32_t world_size = 0;
  std::optional<int64_t> total_collective_count;  // The sum over all communicators of this rank.
  std::string unknown_reason;                     // Empty only if `operations` has all pending operations.
  std::vector<Operation> operations;              // Sorted.
  std::string gpu_library;                   // One whose kernels can wait for other ranks, such as `NCCL`.
  std::vector<GroupCounter> group_counters;  // In the order of their creation.
  NcclReport nccl;                           // Only of rank 0, from its file `nccl_status`.

  auto operator<=>(const Communication&) const = default;
};

// `peer_rank` and `rank` are world ranks.
MessagePeer make_message_peer(uint32_t peer_rank, uint32_t rank, uint32_t world_size, bool is_first_member);
// Returns the world rank that `peer` is for `rank`, or nothing for kUnknown and kAny.
std::optional<uint32_t> resolve_message_peer(const MessagePeer& peer, uint32_t rank, uint32_t world_size);

std::optional<OperationKind> parse_operation_kind(std::string_view name);
// The content of `nccl_status`, which parse_communication accepts.
std::string format_nccl_report(const NcclReport& report);
std::string format_communication(const Communication& communication);
// Ignores unknown fields. Returns EBADMSG for an invalid value.
Result<Communication> parse_communication(std::string_view text);

}  // namespace tgfs::evidence
