// The input of a diagnosis as JSON, for `tgfs diagnose --save-evidence`.
#pragma once

#include "tgfs/diagnosis/diagnosis.h"

namespace tgfs::stacks {

// Calls the functions of `observation`.
std::string format_recording(const diagnosis::Observation& observation);
Result<diagnosis::Observation> parse_recording(std::string_view text);

}  // namespace tgfs::stacks
