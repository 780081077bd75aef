#include "protocol/front_end/rank_selection.h"

#include "protocol/overlay/layout.h"

namespace tgfs {
namespace {

constexpr uint64_t kMaxRangeCount = 64;
constexpr uint64_t kRankEnd = uint64_t{1} << 32;

uint64_t count_names(const std::string& folded_names) {
  return NameTable(NameSet::parse(folded_names).value().get_runs()).size();
}

}  // namespace

std::string_view find_job_name(const Path& path) {
  if (!has_literal_component(path, 0, kJobsDirectory) || path.components.size() < 2 ||
      path.components[1].is_selector)
    return {};
  return path.components[1].text;
}

std::optional<RangeSet> find_selected_ranks(const Path& path) {
  constexpr size_t kMaxRangeBytes = 24;
  if (find_job_name(path).empty() || path.components.size() <= kRankDepth) return std::nullopt;
  const PathComponent& component = path.components[kRankDepth];
  if (component.is_selector && !component.names) return RangeSet::from_range(0, kRankEnd);
  if (component.text.size() > kMaxRangeCount * kMaxRangeBytes) return std::nullopt;
  std::vector<NameRun> runs;
  component.names ? void(runs = component.names->get_runs()) : append_name(runs, component.text);
  RangeSet ranks;
  uint64_t range_count = 0;
  for (const NameRun& run : runs) {
    range_count += run.stride == 1 ? 1 : run.count;
    if (!run.prefix.empty() || !run.suffix.empty() || run.width == 0 || run.first >= kRankEnd ||
        run.width > std::to_string(run.first).size() || range_count > kMaxRangeCount)
      return std::nullopt;
    if (run.stride == 1) ranks.insert_range(run.first, run.first + run.count);
    for (uint64_t index = 0; run.stride != 1 && index < run.count; ++index)
      ranks.insert(run.first + index * run.stride);
  }
  if (ranks.empty() || ranks.get_ranges().back().end > kRankEnd) return std::nullopt;
  return ranks;
}

Path replace_selected_ranks(Path path, const RangeSet& ranks) {
  PathComponent selector{.is_selector = true, .text = "all"};
  // A union can exceed the size of a set.
  if (ranks.size() <= NameSet::kMaxSize) {
    selector.text = format_range_list(ranks);
    selector.names = NameSet::parse(selector.text).value();
  }
  path.components[kRankDepth] = std::move(selector);
  return path;
}

// Invariant: no other client's selector shows in the result.
std::optional<Membership> derive_membership(const std::shared_ptr<const Membership>& source,
                                            const PathComponent& selector) {
  // A node's error may concern only another rank, and so may a process that could not be examined.
  if (std::ranges::count(source->undecided.causes, "", &ErrorRecord::members) > 0) return std::nullopt;
  Membership membership = selector.names ? select_members(*source, *selector.names) : *source;
  if (membership.nodes.empty()) return std::nullopt;
  for (const ErrorRecord& cause : membership.undecided.causes) {
    // The nodes of a cause belong to all of its ranks, and the message of a conflict names them.
    const bool is_whole = std::ranges::any_of(source->undecided.causes, [&](const ErrorRecord& other) {
      return other.error == cause.error && count_names(other.members) == count_names(cause.members);
    });
    // A match can be both rejected by `where` and undecided, and the batch does not await a stuck one.
    if (!is_whole || source->excluded_names || cause.error.code == EINPROGRESS) return std::nullopt;
  }
  const NameTable& names = source->table.names;
  membership.shares = source->shares;
  uint64_t excluded_count = source->excluded_names ? source->excluded_names->size() : 0;
  if (source->excluded_names && selector.names) {
    excluded_count = source->excluded_names->find_indexes(*selector.names).size();
    membership.undecided.missing_members =
        fold_runs(source->excluded_names->find_missing(names.find_missing(selector.names->get_runs())));
  }
  membership.shares.front().reached_count = membership.table.names.size() + excluded_count;
  membership.shares.front().missing_count = membership.undecided.missing_members.count;
  membership.source = source;
  membership.source_indexes =
      selector.names ? names.find_indexes(*selector.names) : RangeSet::from_range(0, names.size());
  return membership;
}

}  // namespace tgfs
