// 128-bit content digests (XXH3).
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

namespace tgfs {

struct Digest {
  uint64_t low = 0;
  uint64_t high = 0;

  auto operator<=>(const Digest&) const = default;
};

struct DigestHash {
  size_t operator()(const Digest& digest) const noexcept { return digest.low; }
};

Digest compute_digest(std::string_view content);

}  // namespace tgfs
