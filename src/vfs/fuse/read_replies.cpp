#include "vfs/fuse/read_replies.h"

#include <algorithm>
#include <climits>

#include "base/common/parallel.h"
#include "vfs/namespace/output_vector.h"

namespace tgfs::fuse {
namespace {

constexpr uint64_t kMaxImmediateBytes = uint64_t{64} << 10;

void reply_chunks(fuse_req_t request, const Chunks& chunks) {
  // The reply's header takes one of the IOV_MAX vectors.
  if (chunks.size() >= IOV_MAX) {
    const std::string joined = join_chunks(chunks);
    fuse_reply_buf(request, joined.data(), joined.size());
    return;
  }
  std::vector<iovec> vectors(chunks.size());
  std::transform(chunks.begin(), chunks.end(), vectors.begin(), make_iovec);
  fuse_reply_iov(request, vectors.data(), static_cast<int>(vectors.size()));
}

}  // namespace

void ReadReplies::send_reply(fuse_req_t request, const ChunkedContent& content) {
  if (content.size() <= kMaxImmediateBytes) return reply_chunks(request, content.render_chunks());
  replies_.emplace_back(request, content);
  timer_->set_expiry(TimePoint());
}

void ReadReplies::flush_replies() {
  if (replies_.empty()) return;
  timer_->set_expiry(kNever);
  run_in_parallel(replies_.size(), [this](size_t index) {
    const auto& [request, content] = replies_[index];
    reply_chunks(request, content.render_chunks());
  });
  replies_.clear();
}

}  // namespace tgfs::fuse
