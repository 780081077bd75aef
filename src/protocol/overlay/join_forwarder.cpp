#include "protocol/overlay/join_forwarder.h"

#include <algorithm>
#include <map>

namespace tgfs {
namespace {

constexpr Duration kBatchDelay = std::chrono::milliseconds(2);
constexpr size_t kMaxQueuedJoinCount = 8192;  // About 2 MiB.

}  // namespace

void JoinForwarder::add_joins(LinkId link, JoinBatch batch) {
  for (Join& join : batch.joins) {
    if (queue_.size() >= kMaxQueuedJoinCount) break;
    join.return_path.push_back(link);
    queue_.push_back(std::move(join));
  }
  flush_time_ = std::min(flush_time_, environment_.get_time() + kBatchDelay);
}

void JoinForwarder::forward_replies(JoinReplyBatch batch) {
  std::map<LinkId, JoinReplyBatch> batches;
  for (JoinReply& reply : batch.replies) {
    if (reply.return_path.empty()) continue;
    const LinkId link = reply.return_path.back();
    reply.return_path.pop_back();
    batches[link].replies.push_back(std::move(reply));
  }
  for (auto& [link, replies] : batches) send_message(environment_, link, std::move(replies));
}

void JoinForwarder::release_link(LinkId link) {
  if (link == parent_link_) parent_link_ = kNoLink;
  std::erase_if(queue_, [link](const Join& join) { return join.return_path.back() == link; });
}

void JoinForwarder::advance_time() {
  if (environment_.get_time() < get_wakeup()) return;
  flush_time_ = kNever;
  if (!queue_.empty()) send_message(environment_, parent_link_, JoinBatch{std::exchange(queue_, {})});
}

}  // namespace tgfs
