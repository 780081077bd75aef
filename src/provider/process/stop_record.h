// The file that lists the processes which a node server has stopped, for its successor after a crash.
#pragma once

#include <span>
#include <vector>

#include "base/common/file_descriptor.h"

namespace tgfs::process {

// Holds process keys. The file exists only while it lists a process. A file that another user could have
// written is neither read nor changed.
class StopRecord {
 public:
  // Records with the same `server_id`, user and boot share a file.
  explicit StopRecord(std::string_view server_id);

  const std::string& get_path() const { return path_; }
  std::vector<uint64_t> load_keys() const;
  Status save_keys(std::span<const uint64_t> keys) const;

 private:
  Result<FileDescriptor> open_file(int flags) const;

  std::string path_;
};

}  // namespace tgfs::process
