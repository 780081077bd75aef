// The file that lists the processes which a node server has stopped, for its successor or `tgfs down`
// after a crash.
#pragma once

#include <set>

#include "provider/process/process.h"

namespace tgfs::process {

// The environment variable that marks the processes which `tgfs up` starts. Its value is the `server_id` of
// the node server that has it.
inline constexpr const char* kSessionTagVariable = "TGFS_SESSION_TAG";

// A log of process keys, so that a change takes one write. A file that another user could have
// written is neither read nor changed.
class StopRecord {
 public:
  // In a key: the process counts as stopped only once it has stopped itself, in response to a signal.
  static constexpr uint64_t kSignaledFlag = uint64_t{1} << 62U;
  // With this `max_age`, a command to all ranks lists /tmp about once.
  static constexpr Duration kMaxListingAge = std::chrono::milliseconds(20);

  // Records with the same `server_id`, user and boot share a file. It also gets a nonzero `incarnation`.
  explicit StopRecord(std::string_view server_id, uint64_t incarnation = 0);
  // Returns the record that a node server with `incarnation` has written, whatever its `server_id`.
  static std::optional<StopRecord> find_record(uint64_t incarnation);

  void set_incarnation(uint64_t incarnation) { incarnation_ = incarnation; }
  const std::string& get_path() const { return path_; }
  // Returns nothing for a lack of descriptors or memory.
  std::optional<std::set<uint64_t>> try_load_keys() const;
  std::set<uint64_t> load_keys() const { return try_load_keys().value_or(std::set<uint64_t>()); }
  // Whether the record of another node server in this PID namespace has `key`. May miss one that was created
  // within `max_age`.
  bool is_in_other_record(uint64_t key, Duration max_age = {}) const;
  // For a process that was running: the stops that those records have of it are over.
  void remove_from_other_records(uint64_t key) const;
  Status save_key(uint64_t key, bool is_stopped) const;
  // Moves the keys of `previous`, which may have the same file, to this record.
  Status adopt_record(const StopRecord& previous) const;
  // Removes the file, after resuming its processes that no one else holds if `should_resume`. Keeps it if
  // descriptors are lacking for that.
  void discard(bool should_resume) const;

 private:
  StopRecord() = default;
  // May omit those that were created within `max_age`.
  static std::vector<StopRecord> list_records(Duration max_age = {});
  std::vector<StopRecord> find_other_records(uint64_t key, Duration max_age) const;
  FileDescriptor open_file(int flags) const;
  std::vector<uint64_t> load_entries() const;
  // Removes `key` without growing the file, for a full file system.
  bool overwrite_key(uint64_t key) const;

  std::string path_;
  uint64_t incarnation_ = 0;
};

}  // namespace tgfs::process
