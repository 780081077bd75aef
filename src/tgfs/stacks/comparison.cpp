#include "tgfs/stacks/comparison.h"

#include <re2/re2.h>

#include "base/common/function_ids.h"
#include "base/sets/range_union.h"
#include "tgfs/stacks/render.h"

namespace tgfs::stacks {
namespace {

struct StackChange {
  RangeSet earlier_ranks;
  RangeSet later_ranks;
  // Only ranks that have moved, and not those that one report lacks.
  RangeSet left_ranks;
  RangeSet entered_ranks;
};

using StackChanges = std::map<std::vector<std::string>, StackChange>;

struct Comparison {
  StackChanges stacks;
  RangeSet moved_ranks;  // They are in both reports, with different stacks in any two samples.
  RangeSet unmoved_ranks;
  RangeSet undecided_ranks;  // They missed a sample, or only the IDs of functions differ.
  RangeSet only_earlier_ranks;
  RangeSet only_later_ranks;
};

RangeSet list_changed_ranks(const StackChanges& stacks) {
  RangeUnion ranks;
  for (const auto& [frames, change] : stacks) {
    ranks.add_set(change.earlier_ranks - change.later_ranks);
    ranks.add_set(change.later_ranks - change.earlier_ranks);
  }
  return ranks.take_set();
}

// Reports up to 0.4 have decimal ordinals instead.
StackChanges remove_ids(const StackChanges& stacks) {
  const RE2 pattern(fmt::format(R"((?:{}[\da-f]+)+( at |$))", kFunctionIdPrefix));
  StackChanges result;
  for (const auto& [frames, change] : stacks) {
    std::vector<std::string> names = frames;
    for (std::string& name : names) RE2::Replace(&name, pattern, "\\1");
    StackChange& merged = result[std::move(names)];
    merged.earlier_ranks |= change.earlier_ranks;
    merged.later_ranks |= change.later_ranks;
  }
  return result;
}

bool has_digest(const Report& report) {
  return std::ranges::any_of(report.classes, [](const StackClass& item) { return !item.digest.empty(); });
}

const RangeSet& get_unmoved_ranks(const Report& report) {
  return report.sample_count > 1 ? report.unmoved_ranks : report.sampled_ranks;
}

// The sets use the rank names of `later`.
Comparison compare_reports(const Report& earlier, Report& later) {
  const auto convert_ranks = [&](const RangeSet& ranks) {
    return later.rank_names.parse_set(earlier.rank_names.format_set(ranks));
  };
  Comparison comparison;
  StackChanges& stacks = comparison.stacks;
  // A report shows only the IDs that its own stacks need, but its digests cover all.
  const bool has_digests = has_digest(earlier) && has_digest(later);
  StackChanges digests;
  const auto add_ranks = [&](const StackClass& item, const RangeSet& ranks, RangeSet StackChange::*set) {
    stacks[item.frames].*set |= ranks;
    if (has_digests) digests[item.digest.empty() ? item.frames : std::vector{item.digest}].*set |= ranks;
  };
  for (const StackClass& item : earlier.classes)
    add_ranks(item, convert_ranks(item.ranks.get_values()), &StackChange::earlier_ranks);
  for (const StackClass& item : later.classes)
    add_ranks(item, item.ranks.get_values(), &StackChange::later_ranks);

  const RangeSet earlier_ranks = convert_ranks(earlier.sampled_ranks);
  const RangeSet common_ranks = earlier_ranks & later.sampled_ranks;
  const RangeSet unmoved_ranks = (convert_ranks(get_unmoved_ranks(earlier)) & get_unmoved_ranks(later)) -
                                 list_changed_ranks(has_digests ? digests : stacks);
  // A rebuild changes the IDs too, so they prove no move.
  stacks = remove_ids(stacks);
  comparison.moved_ranks =
      (list_changed_ranks(stacks) | convert_ranks(earlier.moved_ranks) | later.moved_ranks) & common_ranks;
  comparison.unmoved_ranks = (unmoved_ranks & common_ranks) - comparison.moved_ranks;
  comparison.undecided_ranks = common_ranks - comparison.moved_ranks - comparison.unmoved_ranks;
  comparison.only_earlier_ranks = earlier_ranks - common_ranks;
  comparison.only_later_ranks = later.sampled_ranks - common_ranks;
  for (auto& [frames, change] : stacks) {
    change.left_ranks = (change.earlier_ranks - change.later_ranks) & common_ranks;
    change.entered_ranks = (change.later_ranks - change.earlier_ranks) & common_ranks;
  }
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
  append_set("May have moved:", comparison.undecided_ranks);
  append_set("Only in the earlier report:", comparison.only_earlier_ranks);
  append_set("Only in the later report:", comparison.only_later_ranks);
  for (const auto& [frames, change] : comparison.stacks) {
    if (change.left_ranks.empty() && change.entered_ranks.empty()) continue;
    text += '\n';
    append_set("-", change.left_ranks);
    append_set("+", change.entered_ranks);
    text += fmt::format("  {}\n", fmt::join(frames, "\n  "));
  }
  return text;
}

std::string render_as_json(const Comparison& comparison, const Report& earlier, const Report& later) {
  const auto format_set = [&](const RangeSet& ranks) { return later.rank_names.format_set(ranks); };
  auto stacks = nlohmann::ordered_json::array();
  for (const auto& [frames, change] : comparison.stacks) {
    if (change.left_ranks.empty() && change.entered_ranks.empty()) continue;
    stacks.push_back({{"left", format_set(change.left_ranks)},
                      {"entered", format_set(change.entered_ranks)},
                      {"frames", frames}});
  }
  return serialize_json({{"status", earlier.is_complete() && later.is_complete() ? "complete" : "partial"},
                         {"moved", format_set(comparison.moved_ranks)},
                         {"unmoved", format_set(comparison.unmoved_ranks)},
                         {"undecided", format_set(comparison.undecided_ranks)},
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
