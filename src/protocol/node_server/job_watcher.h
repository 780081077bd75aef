// The node's side of a JobWatchOperation.
#pragma once

#include "protocol/node_server/node_result.h"
#include "protocol/overlay/job_watch.h"

namespace tgfs {

class JobWatcher {
 public:
  JobWatcher(CallScheduler& scheduler, EntryPointer root, std::function<void(NodeId node)> send_notice)
      : scheduler_(scheduler), root_(std::move(root)), send_notice_(std::move(send_notice)) {}

  void start_watch(const OperationContext& context, TimePoint now, NodeResultHandler& handler);
  void advance_time(TimePoint now);
  TimePoint get_wakeup() const { return scan_time_; }

 private:
  // `on_done` gets an encoded NodeClaims.
  void scan_claims(TimePoint deadline, std::function<void(Result<Bytes>)> on_done);

  CallScheduler& scheduler_;
  EntryPointer root_;
  std::function<void(NodeId)> send_notice_;
  NodeId node_ = kNoNode;
  uint64_t watch_count_ = 0;
  std::optional<Digest> reported_claims_;  // Empty once they have changed.
  TimePoint scan_time_ = kNever;
  TimePoint end_time_;
};

}  // namespace tgfs
