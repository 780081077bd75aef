// The commands of a process's `ctl` file.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/common/time.h"

namespace tgfs {

// The location of a breakpoint that holds a process which faults or aborts.
inline constexpr std::string_view kCrashLocation = "@crash";

struct ControlCommand {
  // Only simulated processes take kMark and kStep, and only real ones kBreak and kClear.
  enum class Kind : uint8_t {
    kStop,
    kStopFor,
    kRenew,
    kRelease,
    kResume,
    kKill,
    kSignal,
    kMark,
    kStep,
    kBreak,
    kClear
  };

  Kind kind = Kind::kStop;
  int signal_number = 0;        // For kSignal.
  std::string_view line;        // The command without surrounding white space; points into the parsed data.
  Duration lease_duration{};    // For kStopFor, kRenew and kBreak.
  std::string_view lease_name;  // Optional for those, kRelease and kClear.
  std::string_view location;    // For kBreak. Optional for kClear.
  Duration breakpoint_lifetime{};  // Optional for kBreak.
};

// Parses one command. Returns EINVAL with the cause.
Result<ControlCommand> parse_control_command(std::string_view data);
// Whether `data` is a valid `break`.
bool is_break_command(std::string_view data);

}  // namespace tgfs
