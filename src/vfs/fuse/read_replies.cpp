#include "vfs/fuse/read_replies.h"

#include "base/common/parallel.h"

namespace tgfs::fuse {

constexpr uint64_t kMaxImmediateBytes = uint64_t{64} << 10;

void ReadReplies::send_reply(fuse_req_t request, Bytes bytes) {
  if (bytes.view.size() <= kMaxImmediateBytes) {
    fuse_reply_buf(request, bytes.view.data(), bytes.view.size());
    return;
  }
  replies_.emplace_back(request, std::move(bytes));
  timer_->set_expiry(TimePoint());
}

void ReadReplies::flush_replies() {
  if (replies_.empty()) return;
  timer_->set_expiry(kNever);
  run_in_parallel(replies_.size(), [this](size_t index) {
    const auto& [request, bytes] = replies_[index];
    fuse_reply_buf(request, bytes.view.data(), bytes.view.size());
  });
  replies_.clear();
}

}  // namespace tgfs::fuse
