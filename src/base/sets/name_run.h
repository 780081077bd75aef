// The compact form of a sequence of names that differ only in one number.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/codec.h"

namespace tgfs {

// The names `prefix + (first + index * stride) + suffix` for each index below `count`.
struct NameRun {
  std::string prefix;
  std::string suffix;
  uint8_t width = 1;  // Minimum digit count (zero padding). 0: the one name `prefix`, which has no number.
  uint64_t first = 0;
  uint32_t stride = 1;
  uint32_t count = 1;

  TGFS_FIELDS(prefix, suffix, width, first, stride, count)
};

// Appends `name` to the sequence `runs`, extending the last run if the name continues it.
void append_name(std::vector<NameRun>& runs, std::string_view name);

std::string get_name(const NameRun& run, uint32_t index);

}  // namespace tgfs
