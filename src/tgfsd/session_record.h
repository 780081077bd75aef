// The nodes of a running session, in a file beside its key.
//
// A front end that has lost its session directory otherwise learns of its predecessor only from the old
// daemons, which may all be silent. The key is the one thing that such a front end must still have.
#pragma once

#include <memory>
#include <string>

#include "base/common/thread_pool.h"
#include "protocol/overlay/roster.h"
#include "runtime/session/session_key.h"
#include "runtime/transport/event_loop.h"

namespace tgfs {

// It writes on a thread of its own, because the key may be on a shared file system that hangs.
class SessionRecord {
 public:
  // If `key_file` is empty or its directory is not writable, the record is in a temporary directory.
  SessionRecord(EventLoop& loop, const std::string& key_file, const SessionKey& key,
                const std::string& address);

  // Returns an empty record unless an earlier session at the address has not ended, and an error if its
  // record is damaged.
  Result<RosterRecord> load_record() const;
  // `roster` stays valid while the event loop runs.
  void schedule_write(const Roster& roster);
  // For the end of the session.
  void remove_file();

 private:
  void write_file();

  std::vector<std::string> paths_;  // In the order of preference.
  const Roster* roster_ = nullptr;
  std::pair<uint64_t, RosterVersion> scheduled_state_;  // The epoch, and the saved version.
  std::shared_ptr<const RosterRecord> latest_record_;
  TimePoint write_time_;
  std::unique_ptr<Timer> write_timer_;  // Null after `remove_file`.
  ThreadPool writer_{{.burst_thread_count = 1, .max_thread_count = 1}};
};

}  // namespace tgfs
