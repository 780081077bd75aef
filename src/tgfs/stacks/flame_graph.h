// A flame graph of a profile.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace tgfs::stacks {

// `profile` is the JSON result of the filter `profile`. Returns an SVG document with the callers on top.
std::string render_flame_graph(const nlohmann::json& profile, std::string_view title);

}  // namespace tgfs::stacks
