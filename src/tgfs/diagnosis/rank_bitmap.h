// The union of many sets of scattered ranks, in the time of reading them once.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/sets/range_set.h"

namespace tgfs::diagnosis {

class RankBitmap {
 public:
  void add_ranks(const RangeSet& ranks) {
    if (!ranks.empty() && ranks.get_ranges().back().end > kMaxBitCount) {
      sparse_ranks_ |= ranks;
      return;
    }
    if (!ranks.empty()) words_.resize(std::max(words_.size(), ranks.get_ranges().back().end / 64 + 1));
    for (const Range& range : ranks.get_ranges()) {
      for (uint64_t rank = range.begin, count = 0; rank < range.end; rank += count) {
        count = std::min(64 - rank % 64, range.end - rank);
        words_[rank / 64] |= UINT64_MAX >> (64 - count) << rank % 64;
      }
    }
  }

  RangeSet make_set() const {
    RangeSet ranks;
    uint64_t previous_bit = 0;
    uint64_t begin = 0;
    for (size_t index = 0; index < words_.size(); previous_bit = words_[index++] >> 63) {
      for (uint64_t edges = words_[index] ^ (words_[index] << 1 | previous_bit); edges != 0;
           edges &= edges - 1) {
        const uint64_t rank = 64 * index + std::countr_zero(edges);
        if ((words_[index] >> rank % 64 & 1) == 0) ranks.insert_range(begin, rank);
        begin = rank;
      }
    }
    return sparse_ranks_.empty() ? ranks : ranks | sparse_ranks_;
  }

 private:
  static constexpr uint64_t kMaxBitCount = 1 << 26;

  RangeSet sparse_ranks_;        // The sets with a higher value, such as that of a name `NODE/PID`.
  std::vector<uint64_t> words_;  // The last bit is clear.
};

}  // namespace tgfs::diagnosis
