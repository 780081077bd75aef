// What a process's `core` has in addition to the core files of Linux.
#pragma once

#include <cstdint>
#include <string_view>

namespace tgfs {

// The first note of the first segment. Its content is the path of the executable.
inline constexpr std::string_view kProgramNoteOwner = "TGFS";
inline constexpr uint32_t kProgramNoteType = 0x54474653;
// The second note, with the same owner, if a thread was left asleep. It has a line `THREAD_ID: NAME...` for
// each, with the general registers whose values in NT_PRSTATUS are not the thread's.
inline constexpr uint32_t kUnknownRegistersNoteType = 0x54474654;

}  // namespace tgfs
