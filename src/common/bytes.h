// An immutable byte string with shared ownership.
#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace tgfs {

struct Bytes {
  std::string_view view;
  std::shared_ptr<const void> owner;  // Keeps `view` valid. Null if the memory outlives every reader.
};

inline Bytes make_bytes(std::string text) {
  auto owner = std::make_shared<const std::string>(std::move(text));
  return {*owner, owner};
}

}  // namespace tgfs
