// A session's private directory. It holds `key`, `socket`, `lock`, `logs/` and the front end's saved state.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/common/error.h"
#include "base/common/file_descriptor.h"
#include "base/common/time.h"

namespace tgfs {

// Returns the absolute form of `option` (the value of `--session`); if that is empty, of $TGFS_SESSION; or
// else `/tmp/tgfs-UID`. The directory need not exist. An address such as `ssh://HOST` stays as it is.
std::string resolve_session_path(const std::string& option);
// Whether that result is an address or the file of a credential. SessionDirectory refuses both with EREMOTE.
bool is_remote_session(const std::string& path);
// Whether a client of that result reaches a front end on another host, also through a directory's socket.
bool has_remote_front_end(const std::string& path);

// Returns 16 random hexadecimal digits.
Result<std::string> generate_session_id();

// The files that let a later command continue or end a session, in the order in which `clear_state` removes
// them.
enum class SavedState : uint8_t {
  kAddress,     // The HOST:PORT that daemons join.
  kEpoch,       // Increases with each front end that starts here.
  kRoster,      // FrontEndConfig::saved_roster.
  kMountPoint,  // The absolute path of the FUSE mount, if there is one.
  kKeyFile,     // The absolute path of the key, if the user has supplied it.
  kKey,
  kKeyGrants,
  kSocket,
  kForwarded,  // Empty. The socket leads to a front end on another host.
  kStepHosts,  // The node list of srun.
  kWorkload,
  kReplacement,  // Why the supervisor has replaced a front end, until `tgfs up` has reported that.
  kPeerRemoval,  // Empty. `tgfs remove standby` has given up the front end that this one waits for.
  kLaunchRecord,
};

// Held until its destruction.
class SessionLock {
 public:
  virtual ~SessionLock() = default;
};

class SessionDirectory {
 public:
  // Both take the value of `--session`, and return EACCES for a directory that another user owns, can write
  // to or can rename, and EEXIST for one that no session uses but that has a file such as `key`. `open`
  // returns ENOENT for a missing directory; `create` makes it, with mode 0700, and its parents. An existing
  // one keeps its mode.
  static Result<SessionDirectory> open(const std::string& option);
  static Result<SessionDirectory> create(const std::string& option);
  // As `open`, but accepts a private directory that another user can rename. Its path then leads through a
  // descriptor of this process, which a rename cannot redirect.
  static Result<SessionDirectory> open_for_shutdown(const std::string& option);

  const std::string& get_path() const { return path_; }
  std::string get_state_path(SavedState state) const;
  std::string get_key_path() const { return get_state_path(SavedState::kKey); }
  // Returns the `--key-file` of a front end that was started with one, or else `get_key_path()`.
  std::string find_key_file() const;
  std::string get_socket_path() const { return get_state_path(SavedState::kSocket); }
  std::string get_log_directory() const { return path_ + "/logs"; }
  // Has the sockets of remote clients and the records of credentials. Its removal ends both.
  std::string get_gateway_directory() const { return path_ + "/.tgfs-gateways"; }
  std::string get_mount_directory() const { return path_ + "/.tgfs-mounts"; }  // See mount_table.h.
  // Returns `logs/<name>.log`.
  std::string get_log_path(std::string_view name) const;

  // Returns EBUSY, naming the PID, if a front end or a supervisor other than the caller's parent is running.
  Result<std::unique_ptr<SessionLock>> acquire_lock() const { return lock_byte(kFrontEndByte); }
  Result<std::unique_ptr<SessionLock>> acquire_supervisor_lock() const { return lock_byte(kSupervisorByte); }
  // Each returns the PID of the holder of a lock, even if it is paused. A holder must not call them. Between
  // two front ends, the first returns the supervisor.
  std::optional<pid_t> find_front_end_pid() const;
  std::optional<pid_t> find_supervisor_pid() const;
  bool has_lock_file() const;
  // Excludes other `up`, `down` and `remove` commands. Returns EBUSY, naming the PID, after `timeout`.
  Result<std::unique_ptr<SessionLock>> acquire_launch_lock(Duration timeout) const;
  // Whether such a command is running, or was killed.
  bool has_launch_lock_file() const;

  // Declares that files such as `key` are the session's, until `clear_state`, and gives the session an ID if
  // it has none. `save_state` implies it.
  Status mark_as_used() const;
  // Returns the session's random ID, or an empty string without a session. `tgfs up` gives the directories of
  // all its front ends the same one.
  std::string load_session_id() const;
  Status save_session_id(const std::string& session_id) const;
  // Whether the directory still has the session that it had when it was opened, or that this object began.
  bool has_same_session() const { return load_session_id() == opened_session_id_; }
  bool has_state(SavedState state) const;
  void remove_state(SavedState state) const;
  // Returns an empty string if nothing is saved.
  Result<std::string> load_state(SavedState state) const;
  // Replaces the file atomically.
  Status save_state(SavedState state, std::string_view content) const;
  // Also overwrites the bytes at `header_offset` with `header`.
  Status append_state(SavedState state, std::string_view content, size_t header_offset,
                      std::string_view header) const;
  // Saves and returns the next epoch, starting at 1. It also exceeds `unsaved_epoch`.
  Result<uint64_t> increment_epoch(uint64_t unsaved_epoch = 0) const;
  // Removes the key and all state but the epoch, so that the next front end starts a new session.
  void clear_state() const;
  // The same, but keeps the ID, by which a later command finds the processes that the session has stopped.
  void clear_state_except_id() const;

  // Whether the directory was removed or emptied since it was opened, even if another has its path now.
  bool is_deleted() const;

 private:
  // Offsets in the file `lock`.
  static constexpr off_t kFrontEndByte = 0;
  static constexpr off_t kSupervisorByte = 1;

  explicit SessionDirectory(std::string path);
  Result<std::unique_ptr<SessionLock>> lock_byte(off_t offset) const;

  std::string path_;
  std::shared_ptr<const FileDescriptor> handle_;
  mutable std::string opened_session_id_;  // Or the one that this object has saved since.
  mutable bool has_seen_lock_file_ = false;
};

}  // namespace tgfs
