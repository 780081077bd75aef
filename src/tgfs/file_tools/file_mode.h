// The MODE of `tgfs chmod`.
#pragma once

#include <cstdint>
#include <string>

#include "base/common/error.h"

namespace tgfs::tools {

// The new permissions are (old & kept_bits) | set_bits.
struct ModeChange {
  uint32_t kept_bits = 0;
  uint32_t set_bits = 0;

  bool operator==(const ModeChange&) const = default;
};

// Takes an octal number, or clauses `[ugoa]*[+-=][rwx]*` with commas between them. Without a class, a clause
// applies to all, except that it grants `w` only to the owner, as under the usual umask.
Result<ModeChange> parse_file_mode(const std::string& text);

// Returns the permission bits of `mode` that this process's umask leaves. Thread-safe.
uint32_t apply_umask(uint32_t mode);

}  // namespace tgfs::tools
