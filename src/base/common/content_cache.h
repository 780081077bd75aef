// A bounded cache of recently used byte strings, by digest.
#pragma once

#include <optional>
#include <unordered_map>

#include "base/common/bytes.h"
#include "base/common/digest.h"

namespace tgfs {

// Two generations: when the newer one is full, the older one is dropped.
class ContentCache {
 public:
  explicit ContentCache(size_t max_bytes) : generation_bytes_(max_bytes / 2) {}

  std::optional<Bytes> find_content(const Digest& digest);
  void add_content(const Digest& digest, Bytes bytes);

 private:
  using Generation = std::unordered_map<Digest, Bytes, DigestHash>;

  size_t generation_bytes_;
  Generation newer_;
  Generation older_;
  size_t newer_byte_count_ = 0;
};

}  // namespace tgfs
