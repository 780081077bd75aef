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
constexpr double kMinFrameWidth = 0.1;
constexpr size_t kRowHeight = 18;
// The font is the viewer's. This many of its digits fit.
constexpr size_t kMaxHeadingLineBytes = 128;

// Invariant: the script is constant, and reads only the numbers `x` and `width`. No name can become code.
constexpr std::string_view kZoomScript = R"(<script>
const root = document.documentElement, fullWidth = root.viewBox.baseVal.width;
const boxes = new Map(Array.from(root.querySelectorAll("svg svg"),
  box => [box, [Number(box.getAttribute("x")), Number(box.getAttribute("width"))]]));
root.addEventListener("click", event => {
  const [start, width] = boxes.get(event.target.closest("svg")) || [0, fullWidth];
  const scale = x => Math.min(Math.max((x - start) / width, 0), 1) * fullWidth;
  for (const [box, [x, boxWidth]] of boxes) {
    box.setAttribute("x", scale(x));
    box.setAttribute("width", scale(x + boxWidth) - scale(x));
  }
});
</script>)";

std::string escape_markup(std::string_view text) {
  // XML forbids U+FFFE and U+FFFF.
  return absl::StrReplaceAll(
      escape_control_characters(text),
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\uFFFE", "\uFFFD"}, {"\uFFFF", "\uFFFD"}});
}

// Breaks after a space or a comma, or else between two characters.
std::vector<std::string_view> wrap_heading(std::string_view text) {
  std::vector<std::string_view> lines;
  while (text.size() > kMaxHeadingLineBytes) {
    size_t size = text.find_last_of(" ,", kMaxHeadingLineBytes - 1) + 1;
    if (size == 0) size = kMaxHeadingLineBytes;
    while (size > 1 && (static_cast<uint8_t>(text[size]) & 0xC0U) == 0x80U) --size;
    lines.push_back(text.substr(0, size));
    text.remove_prefix(size);
  }
  lines.push_back(text);
  return lines;
}

}  // namespace

std::string render_flame_graph(const nlohmann::json& profile, std::string_view title) {
  const double total_us = std::max(profile.at("sum_us").get<double>(), 1.0);
  std::vector<double> next_positions{0};  // By depth.
  std::vector<std::string_view> lines = wrap_heading(title);
  lines.emplace_back("Click a frame to zoom, and the background to reset.");
  std::string heading;
  for (size_t index = 0; index < lines.size(); ++index) {
    heading += fmt::format(R"(<text x="3" y="{}" font-size="14">{}</text>)", (index + 1) * kRowHeight,
                           escape_markup(lines[index]));
  }
  const size_t heading_height = (lines.size() + 1) * kRowHeight;
  size_t height = heading_height;
  std::string boxes;
  for (const nlohmann::json& node : profile.at("frames")) {
    const size_t depth = node.at("depth");
    const std::string frame = node.at("frame");
    const double share = node.at("sum_us").get<double>() / total_us;
    const double position = next_positions.at(depth);
    next_positions.resize(depth);
    next_positions.insert(next_positions.end(), {position + share * kWidth, position});
    if (share * kWidth < kMinFrameWidth) continue;
    const size_t top = heading_height + depth * kRowHeight;
    height = std::max(height, top + kRowHeight);
    const uint64_t hue = (is_communication_frame(frame) ? 190 : 10) + compute_digest(frame).low % 40;
    // A nested `svg` clips its text.
    boxes += fmt::format(
        R"(<svg x="{:.4f}" y="{}" width="{:.4f}" height="{}"><title>{}: {:.1f}%; at most {:.2f} s, in rank {}</title>)"
        R"svg(<rect width="100%" height="100%" fill="hsl({},85%,70%)" stroke="white"/><text x="3" y="13">{}</text></svg>)svg"
        "\n",
        position, top, share * kWidth, kRowHeight, escape_markup(frame), 100 * share,
        node.at("max_us").get<double>() / 1e6, escape_markup(node.at("max_member").get<std::string>()), hue,
        escape_markup(frame));
  }
  return fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {0} {1}" preserveAspectRatio="xMinYMin" )"
      R"(font-family="sans-serif" font-size="12">)"
      R"(<rect width="100%" height="100%" fill="white"/>{2})"
      "\n{3}{4}</svg>\n",
      kWidth, height, heading, boxes, kZoomScript);
}

}  // namespace tgfs::stacks
