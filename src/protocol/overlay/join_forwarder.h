// Passes joins up the tree in batches, and their replies down. The front end decides each one.
#pragma once

#include <vector>

#include "protocol/overlay/messages.h"

namespace tgfs {

// It keeps nothing about a join that it has sent. A daemon repeats its join until it has a reply.
class JoinForwarder {
 public:
  explicit JoinForwarder(Environment& environment) : environment_(environment) {}

  // Joins wait until the relay has a parent.
  void set_parent(LinkId link) { parent_link_ = link; }
  void add_joins(LinkId link, JoinBatch batch);
  void forward_replies(JoinReplyBatch batch);
  void release_link(LinkId link);
  void advance_time();
  TimePoint get_wakeup() const { return parent_link_ == kNoLink ? kNever : flush_time_; }

 private:
  Environment& environment_;
  LinkId parent_link_ = kNoLink;
  std::vector<Join> queue_;
  TimePoint flush_time_ = kNever;
};

}  // namespace tgfs
