// One-line descriptions of wire messages, for traces.
#pragma once

#include <string>
#include <string_view>

namespace tgfs::simulation {

// Daemons appear by their index in the roster, which for node `simN` is N.
std::string describe_message(std::string_view bytes);

}  // namespace tgfs::simulation
