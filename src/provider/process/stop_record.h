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
  // Records with the same `server_id`, user and boot share a file.
  explicit StopRecord(std::string_view server_id);

  const std::string& get_path() const { return path_; }
  std::set<uint64_t> load_keys() const;
  // Whether the record of another node server has `key`.
  bool is_in_other_record(uint64_t key) const;
  Status save_key(uint64_t key, bool is_stopped) const;
  // Removes the file, after resuming its processes that no one else holds if `should_resume`.
  void discard(bool should_resume) const;

 private:
  FileDescriptor open_file(int flags) const;

  std::string path_;
};

}  // namespace tgfs::process
