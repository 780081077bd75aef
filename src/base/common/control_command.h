// The commands of a process's `ctl` file.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/common/time.h"

namespace tgfs {

struct ControlCommand {
  // Only simulated processes take kMark and kStep.
  enum class Kind : uint8_t { kStop, kStopFor, kRenew, kRelease, kResume, kKill, kSignal, kMark, kStep };

  Kind kind = Kind::kStop;
  int signal_number = 0;        // For kSignal.
  std::string_view line;        // The command without surrounding white space; points into the parsed data.
  Duration lease_duration{};    // For kStopFor and kRenew.
  std::string_view lease_name;  // Optional for those and kRelease.
};

// Parses one command. Returns EINVAL with the cause.
Result<ControlCommand> parse_control_command(std::string_view data);

}  // namespace tgfs
