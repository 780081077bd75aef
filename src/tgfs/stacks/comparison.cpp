#include "tgfs/stacks/comparison.h"

#include "tgfs/stacks/range_union.h"
#include "tgfs/stacks/render.h"

namespace tgfs::stacks {
namespace {

struct StackChange {
  RangeSet earlier_ranks;
  RangeSet later_ranks;
};

struct Comparison {
  std::map<std::vector<std::string>, StackChange> stacks;
  RangeSet moved_ranks;  // They are in both reports, with different stacks.
  RangeSet unmoved_ranks;
  RangeSet only_earlier_ranks;
  RangeSet only_later_ranks;
};

// The sets use the rank names of `later`.
Comparison compare_reports(const Report& earlier, Report& later) {
  const auto convert_ranks = [&](const RangeSet& ranks) {
    return later.rank_names.parse_set(earlier.rank_names.format_set(ranks));
  };
  Comparison comparison;
  for (const StackClass& stack_class : earlier.classes)
    comparison.stacks[stack_class.frames].earlier_ranks |= convert_ranks(stack_class.ranks.get_values());
  for (const StackClass& stack_class : later.classes)
    comparison.stacks[stack_class.frames].later_ranks |= stack_class.ranks.get_values();

  RangeUnion changed_ranks;
  for (const auto& [frames, change] : comparison.stacks) {
    changed_ranks.add_set(change.earlier_ranks - change.later_ranks);
    changed_ranks.add_set(change.later_ranks - change.earlier_ranks);
  }
  const RangeSet earlier_ranks = convert_ranks(earlier.sampled_ranks);
  const RangeSet common_ranks = earlier_ranks & later.sampled_ranks;
  comparison.moved_ranks = changed_ranks.take_set() & common_ranks;
  comparison.unmoved_ranks = common_ranks - comparison.moved_ranks;
  comparison.only_earlier_ranks = earlier_ranks - common_ranks;
  comparison.only_later_ranks = later.sampled_ranks - common_ranks;
  return comparison;
}

std::string render_as_text(const Comparison& comparison, const Report& earlier, const Report& later) {
  std::string text;
  for (const auto& [label, report] : {std::pair("earlier", &earlier), std::pair("later", &later)}) {
    if (report->diagnosis) text += fmt::format("{}: {}\n", label, format_verdict(*report->diagnosis));
    for (const std::string& line : format_header_lines(*report)) text += fmt::format("{}: {}\n", label, line);
  }
  const auto append_set = [&](std::string_view label, const RangeSet& ranks) {
    if (!ranks.empty()) text += fmt::format("{} [{}]\n", label, format_counted_set(later, ranks));
  };
  text += '\n';
  append_set("Moved:", comparison.moved_ranks);
  append_set("Did not move:", comparison.unmoved_ranks);
  append_set("Only in the earlier report:", comparison.only_earlier_ranks);
  append_set("Only in the later report:", comparison.only_later_ranks);
  for (const auto& [frames, change] : comparison.stacks) {
    if (change.earlier_ranks == change.later_ranks) continue;
    text += '\n';
    append_set("-", change.earlier_ranks - change.later_ranks);
    append_set("+", change.later_ranks - change.earlier_ranks);
    text += fmt::format("  {}\n", fmt::join(frames, "\n  "));
  }
  return text;
}

std::string render_as_json(const Comparison& comparison, const Report& earlier, const Report& later) {
  const auto format_set = [&](const RangeSet& ranks) { return later.rank_names.format_set(ranks); };
  auto stacks = nlohmann::ordered_json::array();
  for (const auto& [frames, change] : comparison.stacks) {
    if (change.earlier_ranks == change.later_ranks) continue;
    stacks.push_back({{"left", format_set(change.earlier_ranks - change.later_ranks)},
                      {"entered", format_set(change.later_ranks - change.earlier_ranks)},
                      {"frames", frames}});
  }
  return serialize_json({{"status", earlier.is_complete() && later.is_complete() ? "complete" : "partial"},
                         {"moved", format_set(comparison.moved_ranks)},
                         {"unmoved", format_set(comparison.unmoved_ranks)},
                         {"only_earlier", format_set(comparison.only_earlier_ranks)},
                         {"only_later", format_set(comparison.only_later_ranks)},
                         {"stacks", std::move(stacks)}},
                        2);
}

}  // namespace

Result<std::string> render_comparison(const Report& earlier, Report later, const std::string& format) {
  const Comparison comparison = compare_reports(earlier, later);
  if (format == "text") return render_as_text(comparison, earlier, later);
  if (format == "json") return render_as_json(comparison, earlier, later);
  if (format != "folded")
    return make_error(EINVAL, "--compare needs the format text, json or folded, got {}", format);
  std::string text;
  for (const auto& [frames, change] : comparison.stacks)
    text += fmt::format("{} {} {}\n", fold_frames(frames), change.earlier_ranks.size(),
                        change.later_ranks.size());
  return text;
}

}  // namespace tgfs::stacks
