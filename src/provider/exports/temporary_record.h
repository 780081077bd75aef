// Records of temporary files in the host's /tmp, with which a later node server removes those of a crashed
// one. A record is locked while its process lives, so the files of other nodes on a shared file system are
// never touched.
#pragma once

#include <string>

#include "provider/exports/inode.h"

namespace tgfs {

class TemporaryRecord {
 public:
  // Records the file `name` in `directory`. Records nothing if /tmp is unusable. May block, as may the
  // destructor.
  TemporaryRecord(const Inode& directory, std::string name);
  TemporaryRecord(const TemporaryRecord&) = delete;
  TemporaryRecord& operator=(const TemporaryRecord&) = delete;
  ~TemporaryRecord();

 private:
  const std::string name_;
  FileDescriptor file_;
};

void remove_temporary_record(const std::string& name);
// Whether this user has any record on this host.
bool has_temporary_records();
// Removes each file whose record is not locked. May block.
void remove_orphaned_files();

}  // namespace tgfs
