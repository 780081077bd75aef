// An immutable byte string with shared ownership.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace tgfs {

struct Bytes {
  std::string_view view;
  std::shared_ptr<const void> owner;  // Keeps `view` valid. Null if the memory outlives every reader.
};

inline Bytes make_bytes(std::string text) {
  auto owner = std::make_shared<const std::string>(std::move(text));
  return {*owner, owner};
}

// A byte string in parts, so that large parts are not copied.
using Chunks = std::vector<Bytes>;

inline uint64_t count_bytes(const Chunks& chunks) {
  uint64_t byte_count = 0;
  for (const Bytes& chunk : chunks) byte_count += chunk.view.size();
  return byte_count;
}

inline std::string join_chunks(const Chunks& chunks) {
  std::string text;
  for (const Bytes& chunk : chunks) text += chunk.view;
  return text;
}

}  // namespace tgfs
