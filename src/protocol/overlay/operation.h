// The operations that the front end sends to node servers, and the states that the nodes return.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/common/file_types.h"
#include "base/common/memory_budget.h"
#include "base/common/stop_policy.h"
#include "base/common/write_tag.h"
#include "base/selectors/options.h"
#include "base/sets/member_table.h"
#include "base/sets/name_run.h"
#include "base/sets/range_set.h"
#include "protocol/overlay/claim_operations.h"
#include "protocol/overlay/query_messages.h"
#include "protocol/overlay/rank_record.h"

namespace tgfs {

// The number of an operation that has no effect, and so needs no order. It is always pending.
inline constexpr uint64_t kUnorderedOperationNumber = UINT64_MAX;

// Orders the saved states of a roster: the epoch of the change, then a counter.
using RosterVersion = std::pair<uint64_t, uint64_t>;

// The upper bits of an epoch are its term, which only a standby's takeover raises. The operation numbers of a
// term are offset likewise, by 51 days, so they increase even if the hosts' clocks differ.
inline constexpr int kTermShift = 42;
constexpr uint64_t get_term(uint64_t epoch) { return epoch >> kTermShift; }

// Travels with every operation and heartbeat; a daemon keeps the newest that it has seen. A node runs only an
// operation that is pending in that state, so nothing takes effect after a later operation has reached the
// node.
struct SessionState {
  uint64_t epoch = 0;
  uint32_t front_end_id = 0;  // Random. A front end with old or no saved state can start with a used epoch.
  // The `front_end_id` of the first front end whose groups this one has inherited, or else its own.
  uint32_t lineage_id = 0;
  uint64_t version = 0;
  RangeSet open_groups;  // A group's ID is the number of the operation that opened it.
  RangeSet pending_operations;
  // Raised to discard the cached answers about files. Operations with lower numbers began before that.
  uint64_t answer_version = 0;
  RosterVersion known_roster_version;  // The newest of earlier front ends that this one knows of.
  std::string front_end_address;       // Empty in term 0, where a daemon joins at its own `join_address`.
  std::string standby_address;         // Of the latest standby, if any.

  bool is_superseded_by(uint64_t seen_epoch, uint32_t seen_front_end_id) const {
    return epoch < seen_epoch || (epoch == seen_epoch && front_end_id != seen_front_end_id);
  }
  // Replaces this state if `other` is newer, and returns whether it did.
  bool update(const SessionState& other) {
    if (std::tie(other.epoch, other.version) <= std::tie(epoch, version)) return false;
    *this = other;
    return true;
  }
  bool is_pending(uint64_t operation_epoch, uint64_t number) const {
    return operation_epoch == epoch &&
           (pending_operations.contains(number) || number == kUnorderedOperationNumber);
  }

  TGFS_FIELDS(epoch, front_end_id, lineage_id, version, open_groups, pending_operations, answer_version,
              known_roster_version, front_end_address, standby_address)
};

// State: std::vector<ListingEntry>. Without `is_listing`, the entries describe the matches and have no names.
struct LookupOperation {
  std::string path;
  bool is_listing = false;
  // Unless it is 0, `path` starts at each member. A node's argument is as for MemberFiles.
  uint64_t group = 0;
  bool is_merged = false;  // The members are in a merged tree, where a file lists the name of its node.

  TGFS_FIELDS(path, is_listing, group, is_merged)
};

struct ListingEntry {
  NameRun names;
  Attributes attributes;
  uint32_t node_count = 1;
  NodeId node = kNoNode;  // One of the nodes that have the entry.
  std::optional<uint64_t> size;
  bool is_exclusive = false;  // As in OpenRecord.
  std::optional<FileVersion> version;

  TGFS_FIELDS(names, attributes, node_count, node, size, is_exclusive, version)
};

// A read of the members that an open finds. It is an operation of its own, which a node starts without a
// request. A ReadOperation with its number obtains the result from a node that had none for the open's reply.
struct FirstReadRequest {
  uint64_t number = 0;
  Duration time_limit{};  // From the end of the node's own open.
  ByteRange range;
  FilterSpec filter;                // Never one that may block.
  uint32_t max_attached_bytes = 0;  // A node whose distinct contents total at most this attaches them.

  TGFS_FIELDS(number, time_limit, range, filter, max_attached_bytes)
};

// State: see open_state.h. A node's argument, if any, replaces `path`.
struct OpenOperation {
  std::string path;
  std::optional<OpenMode> mode;  // Empty matches both files and directories.
  std::string where;
  std::optional<FirstReadRequest> first_read;

  SurveyKind survey_kind = SurveyKind::kNone;
  MemoryUse memory_use = MemoryUse::kRead;  // Of the members.
  bool lists_names_only = false;  // The matches of a last selector are not opened, and are no members.
  bool needs_directory = false;   // A node that has the export but not the file's directory is undecided.
  TGFS_FIELDS(path, mode, where, first_read, survey_kind, memory_use, lists_names_only, needs_directory)
};

// A directory in which a node evaluated a selector. The front end derives the missing members from these.
struct SelectorScope {
  uint32_t selector_index = 0;
  std::string prefix;  // What the earlier selectors matched, each followed by `/`.

  bool operator==(const SelectorScope&) const = default;
  TGFS_FIELDS(selector_index, prefix)
};

// Names that are not members on a node, and why.
struct Absence {
  std::vector<NameRun> names;
  Error cause;

  TGFS_FIELDS(names, cause)
};

// What the files of a group accept. The maximum over some files describes them together.
enum class WriteAccess : uint8_t { kNone, kControlCommands, kData };

struct OpenRecord {
  WriteAccess write_access = WriteAccess::kNone;
  // The path reaches each match through the node's name or a job's rank, so no other node should have it.
  bool is_exclusive = true;
  std::vector<NameRun> members;
  std::vector<NameRun> excluded;   // Matches that the `where` option rejected.
  std::vector<Absence> undecided;  // Names whose lookup, or whose read for the `where` option, failed.
  std::vector<SelectorScope> scopes;
  RankRecord ranks;

  TGFS_FIELDS(write_access, is_exclusive, members, excluded, undecided, scopes, ranks)
};

// The files of a read or write. A node's argument, if any, is a RangeSet that selects among its members.
struct MemberFiles {
  uint64_t group = 0;
  std::vector<std::string> relative_path;  // From each member to its file; empty if the members are files.
  // Unless it is 0, the number of the PinOperation that found those files. They are then not looked up again.
  // An empty RangeSet as the argument means that the node did not answer it in time, and so fails.
  // Any other selects among the files that it found.
  uint64_t file_group = 0;

  TGFS_FIELDS(group, relative_path, file_group)
};

struct PinRecord {
  NodeId node = kNoNode;
  WriteAccess write_access = WriteAccess::kNone;
  std::vector<JobClaims> claims;  // Of the ranks between the members and their files. The base is 0.

  TGFS_FIELDS(node, write_access, claims)
};

// State: concatenated PinRecord values. A node keeps the files that it finds as the
// group with this operation's number.
struct PinOperation {
  MemberFiles files;
  OpenMode mode = OpenMode::kRead;
  MemoryUse memory_use = MemoryUse::kRead;

  bool checks_exits = false;
  TGFS_FIELDS(files, mode, memory_use, checks_exits)
};

// State: the filter's.
struct ReadOperation {
  MemberFiles files;
  ByteRange range;
  FilterSpec filter;
  // Unless it is 0, the node reads nothing. It returns what that running read would return if it ended now.
  uint64_t previewed_number = 0;

  TGFS_FIELDS(files, range, filter, previewed_number)
};

// A write of at most this size, as a `ctl` command is, never waits for other writes, and may use a budget's
// reserve.
inline constexpr uint64_t kMaxSmallWriteBytes = 4 << 10;

// No state: a covered member without a failure applied the write.
struct WriteOperation {
  MemberFiles files;
  WriteRequest request;
  WriteTag tag;

  TGFS_FIELDS(files, request, tag)
};

// No state. Has the number of a write, whose expiry moves to that of this request.
struct RenewalOperation {};

// Has the number of the read whose contents it fetches. A node's argument is concatenated ContentRequest
// values, and the state is concatenated ContentPart values.
struct FetchOperation {};

struct ContentRequest {
  uint32_t slot_index = 0;
  uint32_t offset = 0;
  uint32_t length = 0;
  Digest digest;

  TGFS_FIELDS(slot_index, offset, length, digest)
};

struct ContentPart {
  uint32_t slot_index = 0;
  uint32_t offset = 0;
  std::string_view bytes;

  TGFS_FIELDS(slot_index, offset, bytes)
};

// No state. Has the number of a read or open, whose nodes then stop waiting for their members once none has
// responded for `max_stall_time`.
struct ExpiryOperation {
  Duration max_stall_time{};
  Error cause;  // For the remaining members.
  bool awaits_symbols = false;

  TGFS_FIELDS(max_stall_time, cause, awaits_symbols)
};

// No state. The node refuses all later writes.
struct ShutdownOperation {
  StopPolicy stop_policy = StopPolicy::kResumeProven;

  TGFS_FIELDS(stop_policy)
};

// No state. Finds out whether stragglers have failed, or with kUnorderedOperationNumber whether failed nodes
// have recovered.
struct HealthCheckOperation {};

// State: see EventClasses. A node's argument is an EventsArgument.
struct EventsOperation {
  MemberFiles files;

  TGFS_FIELDS(files)
};

using OperationBody =
    std::variant<LookupOperation, OpenOperation, ReadOperation, WriteOperation, FetchOperation,
                 ShutdownOperation, ResolveOperation, HealthCheckOperation, PinOperation, EventsOperation,
                 ClaimSurveyOperation, ClaimCheckOperation, ExpiryOperation, RenewalOperation>;

struct Operation {
  SessionState session;
  uint64_t number = 0;
  OperationBody body;
  Duration write_pause{};  // For how long each relay then forwards no large write. See WritePauses.
  bool is_upload = false;  // It is on a group in `upload/`. Its requests to nodes wait as a large write does.

  TGFS_FIELDS(is_upload, session, number, body, write_pause)
};

// Returns the field `is_upload` of an encoded Operation.
inline bool is_upload_operation(std::string_view encoded) { return encoded.starts_with('\1'); }

}  // namespace tgfs
