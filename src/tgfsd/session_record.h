// The nodes of a running session, in a file beside its key.
//
// A front end that has lost its session directory otherwise learns of its predecessor only from the old
// daemons, which may all be silent. The key is the one thing that such a front end must still have.
#pragma once

#include <future>
#include <mutex>
#include <string>

#include "protocol/overlay/roster.h"
#include "runtime/session/session_directory.h"
#include "runtime/session/session_key.h"

namespace tgfs {

// Thread-safe. Every call can block.
class SessionRecord {
 public:
  // If `key_file` is empty, or its directory is not writable or hangs, the record is in a temporary
  // directory.
  SessionRecord(const std::string& key_file, const SessionKey& key, const std::string& address);

  // Returns an empty record unless an earlier session at the address has not ended, and an error if its
  // record is damaged.
  Result<RosterRecord> load_record() const;
  Status save_record(const RosterRecord& record);
  // Saves the last record again, because cleaners delete old files from temporary directories.
  void renew_record();
  // Removes only the files of the session `session_id`, if that is given. Later calls save nothing.
  void remove_record(std::optional<uint64_t> session_id = std::nullopt);

 private:
  Status write_file();

  std::vector<std::string> paths_;  // In the order of preference.
  bool has_key_path_ = false;       // The first of `paths_` is beside the key.
  std::mutex mutex_;                // Guards the members below, and orders the writes.
  std::string bytes_;
  std::future<Status> key_path_write_;  // Valid while a write beside the key hangs.
  bool is_removed_ = false;
};

// For a session that ends without a front end. Another session may have its key and address by now.
void remove_session_record(const SessionDirectory& session);

}  // namespace tgfs
