// The names of the single files whose latest read has not reached the end. In a shared directory, the source
// of a copy can be a member although its reader is on a node outside the group.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

namespace tgfs {

class UnfinishedReads {
 public:
  uint64_t get_read_count() const { return read_count_; }

  void record_read(uint64_t name_hash, bool has_reached_end) {
    constexpr size_t kMaxNameCount = 4096;
    if (has_reached_end) return void(read_counts_.erase(name_hash));
    if (read_counts_.size() == kMaxNameCount) read_counts_.clear();
    read_counts_[name_hash] = ++read_count_;
  }

  // Considers only the reads since get_read_count gave `start_count`.
  bool has_unfinished_read(uint64_t name_hash, uint64_t start_count) const {
    const auto position = read_counts_.find(name_hash);
    return position != read_counts_.end() && position->second > start_count;
  }

 private:
  absl::flat_hash_map<uint64_t, uint64_t> read_counts_;
  uint64_t read_count_ = 0;
};

}  // namespace tgfs
