#include "tgfs/stacks/flame_graph.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/common/communication_frames.h"
#include "base/common/digest.h"
#include "base/common/text.h"

namespace tgfs::stacks {
namespace {

// In pixels.
constexpr double kWidth = 1200;
constexpr double kMinFrameWidth = 0.5;
constexpr size_t kRowHeight = 18;
constexpr size_t kTitleHeight = 30;

std::string escape_markup(std::string_view text) {
  return absl::StrReplaceAll(escape_control_characters(text), {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
}

}  // namespace

std::string render_flame_graph(const nlohmann::json& profile, std::string_view title) {
  const double total_us = std::max(profile.at("sum_us").get<double>(), 1.0);
  std::vector<double> next_positions{0};  // By depth.
  size_t height = kTitleHeight;
  std::string boxes;
  for (const nlohmann::json& node : profile.at("frames")) {
    const size_t depth = node.at("depth");
    const std::string frame = node.at("frame");
    const double share = node.at("sum_us").get<double>() / total_us;
    const double position = next_positions.at(depth);
    next_positions.resize(depth);
    next_positions.insert(next_positions.end(), {position + share * kWidth, position});
    if (share * kWidth < kMinFrameWidth) continue;
    const size_t top = kTitleHeight + depth * kRowHeight;
    height = std::max(height, top + kRowHeight);
    const uint64_t hue = (is_communication_frame(frame) ? 190 : 10) + compute_digest(frame).low % 40;
    // A nested `svg` clips its text.
    boxes += fmt::format(
        R"(<svg x="{:.1f}" y="{}" width="{:.1f}" height="{}"><title>{}: {:.1f}%; at most {:.2f} s, in rank {}</title>)"
        R"svg(<rect width="100%" height="100%" fill="hsl({},85%,70%)" stroke="white"/><text x="3" y="13">{}</text></svg>)svg"
        "\n",
        position, top, share * kWidth, kRowHeight, escape_markup(frame), 100 * share,
        node.at("max_us").get<double>() / 1e6, escape_markup(node.at("max_member").get<std::string>()), hue,
        escape_markup(frame));
  }
  return fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {0} {1}" preserveAspectRatio="xMinYMin" )"
      R"(font-family="sans-serif" font-size="12">)"
      R"(<rect width="100%" height="100%" fill="white"/><text x="3" y="19" font-size="14">{2}</text>)"
      "\n{3}</svg>\n",
      kWidth, height, escape_markup(title), boxes);
}

}  // namespace tgfs::stacks
