// The common prefix of two byte strings.
#pragma once

#include <algorithm>
#include <cstring>
#include <string_view>

namespace tgfs {

inline size_t measure_common_prefix(std::string_view left, std::string_view right) {
  const size_t max_size = std::min(left.size(), right.size());
  size_t size = 0;
  // memcmp is vectorized, but does not tell where the difference is.
  for (const size_t block_size : {512, 32}) {
    while (size + block_size <= max_size && std::memcmp(&left[size], &right[size], block_size) == 0)
      size += block_size;
  }
  while (size < max_size && left[size] == right[size]) ++size;
  return size;
}

}  // namespace tgfs
