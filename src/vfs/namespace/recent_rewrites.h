// The starts of the contents that descriptors of single files have recently written after O_TRUNC. In a
// shared directory, another node could not tell such a rewrite from a job's append if the old content is its
// prefix.
#pragma once

#include <deque>

#include "base/common/digest.h"
#include "base/common/file_types.h"

namespace tgfs {

class RecentRewrites {
 public:
  uint64_t get_total_count() const { return total_count_; }

  // Precedes the write of `data` at offset 0. `name_hash` is that of the file's last path component.
  void add_rewrite(uint64_t name_hash, std::string_view data) {
    if (rewrites_.size() == kMaxStoredCount) rewrites_.pop_back();
    rewrites_.push_front({name_hash, {data.size(), compute_digest(data).low}});
    ++total_count_;
  }

  // Returns the latest rewrites of files with that name, since get_total_count gave `start_count`.
  std::vector<ContentPrefix> list_rewrites(uint64_t name_hash, uint64_t start_count) const {
    std::vector<ContentPrefix> prefixes;
    const uint64_t count = std::min<uint64_t>(rewrites_.size(), total_count_ - start_count);
    for (size_t index = 0; index < count && prefixes.size() < kMaxListedCount; ++index) {
      if (rewrites_[index].first == name_hash) prefixes.push_back(rewrites_[index].second);
    }
    return prefixes;
  }

 private:
  static constexpr size_t kMaxStoredCount = 1024;
  static constexpr size_t kMaxListedCount = 16;

  std::deque<std::pair<uint64_t, ContentPrefix>> rewrites_;  // The latest is first.
  uint64_t total_count_ = 0;
};

}  // namespace tgfs
