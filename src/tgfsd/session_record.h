// A summary of a running session's roster, in a file beside its key.
//
// A front end that has lost its session directory otherwise learns of its predecessor only from the old
// daemons, which may all be silent. The key is the one thing that such a front end must still have.
#pragma once

#include <memory>
#include <string>

#include "base/common/thread_pool.h"
#include "protocol/overlay/messages.h"
#include "runtime/transport/event_loop.h"

namespace tgfs {

// It writes on a thread of its own, because the key may be on a shared file system that hangs.
class SessionRecord {
 public:
  // A record that has not been renewed for much longer than `orphan_timeout` has outlived its daemons.
  SessionRecord(EventLoop& loop, const std::string& key_file, const std::string& address,
                Duration orphan_timeout);

  // Returns an empty summary unless an earlier session at the address may still have daemons.
  PlanSummary load_summary() const;
  void save_summary(const PlanSummary& summary);
  // For the end of the session.
  void remove_file();

 private:
  void write_file();

  std::string path_;
  Duration orphan_timeout_;
  PlanSummary summary_;
  TimePoint write_time_;
  std::unique_ptr<Timer> write_timer_;
  ThreadPool writer_{{.burst_thread_count = 1, .max_thread_count = 1}};
};

}  // namespace tgfs
