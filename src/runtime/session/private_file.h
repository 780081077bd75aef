// Atomic creation of files with mode 0600.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/common/error.h"

namespace tgfs {

enum class IfExists : uint8_t { kReplace, kKeep };

// A concurrent reader of `path` never sees partial content.
Status write_private_file(const std::string& path, std::string_view content, IfExists if_exists);

}  // namespace tgfs
