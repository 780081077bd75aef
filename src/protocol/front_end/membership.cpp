#include "protocol/front_end/membership.h"

#include <algorithm>
#include <numeric>

namespace tgfs {
namespace {

uint64_t count_names(std::span<const NameRun> runs) {
  return std::transform_reduce(runs.begin(), runs.end(), uint64_t{0}, std::plus(),
                               [](const NameRun& run) { return uint64_t{run.count}; });
}

void append_runs(std::vector<NameRun>& runs, std::span<const NameRun> more) {
  runs.insert(runs.end(), more.begin(), more.end());
}

FoldedSet fold_runs(std::vector<NameRun> runs) {
  const NameTable table(std::move(runs));
  return {table.size(), table.format_names(RangeSet::from_range(0, table.size()))};
}

// Renames each member whose name occurs more than once to `NODE/NAME`.
void qualify_duplicates(MemberTable& table, const Roster& roster) {
  const RangeSet duplicates = table.names.find_duplicates();
  if (duplicates.empty()) return;
  std::vector<NameRun> runs;
  for (uint32_t index = 0; index < table.names.size(); ++index) {
    std::string name = table.names.get_name(index);
    if (duplicates.contains(index)) {
      name = fmt::format("{}/{}", roster.get_entries()[table.get_node(index)].identity.name, name);
    }
    append_name(runs, name);
  }
  table.names = NameTable(std::move(runs));
}

// Returns the names that `selector` asks for, or that a job's size implies, in each of `scopes`.
Result<std::vector<NameRun>> list_expected_names(const PathComponent& selector,
                                                 const std::map<std::string, uint32_t>& scopes) {
  const std::vector<NameRun> requested = selector.names ? selector.names->get_runs() : std::vector<NameRun>{};
  std::vector<NameRun> expected;
  uint64_t count = 0;
  for (const auto& [prefix, job_size] : scopes) {
    count += selector.names ? count_names(requested) : job_size;
    if (count > NameSet::kMaxSize) {
      return make_error(E2BIG, "the selectors name more than {} members", NameSet::kMaxSize);
    }
    if (!selector.names && job_size > 0) expected.push_back({.prefix = prefix, .count = job_size});
    for (const NameRun& run : requested) expected.emplace_back(run).prefix.insert(0, prefix);
  }
  return expected;
}

}  // namespace

Membership select_members(const Membership& parent, const NameSet& names) {
  const RangeSet indexes = parent.table.names.find_indexes(names);
  Membership selected{.missing_nodes = parent.missing_nodes,
                      .missing_members = fold_runs(parent.table.names.find_missing(names.get_runs())),
                      .errors = parent.errors};
  selected.table.names = NameTable(parent.table.names.select_runs(indexes));
  std::vector<uint32_t>& offsets = selected.table.offsets;
  parent.nodes.for_each([&](uint64_t node) {
    const Range all = parent.table.get_indexes({node, node + 1});
    const RangeSet on_node = indexes & RangeSet::from_range(all.begin, all.end);
    if (on_node.empty()) return;
    selected.nodes.insert(node);
    offsets.resize(node + 1, offsets.back());
    offsets.push_back(offsets.back() + static_cast<uint32_t>(on_node.size()));
    if (on_node.size() == all.end - all.begin) return;
    RangeSet local_indexes;
    for (const Range& range : on_node.get_ranges())
      local_indexes.insert_range(range.begin - all.begin, range.end - all.begin);
    selected.selections.emplace_back(node, encode_value(local_indexes));
  });
  return selected;
}

Status MembershipBuilder::add_records(std::string_view state) {
  const size_t previous_node_count = nodes_.size();
  Status status = for_each_open_record(state, [this](OpenRecord& record) { add_record(record); });
  if (!status) nodes_.resize(previous_node_count);
  return status;
}

void MembershipBuilder::add_record(OpenRecord& record) {
  if (!record.members.empty()) {
    const auto begin = static_cast<uint32_t>(runs_.size());
    std::ranges::move(record.members, std::back_inserter(runs_));
    nodes_.push_back({record.node, begin, static_cast<uint32_t>(runs_.size())});
  }
  append_runs(excluded_, record.excluded);
  append_runs(undecided_, record.undecided);
  excluded_count_ += count_names(record.excluded);
  has_writable_member_ |= record.has_writable_member;
  if (record.scopes == previous_scopes_) return;
  previous_scopes_ = record.scopes;
  for (const SelectorScope& scope : record.scopes) {
    uint32_t& job_size = job_sizes_[scope.selector_index][scope.prefix];
    job_size = std::max(job_size, scope.job_size);
  }
}

bool MembershipBuilder::has_job_size() const {
  return std::ranges::any_of(job_sizes_, [](const auto& selector) {
    return std::ranges::any_of(selector.second, [](const auto& scope) { return scope.second > 0; });
  });
}

Result<Membership> MembershipBuilder::build_membership(const Path& path, const Roster& roster) {
  if (count_names(runs_) > NameSet::kMaxSize) {
    return make_error(E2BIG, "the group has more than {} members", NameSet::kMaxSize);
  }
  Membership membership;
  std::vector<uint32_t>& offsets = membership.table.offsets;
  std::vector<NameRun> runs;
  runs.reserve(runs_.size());
  std::ranges::sort(nodes_, {}, &NodeRuns::node);
  for (const NodeRuns& entry : nodes_) {
    if (entry.node >= roster.get_entries().size())
      return make_error(EBADMSG, "unknown node ID {}", entry.node);
    const std::span node_runs = std::span(runs_).subspan(entry.begin, entry.end - entry.begin);
    offsets.resize(entry.node + 1, offsets.back());
    offsets.push_back(offsets.back() + static_cast<uint32_t>(count_names(node_runs)));
    std::ranges::move(node_runs, std::back_inserter(runs));
    membership.nodes.insert(entry.node);
  }
  membership.table.names = NameTable(std::move(runs));
  auto missing = find_missing_members(path, membership.table.names);
  if (!missing) return forward_error(missing);
  membership.missing_members = fold_runs(std::move(*missing));
  qualify_duplicates(membership.table, roster);
  return membership;
}

Result<std::vector<NameRun>> MembershipBuilder::find_missing_members(const Path& path,
                                                                     const NameTable& members) const {
  std::vector<NameRun> missing = undecided_;
  uint32_t selector_index = 0;
  for (const PathComponent& component : path.components) {
    if (!component.is_selector) continue;
    const auto scopes = job_sizes_.find(selector_index++);
    if (scopes == job_sizes_.end()) break;
    auto expected = list_expected_names(component, scopes->second);
    if (!expected) return expected;
    // A selector before the last matched the prefixes of the next selector's scopes.
    std::vector<NameRun> matched = excluded_;
    append_runs(matched, undecided_);
    if (const auto next = job_sizes_.find(selector_index); next != job_sizes_.end()) {
      for (const auto& [prefix, job_size] : next->second)
        append_name(matched, prefix.substr(0, prefix.size() - 1));
    }
    append_runs(missing, NameTable(std::move(matched)).find_missing(members.find_missing(*expected)));
  }
  return missing;
}

}  // namespace tgfs
