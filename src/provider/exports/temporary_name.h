// The names `.tgfs-RANDOM` of temporary files, which the process removes before it exits.
#pragma once

#include <memory>
#include <string>

#include "base/common/time.h"
#include "provider/exports/temporary_record.h"

namespace tgfs {

// Reserve the name before the file gets it. The destructor removes the file, if it still has the name, and
// may block.
class TemporaryName {
 public:
  static Result<std::unique_ptr<TemporaryName>> reserve_in(InodePointer directory);
  // Creates the file of `number`, which excludes every other caller with that number and directory, on any
  // host. Returns EEXIST while another one has it.
  static Result<std::unique_ptr<TemporaryName>> create_lock(InodePointer directory, uint64_t number);
  static bool has_lock(const Inode& directory, uint64_t number);

  TemporaryName(const TemporaryName&) = delete;
  TemporaryName& operator=(const TemporaryName&) = delete;
  ~TemporaryName();

  const char* get_text() const { return text_.c_str(); }

 private:
  static Result<std::unique_ptr<TemporaryName>> reserve_text(InodePointer directory, std::string text);
  TemporaryName(InodePointer directory, std::string text);

  const InodePointer directory_;
  const std::string text_;
  std::optional<TemporaryRecord> record_;
};

// Starts a thread that removes the temporary files of this host's crashed node servers, if there are any.
void start_orphan_removal();

// Removes the files of all reserved names and those of crashed node servers, and refuses further
// reservations. Waits at most `timeout` for a hung file system.
void remove_temporary_files(Duration timeout);

}  // namespace tgfs
