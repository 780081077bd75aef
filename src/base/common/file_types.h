// Arguments of file operations, shared by every layer from the client to the providers.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/common/codec.h"
#include "base/common/time.h"

namespace tgfs {

// The most that one member returns from one read. A longer range fails with EFBIG.
inline constexpr uint64_t kMaxReadBytes = uint64_t{64} << 20;
// The most that one write takes. It is below the size at which the kernel splits a FUSE write.
inline constexpr uint64_t kMaxWriteBytes = uint64_t{512} << 10;

// An append that repeats less than this, and less than the whole file, is not staged: a log repeats lines.
inline constexpr uint64_t kMinRepetitionBytes = 4096;

inline constexpr uint32_t kDefaultPermissions = 0666;

// Only `nodes/NODE/links/` has symbolic links. See make_links_directory.
enum class FileType : uint8_t { kFile, kDirectory, kLink };

struct Attributes {
  FileType type = FileType::kFile;
  bool is_writable = false;

  auto operator<=>(const Attributes&) const = default;
  TGFS_FIELDS(type, is_writable)
};

inline constexpr Attributes kDirectoryAttributes{FileType::kDirectory, false};
inline constexpr Attributes kReadOnlyFileAttributes{FileType::kFile, false};
inline constexpr Attributes kWritableFileAttributes{FileType::kFile, true};

struct DirectoryEntry {
  std::string name;
  Attributes attributes;

  TGFS_FIELDS(name, attributes)
};

// The identity and state of a real file.
struct FileVersion {
  uint64_t device_id = 0;  // Differs between hosts, even for a file system that they share.
  uint64_t inode_number = 0;
  uint64_t size = 0;
  int64_t modification_seconds = 0;
  uint32_t modification_nanoseconds = 0;
  uint64_t birth_nanoseconds = 0;       // Since the epoch. 0 if unknown.
  std::string link_target;              // Of a symbolic link, unless it leads out of its export.
  std::optional<uint32_t> permissions;  // The bits of chmod(2).

  bool operator==(const FileVersion&) const = default;
  TGFS_FIELDS(device_id, inode_number, size, modification_seconds, modification_nanoseconds,
              birth_nanoseconds, link_target, permissions)
};

// What `stat` shows of a group of real files.
struct GroupSummary {
  int64_t earliest_nanoseconds =
      0;                         // The modification time of the oldest member; at most 0 if one gives none.
  bool may_have_content = true;  // Unless every member is known to be empty.
  bool may_be_unlinked = true;   // Unless no known member's export allows `unlink` on the mount.

  TGFS_FIELDS(earliest_nanoseconds, may_have_content, may_be_unlinked)
};

// How a file of `follow/` is read. See docs/follow.md.
enum class CursorMode : uint8_t { kPlain, kResumable, kSnapshot };

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = UINT64_MAX;
  bool is_tail = false;          // Selects the last `length` bytes; `offset` is 0.
  bool is_version = false;       // Selects the encoded FileVersion of a real file instead of its bytes.
  bool is_time = false;          // Selects the encoded GroupSummary of a real file.
  bool is_line_aligned = false;  // A tail that starts inside a line includes the start of that line.
  CursorMode cursor_mode = CursorMode::kPlain;
  // A descriptor of one real file awaits these bytes. Its node records whether it has reached the end.
  bool is_tracked = false;

  bool operator==(const ByteRange&) const = default;
  TGFS_FIELDS(offset, length, is_tail, is_version, is_time, is_line_aligned, cursor_mode, is_tracked)
};

// A flag of `open` for a single real file: writes at consecutive offsets collect a new content, and an empty
// write after them installs it atomically. A close before that leaves the file unchanged.
inline constexpr int kStagedWritesFlag = 1 << 30;

// A flag of `open`: the first read returns what the members held during the open, in the same round trip.
inline constexpr int kReadAtOpenFlag = 1 << 29;

// A flag of `open`, with O_RDWR: the members are names in exports, and each write is a NameChange.
inline constexpr int kNameFlag = 1 << 26;

// A flag of a write on the mount: its thread has just read the data from a file that may be a member.
inline constexpr int kCopiedDataFlag = 1 << 25;

enum class WriteMode : uint8_t {
  kAtOffset,
  kAppend,
  kReplace,  // As kStage, and then installs the new content atomically.
  kStage,    // Adds to a new content, which starts at offset 0 and is not yet visible.
  // These have no data. Only a real file sees them.
  kCheckAccess,  // Fails if kOpen would.
  kOpen,         // Creates a missing file. With `should_truncate`, later changes are staged until kCommit.
  kOpenExclusively,  // As kOpen, but fails with EEXIST if the name exists. See `creation_token`.
  kPrepareCommit,    // Fails if kCommit would be refused, and changes no file.
  kCommit,           // Moves the staged bytes into the file's inode.
  kDiscard,          // Drops them, and fails. `may_stage` says that the call has only staged.
  kResize,           // Sets the size to `offset`.
  kAllocate,         // As posix_fallocate of `range_size` bytes at `offset`.
  kSync,             // As fsync.
  kSetTime,          // Sets the modification time.
  kSetPermissions,   // Sets them to `creation_permissions`.
  kEndElection,      // Follows a kOpen with `group_change_id`. Fails with EALREADY if another member has won.
};

constexpr bool has_data(WriteMode mode) { return mode < WriteMode::kCheckAccess; }

struct ContentPrefix {
  uint64_t size = 0;
  uint64_t digest = 0;  // Digest::low of that many bytes.

  TGFS_FIELDS(size, digest)
};

// A control file ignores `mode` and `offset`.
struct WriteRequest {
  std::string data;
  WriteMode mode = WriteMode::kReplace;
  uint64_t offset = 0;
  uint32_t creation_permissions = kDefaultPermissions;  // Of a new file, before the node server's umask.
  bool should_truncate = false;    // The open has O_TRUNC, which not every member has confirmed.
  bool should_sync = false;        // As O_SYNC.
  bool needs_replacement = false;  // Fails unless this open has replaced the file.
  // A call above kMaxWriteBytes has parts with consecutive sequence numbers. A file that missed a part fails
  // the later ones.
  uint64_t sequence_number = 0;
  bool is_continuation = false;
  bool needs_earlier_requests = false;  // Fails unless all earlier requests of the open have succeeded.
  // The data may await a later request. Without this, an append commits those before it, and so does a write
  // that differs from the file's old content.
  bool may_stage = false;
  bool may_end_call = false;  // The caller may get its success next, so a staged append must not be dropped.
  bool may_repeat_file = false;  // A kAppend is staged while the open's appends repeat the file.
  bool is_copied = false;        // See kCopiedDataFlag.
  bool is_deferred = false;      // This kCommit follows the return of the last close.
  bool is_unused =
      false;  // The descriptor of this commit has had no call but closes, so no copy has started.
  bool may_have_reader = false;     // Another node may have an unfinished reader of this file.
  bool should_undo_append = false;  // This kDiscard removes the open's appends, unless others follow them.
  bool is_append_only = false;      // For kOpen.
  std::optional<uint64_t> expected_size;  // kResize fails with ESPIPE if the file has another size.
  // Unless 0, marks a new file until the next kOpen, so that members that share the directory recognize it.
  uint64_t creation_token = 0;
  // Unless 0, the members that are one file elect one of them to append in a kOpen, and take turns in a
  // kCommit.
  uint64_t group_change_id = 0;
  Duration turn_timeout{};
  bool has_elected_appender = false;  // Every member has had that kOpen, so only its winners append.
  uint64_t undo_id = 0;               // This kDiscard restores the file of that NameChange::undo_id.
  uint64_t range_size = 0;
  // The size of the open's appends that have succeeded. A member that fails this request commits only those.
  uint64_t confirmed_append_size = 0;
  // What other descriptors have written after O_TRUNC since this open, perhaps to this file through another
  // node.
  std::vector<ContentPrefix> other_rewrites;
  int64_t modification_seconds = 0;
  int64_t modification_nanoseconds = 0;     // May be UTIME_NOW.
  uint64_t lease_owner = 0;                 // For `ctl`; see LeaseOwner.
  std::vector<uint64_t> open_lease_owners;  // Only for a `renew` or `release` without a `lease_owner`.
  TimePoint arrival_time = kNever;          // At the node server. Not sent.
  // Set by the node server, and not sent. Any thread may call it.
  std::function<bool()> has_expired;

  // A provider calls this before each system call that changes something. It fails once the write may have
  // returned to its caller, so that a later write may have taken effect. A provider that has had no effect
  // returns the error, and otherwise EINPROGRESS.
  Status check_expiry() const {
    return has_expired && has_expired() ? make_error(ETIME, "the write expired before this step") : Status();
  }

  TGFS_FIELDS(data, mode, offset, creation_permissions, should_truncate, should_sync, needs_replacement,
              sequence_number, is_continuation, needs_earlier_requests, may_stage, may_end_call,
              may_repeat_file, is_copied, is_deferred, is_unused, may_have_reader, should_undo_append,
              is_append_only, expected_size, creation_token, group_change_id, turn_timeout,
              has_elected_appender, undo_id, range_size, confirmed_append_size, other_rewrites,
              modification_seconds, modification_nanoseconds, lease_owner, open_lease_owners)
};

enum class OpenMode : uint8_t {
  kRead,
  kWrite,      // Reads and writes.
  kCreate,     // As kWrite; a missing exported file is a member, and its first write creates it.
  kDirectory,  // The members are directories: the membership of a named group.
  kName,       // The members are names, which need not exist. See Entry::prepare_name.
};

}  // namespace tgfs
