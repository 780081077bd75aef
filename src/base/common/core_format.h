// What a process's `core` has in addition to the core files of Linux.
#pragma once

#include <cstdint>
#include <string_view>

namespace tgfs {

// The first note of the first segment. Its content is the path of the executable.
inline constexpr std::string_view kProgramNoteOwner = "TGFS";
inline constexpr uint32_t kProgramNoteType = 0x54474653;

}  // namespace tgfs
