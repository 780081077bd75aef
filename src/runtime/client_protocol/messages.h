// The messages of the client protocol.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/common/codec.h"
#include "base/common/credential_info.h"
#include "base/common/daemon_info.h"
#include "base/common/file_types.h"
#include "base/common/job_survey.h"
#include "base/common/stop_policy.h"
#include "base/common/write_tag.h"
#include "base/sets/listing.h"

namespace tgfs::client_protocol {

// Identifies an open file of one client, which chooses it.
using FileId = uint64_t;

struct EmptyReply {};

// The first request of each connection.
struct HelloRequest {
  std::string clock_id;  // Equal in processes that have the same monotonic clock.
  // Of the client's previous connection. A front end of another lineage refuses it: see GroupService.
  std::optional<uint32_t> lineage_id;
  bool is_mount = false;
  uint64_t term = 0;  // Of the previous connection too: see SessionService.
  // Random, or 0. A connection takes the files of an earlier one with this key, whose route is lost.
  uint64_t client_key = 0;
  uint64_t restore_count = 0;  // Of the RestoreRequests that follow. The client has no other file.
  // Set by a gateway. Its own exit also ends the connection, so the files then await a ReleaseClientRequest.
  bool has_gateway = false;
  TGFS_FIELDS(clock_id, lineage_id, is_mount, term, client_key, restore_count, has_gateway)

  struct Reply {
    uint32_t lineage_id = 0;
    uint64_t term = 0;
    bool is_forwarded = false;  // Through a standby.
    uint64_t clock_digest = 0;  // See get_clock_digest.
    TGFS_FIELDS(lineage_id, term, is_forwarded, clock_digest)
  };
};

struct StatRequest {
  std::string_view path;
  bool may_predict = false;  // Where the layout implies the attributes, no node is queried.
  uint64_t client_id = 0;    // By make_client_id, for its turn in the queues. 0 for a mount.
  TGFS_FIELDS(path, may_predict, client_id)

  struct Reply {
    Attributes attributes;
    std::optional<uint64_t> size;
    Undecided undecided;  // Empty except for a mount.
    std::optional<FileVersion> version;
    std::optional<uint32_t> permissions;
    bool is_predicted = false;
    TGFS_FIELDS(attributes, size, undecided, version, permissions, is_predicted)
  };
};

struct ListRequest {
  std::string_view path;
  uint64_t client_id = 0;  // As in StatRequest.
  TGFS_FIELDS(path, client_id)

  struct Reply {
    Listing listing;
    bool has_predicted_directories = false;  // Only for a mount, below `groups/`.
    TGFS_FIELDS(listing, has_predicted_directories)
  };
};

// The program for which a mount opens a file. See OpenCaller.
struct MountCaller {
  int32_t pid = 0;
  Duration lookup_duration{};
  uint64_t open_file_count = 0;
  bool will_apply_open_flags = false;
  TGFS_FIELDS(pid, lookup_duration, open_file_count, will_apply_open_flags)
};

// What a client must know about an open file. Only a change can alter it.
struct FileTraits {
  bool is_single_real_file = false;
  bool has_repeatable_writes = true;  // False if a write depends on the outcome of the previous one.
  bool is_stream = false;
  bool needs_flush = false;
  bool has_mount_writer = false;
  bool is_group_writer = false;
  bool has_finished_appends = false;
  std::string state;  // See OpenFile::save_state.
  TGFS_FIELDS(is_single_real_file, has_repeatable_writes, is_stream, needs_flush, has_mount_writer,
              is_group_writer, has_finished_appends, state)
};

struct OpenRequest {
  FileId new_file = 0;
  std::string_view path;
  int flags = 0;
  std::optional<MountCaller> caller;
  // Of the caller, by make_client_id. It applies if the front end cannot see the caller's PID.
  uint64_t client_id = 0;
  uint64_t client_key = 0;  // As in HelloRequest. That of a forked process differs from its connection's.
  bool is_remote = false;   // Set by a gateway, whose host does not have the caller.
  TGFS_FIELDS(new_file, path, flags, caller, client_id, client_key, is_remote)

  struct Reply {
    FileTraits traits;
    uint64_t client_id = 0;       // See ClientId.
    std::string checkpoint;       // See OpenFile::save_checkpoint.
    std::string unknown_report;   // Of a write that gets no response. Empty if the file has no reports.
    JobSurvey survey;             // With a flag of job_survey.h.
    uint64_t last_operation = 0;  // Below the number of each write of the file.
    TGFS_FIELDS(traits, client_id, checkpoint, unknown_report, survey, last_operation)
  };
};

// Continues a file of an earlier connection. After a failure, each call on the file has its error.
struct RestoreRequest {
  FileId new_file = 0;
  std::string_view path;
  int flags = 0;
  uint64_t client_id = 0;
  std::string_view checkpoint;
  std::string_view state;
  bool has_read = false;
  TGFS_FIELDS(new_file, path, flags, client_id, checkpoint, state, has_read)
};

// The bytes are the payload of the response.
struct ReadRequest {
  FileId file = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  bool accepts_shared_payload = false;  // Needs a Unix socket to the front end.
  Duration time_since_open{};           // From the return of the file's open to this call, or more.
  TGFS_FIELDS(file, offset, size, accepts_shared_payload, time_since_open)

  struct Reply {
    bool is_complete = true;
    std::optional<Error> failure;  // See OpenFile::get_read_failure.
    TGFS_FIELDS(is_complete, failure)
  };
};

// Reads a stream: see GroupService::read_events. The whole result is the payload of the response.
struct EventsRequest {
  FileId file = 0;
  std::string_view cursor;
  TGFS_FIELDS(file, cursor)

  struct Reply {
    std::string cursor;
    bool is_complete = true;
    bool is_quiet = false;
    TGFS_FIELDS(cursor, is_complete, is_quiet)
  };
};

// The calls of OpenFile and MountWriter with these names.
enum class ChangeKind : uint8_t {
  kWrite,
  kFinish,
  kApplyOpenFlags,
  kFlush,
  kCommitAppends,
  kSync,
  kTruncate,
  kAllocate,
  kSetTime,
  kRefuseRead,
  kSetPermissions,
  kQuerySize,
};

// A call that can change a file or its members. Each kind uses some of the fields.
struct ChangeRequest {
  FileId file = 0;
  ChangeKind kind = ChangeKind::kWrite;
  uint64_t offset = 0;
  uint64_t size = 0;
  int flags = 0;  // Those of open(2).
  uint32_t permissions = 0;
  bool may_continue = false;
  bool is_seek = false;
  int64_t seconds = 0;
  int64_t nanoseconds = 0;
  std::string_view data;
  WriteTag tag;  // Only for a write that takes one operation.
  TGFS_FIELDS(file, tag, kind, offset, size, flags, permissions, may_continue, is_seek, seconds, nanoseconds,
              data)

  // An error in place of this means that the call had no effect. The payload is the report, if there is one.
  struct Reply {
    std::optional<Error> error;
    bool is_complete = true;
    std::optional<uint64_t> report_number;
    uint64_t size = 0;
    FileTraits traits;
    TGFS_FIELDS(error, is_complete, report_number, size, traits)
  };
};

// Drops the work that awaits the close, such as O_TRUNC. The open may still be pending.
struct DiscardRequest {
  FileId discarded_file = 0;
  TGFS_FIELDS(discarded_file)
};

// Follows a change for whose response the client no longer waits. The front end sends no further part of it,
// and adds `report` to `results/`.
struct AbandonChangeRequest {
  FileId changed_file = 0;
  uint64_t client_id = 0;
  std::string_view report;
  TGFS_FIELDS(changed_file, client_id, report)

  using Reply = EmptyReply;
};

// Answers the progress of a change. The client waits for that anew, as this request's header says.
struct RenewChangeRequest {
  uint64_t renewed_call = 0;
  TGFS_FIELDS(renewed_call)
};

// Only asks for the time in the header of its response.
struct ClockRequest {
  using Reply = EmptyReply;
};

struct VersionRequest {
  FileId file = 0;
  TGFS_FIELDS(file)

  using Reply = FileVersion;
};

struct EarliestTimeRequest {
  FileId file = 0;
  TGFS_FIELDS(file)

  using Reply = GroupSummary;
};

struct MakeDirectoryRequest {
  std::string_view path;
  TGFS_FIELDS(path)

  using Reply = EmptyReply;
};

struct RemoveDirectoryRequest {
  std::string_view path;
  TGFS_FIELDS(path)

  using Reply = EmptyReply;
};

// Creates an empty named group that ends with the connection, and returns its path.
struct TemporaryGroupRequest {
  using Reply = std::string;
};

// Takes over a temporary group of an earlier connection.
struct ClaimGroupRequest {
  std::string_view path;
  TGFS_FIELDS(path)
};

// The files and temporary groups then outlast the client while a child of it has the socket.
struct ShareConnectionRequest {};

// A gateway sends this on a connection of its own when a client has ended. It has no effect if the client has
// sent a later hello than `hello_call`.
struct ReleaseClientRequest {
  uint64_t client_key = 0;
  uint64_t hello_call = 0;
  TGFS_FIELDS(client_key, hello_call)
};

// See ResponseHeader::shared_size.
struct ReleaseSlotRequest {
  uint32_t index = 0;
  TGFS_FIELDS(index)
};

// See kBarrierCall.
struct BarrierRequest {
  uint64_t id = 0;
  TGFS_FIELDS(id)
};

struct TopologyRequest {
  using Reply = std::vector<DaemonStatus>;
};

struct CountersRequest {
  using Reply = Counters;
};

struct RemoveDaemonsRequest {
  std::string_view names;
  TGFS_FIELDS(names)

  using Reply = EmptyReply;
};

struct ShutDownRequest {
  StopPolicy stop_policy = StopPolicy::kResumeProven;
  TGFS_FIELDS(stop_policy)

  using Reply = ShutdownReport;
};

// The calls of CredentialRegistry.
struct AddCredentialRequest {
  CredentialInfo credential;
  TGFS_FIELDS(credential)

  using Reply = EmptyReply;
};

struct ListCredentialsRequest {
  using Reply = std::vector<CredentialInfo>;
};

struct RevokeCredentialRequest {
  CredentialInfo credential;
  TGFS_FIELDS(credential)

  using Reply = EmptyReply;
};

// A gateway starts each guest's connection with this. The connection ends with the credential.
struct UseCredentialRequest {
  uint64_t id = 0;
  TGFS_FIELDS(id)
};

// The remaining requests are the calls of GroupService with these names.
struct GuessJobsRequest {
  using Reply = ListRequest::Reply;
};

struct FormatNodesRequest {
  FileId file = 0;
  std::string_view members;
  TGFS_FIELDS(file, members)

  using Reply = std::string;
};

using Request =
    std::variant<HelloRequest, StatRequest, ListRequest, OpenRequest, RestoreRequest, ReadRequest,
                 EventsRequest, ChangeRequest, DiscardRequest, AbandonChangeRequest, VersionRequest,
                 EarliestTimeRequest, MakeDirectoryRequest, RemoveDirectoryRequest, TemporaryGroupRequest,
                 ClaimGroupRequest, ShareConnectionRequest, ReleaseSlotRequest, BarrierRequest,
                 TopologyRequest, CountersRequest, RemoveDaemonsRequest, ShutDownRequest, GuessJobsRequest,
                 FormatNodesRequest, AddCredentialRequest, ListCredentialsRequest, RevokeCredentialRequest,
                 UseCredentialRequest, RenewChangeRequest, ClockRequest, ReleaseClientRequest>;

// The body of a response.
template <typename Reply>
using ReplyBody = std::variant<Error, Reply>;

}  // namespace tgfs::client_protocol
