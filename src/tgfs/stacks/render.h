// The output formats of `tgfs stacks`.
#pragma once

#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

struct TextStyle {
  bool is_abbreviated = false;  // Lists only the smallest classes, and shortens long frames.
  bool has_color = false;
};

// Returns `N ranks: SET`. A long set is abbreviated on a terminal.
std::string format_counted_set(const Report& report, const RangeSet& ranks);
// The same, but always abbreviated. `ranks` has the first ranges of `rank_count` ranks.
std::string format_abbreviated_set(const Report& report, const RangeSet& ranks, uint64_t rank_count);
std::string format_abbreviated_set(const Report& report, const RankSet& ranks);
// Returns a line with the status and counts.
std::string format_title(const Report& report);
// Returns the title, then a line for each cause of a rank's absence. Long sets are always abbreviated on a
// terminal.
std::vector<std::string> format_header_lines(const Report& report, bool is_abbreviated = false);
// Returns a line such as `hung, after 5 samples in 0.8 s`.
std::string format_verdict(const JobDiagnosis& diagnosis);
std::string serialize_json(const nlohmann::ordered_json& value, int indent);
// Returns `frames` as one line of the format `folded`, without a count.
std::string fold_frames(const std::vector<std::string>& frames);

Chunks render_text(const Report& report, const TextStyle& style);
std::string render_json(const Report& report);
std::string render_html(const Report& report);
std::string render_dot(const Report& report);
std::string render_folded(const Report& report);

}  // namespace tgfs::stacks
