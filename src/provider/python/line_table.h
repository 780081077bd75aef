// The three formats in which code objects map instructions to lines.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace tgfs::python {

// Returns the line of the instruction at `instruction_offset` bytes, or nothing if the compiler gave it none.
// `table` is `co_lnotab` in 3.9, and `co_linetable` in later versions.
std::optional<int64_t> find_line(unsigned minor_version, std::string_view table, int64_t first_line,
                                 int64_t instruction_offset);

}  // namespace tgfs::python
