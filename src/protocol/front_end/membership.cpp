#include "protocol/front_end/membership.h"

#include <algorithm>

namespace tgfs {
namespace {

// Converts `positions` among the members that `node` has in `parent` to indexes among the node's matches.
RangeSet find_match_indexes(const Membership& parent, uint64_t node, const RangeSet& positions) {
  const auto selection =
      std::ranges::lower_bound(parent.selections, node, {}, &NodeArguments::value_type::first);
  if (selection == parent.selections.end() || selection->first != node) return positions;
  RangeSet indexes;
  uint64_t position = 0;
  decode_value<RangeSet>(selection->second).value().for_each([&](uint64_t index) {
    if (positions.contains(position++)) indexes.insert(index);
  });
  return indexes;
}

}  // namespace

uint64_t count_storage_bytes(const Membership& membership) {
  return membership.table.names.count_storage_bytes() +
         membership.table.offsets.capacity() * sizeof(uint32_t) +
         (membership.excluded_names ? membership.excluded_names->count_storage_bytes() : 0) +
         membership.undecided.missing_members.names.size() +
         (membership.survey.stopped_members ? membership.survey.stopped_members->size() : 0);
}

RangeSet find_nodes(const Membership& membership, const RangeSet& indexes) {
  RangeSet nodes;
  for (const Range& range : indexes.get_ranges())
    nodes.insert_range(membership.table.get_node(range.begin), membership.table.get_node(range.end - 1) + 1);
  return nodes & membership.nodes;
}

FoldedSet fold_runs(std::span<const NameRun> runs) {
  if (runs.empty()) return {};
  const NameTable table(NameTable().find_missing(runs));
  return {table.size(), table.format_names(RangeSet::from_range(0, table.size()))};
}

Membership select_indexes(const Membership& parent, const RangeSet& indexes) {
  Membership selected{.is_contestable = parent.is_contestable};
  selected.table.names = NameTable(parent.table.names.select_runs(indexes));
  std::vector<uint32_t>& offsets = selected.table.offsets;
  selected.nodes = find_nodes(parent, indexes);
  if (!selected.nodes.empty()) offsets.reserve(selected.nodes.get_ranges().back().end + 1);
  auto next_range = indexes.get_ranges().begin();
  selected.nodes.for_each([&](uint64_t node) {
    const Range all = parent.table.get_indexes({node, node + 1});
    offsets.resize(node + 1, offsets.back());
    while (next_range->end <= all.begin) ++next_range;
    if (next_range->begin <= all.begin && all.end <= next_range->end && parent.selections.empty())
      return offsets.push_back(offsets.back() + static_cast<uint32_t>(all.end - all.begin));
    const RangeSet on_node = indexes & RangeSet::from_range(all.begin, all.end);
    offsets.push_back(offsets.back() + static_cast<uint32_t>(on_node.size()));
    RangeSet positions;
    for (const Range& range : on_node.get_ranges())
      positions.insert_range(range.begin - all.begin, range.end - all.begin);
    selected.selections.emplace_back(node, encode_value(find_match_indexes(parent, node, positions)));
  });
  return selected;
}

Membership select_members(const Membership& parent, const NameSet& names) {
  Membership selected = select_indexes(parent, parent.table.names.find_indexes(names));
  Undecided& undecided = selected.undecided;
  undecided.missing_nodes = parent.undecided.missing_nodes;
  undecided.missing_members = fold_runs(parent.table.names.find_missing(names.get_runs()));
  for (ErrorRecord cause : parent.undecided.causes) {
    if (!cause.members.empty()) {
      const NameTable members(NameSet::parse(cause.members).value().get_runs());
      cause.members = members.format_names(members.find_indexes(names));
      if (cause.members.empty()) continue;
    }
    undecided.causes.push_back(std::move(cause));
  }
  selected.shares = {{selected.table.names.size(), undecided.missing_members.count, "members"}};
  return selected;
}

Status check_quorum(const Quorum& quorum, const Membership& membership) {
  if (!quorum.percent) {
    const uint64_t member_count = membership.table.names.size();
    if (member_count >= quorum.member_count) return {};
    return make_error(EHOSTUNREACH, "quorum={} is not met: the open reached {} members{}{}",
                      quorum.member_count, member_count, membership.undecided.empty() ? "" : "; ",
                      format_undecided(membership.undecided));
  }
  for (const Share& share : membership.shares) {
    const uint64_t total_count = share.reached_count + share.missing_count;
    if (100.0 * static_cast<double>(share.reached_count) / static_cast<double>(total_count) >=
        *quorum.percent)
      continue;
    return make_error(EHOSTUNREACH, "quorum={}% is not met: the open reached {} of {} {}; {}",
                      *quorum.percent, share.reached_count, total_count, share.unit,
                      format_undecided(membership.undecided));
  }
  // No share counts a missing node that may have a second claimant, or a process that may be a rank.
  if (*quorum.percent < 100 || membership.undecided.empty()) return {};
  return make_error(EHOSTUNREACH, "quorum=100% is not met: {}", format_undecided(membership.undecided));
}

}  // namespace tgfs
