#include "protocol/front_end/path_lookup.h"

#include <algorithm>

#include "protocol/front_end/missing_nodes.h"
#include "protocol/front_end/rank_selection.h"
#include "protocol/front_end/selector_split.h"
#include "protocol/front_end/targets.h"
#include "protocol/overlay/layout.h"
#include "protocol/overlay/listing_merge.h"

namespace tgfs {
namespace {

constexpr size_t kMaxHintCount = 1024;
constexpr Duration kHintTimeout = std::chrono::milliseconds(100);

bool has_directory(std::span<const ListingEntry> entries) {
  return std::ranges::any_of(
      entries, [](const ListingEntry& entry) { return entry.attributes.type == FileType::kDirectory; });
}

// A file of a merged tree is a directory if another node has it too.
bool is_conclusive(const Path& path, std::span<const ListingEntry> entries) {
  return path.get_selector_count() > 0 || has_directory(entries) || entries.front().node_count > 1;
}

FileStatus combine_statuses(const Path& path, std::span<const ListingEntry> entries,
                            const Undecided& undecided) {
  if (has_directory(entries) && path.get_selector_count() == 0 && !is_merged_path(path))
    return {.attributes = entries.front().attributes, .version = entries.front().version};
  if (has_directory(entries))
    return {entries.size() == 1 ? entries.front().attributes : kDirectoryAttributes};
  if (path.get_selector_count() > 0)
    return {std::ranges::max(entries, {}, &ListingEntry::attributes).attributes};
  if (entries.size() > 1 || entries.front().node_count > 1) return {kDirectoryAttributes};
  if (!entries.front().is_exclusive && !undecided.empty()) return {kDirectoryAttributes, {}, undecided};
  return {entries.front().attributes, entries.front().size, {}, entries.front().version};
}

// Returns whether `path` is a directory that the roster alone decides.
bool is_roster_directory(const Path& path, const RangeSet& targets) {
  const size_t depth = path.components.size();
  if (!is_merged_path(path)) return depth == 1 || (depth == 2 && !targets.empty());
  return depth == 0 || (depth == 1 && (has_literal_component(path, 0, kJobsDirectory) ||
                                       has_literal_component(path, 0, kViewsDirectory)));
}

// A listing names the nodes that may have further entries. A rank that has exited has none.
Undecided add_undecided_nodes(Undecided undecided, const PathLookup::Members& members) {
  std::vector<NameRun> nodes;
  const auto add_nodes = [&nodes](const std::string& names) {
    for (const NameRun& run : NameSet::parse(names).value().get_runs()) {
      if ((run.prefix + run.suffix).find('/') == std::string::npos) nodes.push_back(run);
    }
  };
  const Undecided& open_undecided = members.membership->undecided;
  add_nodes(undecided.missing_nodes.names);
  add_nodes(open_undecided.missing_nodes.names);
  if (members.has_node_names) add_nodes(open_undecided.missing_members.names);
  for (const ErrorRecord& cause : open_undecided.causes) {
    if (cause.error.code == ESRCH) continue;
    add_nodes(cause.nodes);
    undecided.causes.push_back(cause);
  }
  undecided.missing_nodes = fold_runs(nodes);
  return undecided;
}

Path remove_first_component(const Path& path) {
  return {{path.components.begin() + 1, path.components.end()}};
}

std::vector<NameRun> list_node_names(const Roster& roster) {
  std::vector<NameRun> names;
  (roster.get_nodes() - roster.get_unknown_nodes()).for_each([&](uint64_t node) {
    append_name(names, roster.get_entries()[node].identity.name);
  });
  return names;
}

// The most memory that merging, sorting and listing take for one ListingEntry, besides its text.
constexpr uint64_t kBytesPerListingEntry = 640;

// Runs of different nodes can overlap. Only the names in an overlap are expanded.
Result<Listing> build_listing(const Path& path, std::vector<ListingEntry> entries, Undecided undecided,
                              bool is_exclusive, const std::shared_ptr<MemoryBudget>& budget) {
  const bool is_partial = !is_exclusive && !undecided.empty();
  std::ranges::stable_sort(
      entries, {}, [](const ListingEntry& entry) { return std::tie(entry.names.prefix, entry.names.first); });
  std::vector<NameRun> runs;
  std::ranges::transform(entries, std::back_inserter(runs), &ListingEntry::names);
  const RangeSet duplicates = NameTable(std::move(runs)).find_duplicates();
  const bool can_conflict = path.get_selector_count() == 0;

  MemoryReservation memory(budget);
  Listing listing;
  listing.undecided = std::move(undecided);
  std::vector<std::pair<NameRun, Attributes>> distinct_runs;
  std::unordered_map<std::string, size_t> duplicate_indexes;
  uint64_t index = 0;
  for (const ListingEntry& entry : entries) {
    const bool may_be_shared = entry.node_count > 1 || (is_partial && !entry.is_exclusive &&
                                                        entry.attributes.type == FileType::kFile);
    const Attributes attributes = can_conflict && may_be_shared ? kDirectoryAttributes : entry.attributes;
    if ((duplicates & RangeSet::from_range(index, index + entry.names.count)).empty()) {
      index += entry.names.count;
      distinct_runs.emplace_back(entry.names, attributes);
      continue;
    }
    for (uint32_t offset = 0; offset < entry.names.count; ++offset) {
      std::string name = get_name(entry.names, offset);
      if (duplicates.contains(index++) && !duplicate_indexes.try_emplace(name, distinct_runs.size()).second) {
        if (can_conflict || attributes.type == FileType::kDirectory)
          distinct_runs[duplicate_indexes[name]].second = kDirectoryAttributes;
        continue;
      }
      if (const Status status = memory.grow(4 * (sizeof(NameRun) + name.size())); !status)
        return forward_error(status);
      distinct_runs.emplace_back(NameRun{.prefix = std::move(name), .width = 0}, attributes);
    }
  }
  for (auto& [names, attributes] : distinct_runs) listing.add_run(std::move(names), attributes);
  return listing;
}

}  // namespace

struct PathLookup::Query {
  Path path;
  RangeSet targets;
  Callback<Answer> on_done;
  uint64_t number = 0;
  SharedReservation memory;       // Counts `states` and their merging.
  SharedReservation rank_memory;  // Counts `scattered_ranks`, and entries that are not yet in `states`.
  std::vector<uint64_t> scattered_ranks;
  GatherId exchange = 0;
  std::vector<std::string> states;
  Coordinator::TimerId conflict_timer;
  bool is_decided = false;  // No further answer could change the result.
  Status listing_status;
  Members members;

  static uint64_t estimate_merge_bytes(std::string_view state) {
    return ByteReader(state).read_count() * kBytesPerListingEntry + 5 * state.size();
  }

  // Nodes often list the same names, so the states are merged before the budget refuses another.
  Status add_runs(std::string_view state) {
    Status status = memory->grow(estimate_merge_bytes(state));
    if (!status && states.size() > 1) {
      const auto entries = merge_states();
      if (!entries) return forward_error(entries);
      states = {encode_value(*entries)};
      status = memory->resize(estimate_merge_bytes(states.front()) + estimate_merge_bytes(state));
    }
    return status.map([&] { states.emplace_back(state); });
  }

  // Ranks that are placed without a pattern form short runs on each node, and long ones only together.
  Status add_listing(std::string_view state) {
    constexpr uint32_t kMaxShortRunLength = 4;
    ByteReader reader(state);
    std::vector<ListingEntry> others;
    for (size_t count = reader.read_count(); count > 0; --count) {
      ListingEntry entry;
      reader.read(entry);
      const NameRun names = entry.names;
      const bool is_rank_run = entry.attributes == kDirectoryAttributes && names.width == 1 &&
                               names.prefix.empty() && names.suffix.empty();
      if (is_rank_run && names.count <= kMaxShortRunLength) {
        if (Status status = rank_memory->grow(2 * sizeof(uint64_t) * names.count); !status) return status;
        for (uint64_t index = 0; index < names.count; ++index)
          scattered_ranks.push_back(names.first + index * names.stride);
      } else {
        if (Status status = rank_memory->grow(2 * sizeof(entry)); !status) return status;
        others.push_back(std::move(entry));
      }
    }
    const std::string other_state = encode_value(others);
    rank_memory->force_size(rank_memory->size() -
                            2 * sizeof(ListingEntry) * std::exchange(others, {}).size());
    return add_runs(other_state);
  }

  Status add_scattered_ranks() {
    if (scattered_ranks.empty()) return {};
    std::ranges::sort(scattered_ranks);
    std::vector<ListingEntry> entries;
    for (const uint64_t rank : std::exchange(scattered_ranks, {})) {
      if (!entries.empty() && rank <= entries.back().names.first + entries.back().names.count) {
        entries.back().names.count = static_cast<uint32_t>(rank - entries.back().names.first + 1);
        continue;
      }
      if (Status status = rank_memory->grow(2 * sizeof(ListingEntry)); !status) return status;
      entries.push_back({.names = {.first = rank}, .attributes = kDirectoryAttributes});
    }
    const std::string state = encode_value(std::exchange(entries, {}));
    rank_memory->force_size(0);
    return add_runs(state);
  }

  Result<std::vector<ListingEntry>> merge_states() const {
    return merge_listings(std::vector<std::string_view>(states.begin(), states.end()));
  }

  Result<Answer> build_answer(const Roster& roster, const Coverage& coverage) const {
    if (coverage.violation) return tl::unexpected(*coverage.violation);
    if (!listing_status) return forward_error(listing_status);
    // Invariant: "not found" needs the answer of every target, and a listing without one is partial.
    Undecided undecided = is_decided ? Undecided{} : find_missing_nodes(roster, targets, coverage);
    if (!is_decided && members.membership) undecided = add_undecided_nodes(std::move(undecided), members);
    if (!states.empty()) {
      return merge_states().map([&](std::vector<ListingEntry>&& entries) {
        return Answer{std::move(entries), undecided};
      });
    }
    if (auto refusal = find_refusal(roster, targets, coverage)) return tl::unexpected(*refusal);
    return make_no_match_error(fmt::format("nothing matches '{}'", format_components(path)), undecided);
  }
};

void PathLookup::query_nodes(const Path& path, const Path& node_path, bool is_listing,
                             const RangeSet& targets, const Deadlines& deadlines, const Members& members,
                             Callback<Answer> on_done) {
  const auto query = std::make_shared<Query>(
      Query{path, targets, std::move(on_done), coordinator_.begin_operation(),
            std::make_shared<MemoryReservation>(budget_), std::make_shared<MemoryReservation>(budget_)});
  const auto finish_query = [this, query](const Coverage& coverage) {
    coordinator_.cancel_timer(query->conflict_timer);
    coordinator_.end_operation(query->number);
    if (query->listing_status) query->listing_status = query->add_scattered_ranks();
    query->on_done(query->build_answer(coordinator_.get_roster(), coverage));
  };
  auto add_state = [this, query, is_listing, deadlines](std::string_view state) -> Status {
    if (is_listing) {
      if (query->listing_status)
        query->listing_status = catch_decode_error([&] { return query->add_listing(state); });
      if (!query->listing_status) coordinator_.finish_exchange(query->exchange);
      return {};
    }
    const auto entries = decode_value<std::vector<ListingEntry>>(state);
    if (!entries || entries->empty()) return make_error(EBADMSG, "malformed answer to a stat");
    query->states.emplace_back(state);
    if (is_conclusive(query->path, *entries) || query->states.size() > 1) {
      query->is_decided = true;
      coordinator_.finish_exchange(query->exchange);
    } else {
      // A hung node that might have the file too must leave time for the open that follows a stat.
      query->conflict_timer =
          coordinator_.start_timer(coordinator_.get_time() + deadlines.timeout / 4,
                                   [this, query] { coordinator_.finish_exchange(query->exchange); });
    }
    return {};
  };
  Exchange exchange{
      .operation_number = query->number,
      .body = LookupOperation{format_components(node_path), is_listing, members.group, members.is_merged},
      .targets = targets,
      .deadlines = deadlines,
      .on_state = std::move(add_state),
      .on_done = finish_query};
  if (members.membership) exchange.arguments = members.membership->selections;
  query->members = members;
  query->exchange = coordinator_.start_exchange(std::move(exchange));
}

void PathLookup::resolve_path(Path path, Duration timeout, Callback<OpenedGroup> on_done) {
  path.options = {
      .timeout = timeout, .where = path.options.where, .skips_stragglers = path.options.skips_stragglers};
  start_open(coordinator_, history_, {.path = path, .budget = budget_, .locator = &locator_},
             std::move(on_done));
}

void PathLookup::stat_path(const Path& path, Callback<FileStatus> on_done) {
  const RangeSet targets = select_targets(coordinator_.get_roster(), path);
  if (is_roster_directory(path, targets)) return on_done(FileStatus{kDirectoryAttributes});
  // `where` examines the process at the end of a file's path, so it decides nothing about a directory.
  auto apply_predicate = [this, path, end_time = coordinator_.get_time() + path.options.timeout / 2,
                          on_done = std::move(on_done)](const Result<FileStatus>& status) {
    if (!status || status->attributes.type == FileType::kDirectory || path.options.where.empty())
      return on_done(status);
    resolve_path(path, std::max(end_time - coordinator_.get_time(), kMinTimeout),
                 [this, status, on_done](const Result<OpenedGroup>& group) {
                   if (group) coordinator_.remove_group(group->id);
                   on_done(group ? status : forward_error(group));
                 });
  };
  query_status(path, widen_node_selector(path), targets, {}, std::move(apply_predicate));
}

void PathLookup::stat_member_path(const Path& path, const Members& members, Callback<FileStatus> on_done) {
  query_status(path, remove_first_component(path), members.membership->nodes, members, std::move(on_done));
}

void PathLookup::list_member_directory(const Path& path, const Members& members, Callback<Listing> on_done) {
  query_listing(path, remove_first_component(path), members.membership->nodes,
                coordinator_.compute_deadlines(path.options.timeout, path.options.skips_stragglers), members,
                std::move(on_done));
}

void PathLookup::query_status(const Path& path, const Path& node_path, const RangeSet& targets,
                              const Members& members, Callback<FileStatus> on_done) {
  const Digest key = compute_digest(format_components(path));
  const bool is_rank = !members.membership && path.get_selector_count() == 0 && find_selected_ranks(path);
  const Callback<Answer> report_status = [this, path, key, is_rank,
                                          on_done = std::move(on_done)](const Result<Answer>& answer) {
    if (!answer) return on_done(forward_error(answer));
    if (hints_.size() >= kMaxHintCount) hints_.clear();
    hints_[key] = answer->entries.front().node;
    if (is_rank) locator_.record_nodes(path, RangeSet::from_value(answer->entries.front().node));
    FileStatus status = combine_statuses(path, answer->entries, answer->undecided);
    if (const ListingEntry& entry = answer->entries.front();
        entry.version && entry.attributes.type == status.attributes.type)
      status.permissions = entry.version->permissions;
    on_done(std::move(status));
  };
  const Deadlines deadlines =
      coordinator_.compute_deadlines(path.options.timeout, path.options.skips_stragglers);
  const RangeSet live_targets = targets - coordinator_.get_roster().get_failed_daemons();
  if (live_targets.size() <= 1)
    return query_nodes(path, node_path, false, targets, deadlines, members, report_status);

  const auto hint = hints_.find(key);
  const uint64_t first_node =
      hint != hints_.end() && live_targets.contains(hint->second) ? hint->second : live_targets.front();
  auto location = is_rank ? locator_.locate_ranks(path) : std::nullopt;
  if (location) location->nodes = location->nodes & live_targets;
  if (location && location->nodes.empty()) location.reset();
  const auto ask_all_nodes = [this, path, node_path, targets, deadlines, members, report_status] {
    query_nodes(path, node_path, false, targets, deadlines, members, report_status);
  };
  // Invariant: a hint can save a round trip, but cannot change the answer. One node cannot prove that a path
  // is absent, or that no other node has the file, unless the job's launcher rules that out.
  const auto check_answer = [path, ask_all_nodes, report_status,
                             is_unique = location && !location->check](Result<Answer> answer) {
    answer && (is_unique || is_conclusive(path, answer->entries)) ? report_status(std::move(answer))
                                                                  : ask_all_nodes();
  };
  query_nodes(path, node_path, false, location ? location->nodes : RangeSet::from_value(first_node),
              coordinator_.compute_deadlines(std::min(kHintTimeout, path.options.timeout / 4)), members,
              check_answer);
}

void PathLookup::list_directory(const Path& path, Callback<Listing> on_done) {
  const Roster& roster = coordinator_.get_roster();
  Listing listing;
  if (path.components.size() == 1 && !is_merged_path(path)) {
    listing.undecided = find_missing_nodes(roster, roster.get_unknown_nodes(), {});
    for (NameRun& run : list_node_names(roster)) listing.add_run(std::move(run), kDirectoryAttributes);
    return on_done(std::move(listing));
  }
  const RangeSet targets = select_targets(roster, path);
  if (targets.empty() && is_roster_directory(path, targets)) return on_done(std::move(listing));
  const Deadlines deadlines =
      coordinator_.compute_deadlines(path.options.timeout, path.options.skips_stragglers);
  // One directory of one node has nothing to resolve.
  if (!is_merged_path(path) && path.get_selector_count() == 0)
    return query_listing(path, path, targets, deadlines, {}, std::move(on_done));
  resolve_path(path, path.options.timeout * 3 / 4,
               [this, path, deadlines, on_done = std::move(on_done)](Result<OpenedGroup> group) {
                 if (!group) return on_done(forward_error(group));
                 const Members members{group->id, std::make_shared<Membership>(std::move(group->membership)),
                                       has_node_selector(path), is_merged_path(path), group->is_exclusive};
                 query_listing(path, {}, members.membership->nodes, deadlines, members,
                               [this, id = group->id, on_done](Result<Listing> listing) {
                                 coordinator_.remove_group(id);
                                 on_done(std::move(listing));
                               });
               });
}

void PathLookup::query_listing(const Path& path, const Path& node_path, const RangeSet& targets,
                               const Deadlines& deadlines, const Members& members,
                               Callback<Listing> on_done) {
  query_nodes(
      path, node_path, true, targets, deadlines, members,
      [this, path, is_exclusive = members.is_exclusive, on_done = std::move(on_done)](Result<Answer> answer) {
        if (!answer) return on_done(forward_error(answer));
        on_done(build_listing(path, std::move(answer->entries), std::move(answer->undecided), is_exclusive,
                              budget_));
      });
}

}  // namespace tgfs
