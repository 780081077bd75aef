// A node's promise to report changes of its ranks, on which the front end relies to leave it out of opens.
#pragma once

#include "base/common/time.h"
#include "base/sets/member_table.h"
#include "protocol/overlay/rank_record.h"

namespace tgfs {

// The node returns its claims, and then lists them again at kJobScanInterval for kJobWatchDuration. From the
// first list that differs or fails, it sends an EventNotice at that interval instead, until the next such
// operation. State: concatenated NodeClaims values.
struct JobWatchOperation {};

inline constexpr Duration kJobScanInterval = std::chrono::seconds(1);
inline constexpr Duration kJobWatchDuration = std::chrono::seconds(60);
// The group ID in such a notice, which no group has.
inline constexpr uint64_t kJobWatchNoticeId = 0;

struct NodeClaims {
  NodeId node = kNoNode;
  // The base of the runs is 0. A process that could not be examined claims every rank.
  std::vector<JobClaims> jobs;

  TGFS_FIELDS(node, jobs)
};

}  // namespace tgfs
