// The interface between libFuzzer's entry point and each target.
#pragma once

#include <string_view>

namespace tgfs {

// Defined by each target.
void run_fuzz_input(std::string_view input);

// Aborts, naming `property`, unless `holds`.
void require_property(bool holds, std::string_view property);

}  // namespace tgfs
