// A hash index over a sequence of entries that have distinct digests.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "base/common/digest.h"

namespace tgfs {

// Takes 4 bytes a bucket, and allocates nothing for the few contents of one node.
class DigestIndex {
 public:
  // Returns the index of the element of `entries` whose `digest` field equals `digest`. If there is none,
  // returns entries.size(), and the caller appends that element before the next call.
  template <typename Entries>
  uint32_t find_or_insert(const Digest& digest, const Entries& entries) {
    if (entries.size() * 2 >= buckets_.size()) {
      buckets_.assign(buckets_.size() * 4, kEmpty);
      for (uint32_t index = 0; index < entries.size(); ++index) {
        find_bucket(entries[index].digest, [](uint32_t) { return false; }) = index;
      }
    }
    uint32_t& bucket = find_bucket(digest, [&](uint32_t index) { return entries[index].digest == digest; });
    if (bucket == kEmpty) bucket = static_cast<uint32_t>(entries.size());
    return bucket;
  }

 private:
  static constexpr uint32_t kEmpty = UINT32_MAX;
  static constexpr size_t kInitialBucketCount = 128;
  using Buckets = absl::InlinedVector<uint32_t, kInitialBucketCount>;

  template <typename Matcher>
  uint32_t& find_bucket(const Digest& digest, Matcher is_match) {
    for (size_t position = digest.low;; ++position) {
      uint32_t& bucket = buckets_[position & (buckets_.size() - 1)];
      if (bucket == kEmpty || is_match(bucket)) return bucket;
    }
  }

  Buckets buckets_ = Buckets(kInitialBucketCount, kEmpty);
};

}  // namespace tgfs
