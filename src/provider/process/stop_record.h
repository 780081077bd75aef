// The file that lists the processes which a node server has stopped, for its successor or `tgfs down`
// after a crash.
#pragma once

#include <span>
#include <vector>

#include "provider/process/process.h"

namespace tgfs::process {

// The environment variable that marks the processes which `tgfs up` starts. Its value is the `server_id` of
// the node server that has it.
inline constexpr const char* kSessionTagVariable = "TGFS_SESSION_TAG";

// Holds process keys. The file exists only while it lists a process. A file that another user could have
// written is neither read nor changed.
class StopRecord {
 public:
  // Records with the same `server_id`, user and boot share a file.
  explicit StopRecord(std::string_view server_id);

  const std::string& get_path() const { return path_; }
  std::vector<uint64_t> load_keys() const;
  Status save_keys(std::span<const uint64_t> keys) const;
  // Returns the listed processes that still exist.
  std::vector<ProcessPointer> open_processes() const;
  // Removes the file, after resuming its processes if `should_resume`. No node server may be using it.
  void discard(bool should_resume) const;

 private:
  Result<FileDescriptor> open_file(int flags) const;

  std::string path_;
};

}  // namespace tgfs::process
