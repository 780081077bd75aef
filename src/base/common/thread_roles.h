// The roots of a result of the filter `threads`.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tgfs {

enum class ThreadRole : uint8_t { kMain, kOther, kOfChild };

inline constexpr std::array<std::string_view, 3> kThreadRoleFrames{"[main thread]", "[other threads]",
                                                                   "[child process]"};

inline std::string_view get_role_frame(ThreadRole role) {
  return kThreadRoleFrames[static_cast<size_t>(role)];
}

}  // namespace tgfs
