#include "protocol/front_end/path_lookup.h"

#include <algorithm>

#include "protocol/front_end/job_alias.h"
#include "protocol/front_end/missing_nodes.h"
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

// Invariant: the ranks of a listing belong to one job.
Status remove_other_jobs(const Path& path, std::vector<ListingEntry>& entries) {
  std::set<std::string> names;
  for (const ListingEntry& entry : entries) names.insert(entry.resolved_job_name);
  names.erase("");
  const std::optional<JobConflict> conflict = find_job_conflict(path, names);
  if (!conflict) return {};
  if (!conflict->exact_name) return tl::unexpected(conflict->cause);
  std::erase_if(entries,
                [&](const ListingEntry& entry) { return entry.resolved_job_name != conflict->exact_name; });
  return {};
}

void add_missing_nodes(Undecided& undecided, const FoldedSet& nodes) {
  if (nodes.count == 0) return;
  undecided.missing_nodes.names += (undecided.missing_nodes.count > 0 ? "," : "") + nodes.names;
  undecided.missing_nodes.count += nodes.count;
}

std::vector<NameRun> list_node_names(const Roster& roster, const RangeSet& nodes) {
  std::vector<NameRun> names;
  (nodes - roster.get_unknown_nodes()).for_each([&](uint64_t node) {
    append_name(names, roster.get_entries()[node].identity.name);
  });
  return names;
}

// The most memory that merging, sorting and listing take for one ListingEntry, besides its text.
constexpr uint64_t kBytesPerListingEntry = 640;

// Runs of different nodes can overlap. Only the names in an overlap are expanded.
Result<Listing> build_listing(const Path& path, std::vector<ListingEntry> entries, Undecided undecided,
                              const std::shared_ptr<MemoryBudget>& budget) {
  if (const Status status = remove_other_jobs(path, entries); !status) return forward_error(status);
  const bool is_partial = !undecided.empty();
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
  std::map<std::string, std::vector<uint64_t>> scattered_ranks;  // By job.
  GatherId exchange = 0;
  std::vector<std::string> states;
  Coordinator::TimerId conflict_timer;
  bool is_decided = false;  // No further answer could change the result.
  Status listing_status;
  FoldedSet unselected_nodes;  // They missed the selection of a named group, and may have members too.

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
        std::vector<uint64_t>& ranks = scattered_ranks[entry.resolved_job_name];
        for (uint64_t index = 0; index < names.count; ++index)
          ranks.push_back(names.first + index * names.stride);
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
    for (auto& [job_name, ranks] : std::exchange(scattered_ranks, {})) {
      std::ranges::sort(ranks);
      std::vector<ListingEntry> entries;
      for (const uint64_t rank : ranks) {
        if (!entries.empty() && rank <= entries.back().names.first + entries.back().names.count) {
          entries.back().names.count = static_cast<uint32_t>(rank - entries.back().names.first + 1);
          continue;
        }
        if (Status status = rank_memory->grow(2 * sizeof(ListingEntry)); !status) return status;
        entries.push_back(
            {.names = {.first = rank}, .attributes = kDirectoryAttributes, .resolved_job_name = job_name});
      }
      const std::string state = encode_value(std::exchange(entries, {}));
      rank_memory->force_size(0);
      if (Status status = add_runs(state); !status) return status;
    }
    return {};
  }

  Result<std::vector<ListingEntry>> merge_states() const {
    return merge_listings(std::vector<std::string_view>(states.begin(), states.end()));
  }

  Result<Answer> build_answer(const Roster& roster, const Coverage& coverage) const {
    if (coverage.violation) return tl::unexpected(*coverage.violation);
    if (!listing_status) return forward_error(listing_status);
    // Invariant: "not found" needs the answer of every target, and a listing without one is partial.
    Undecided undecided = is_decided ? Undecided{} : find_missing_nodes(roster, targets, coverage);
    if (!is_decided) add_missing_nodes(undecided, unselected_nodes);
    if (!states.empty()) {
      return merge_states().map([&](std::vector<ListingEntry>&& entries) {
        return Answer{std::move(entries), undecided};
      });
    }
    if (auto refusal = find_refusal(roster, targets, coverage)) return tl::unexpected(*refusal);
    return make_no_match_error(fmt::format("nothing matches '{}'", format_components(path)), undecided);
  }
};

void PathLookup::query_nodes(const Path& path, bool is_listing, const RangeSet& targets,
                             const Deadlines& deadlines, const Members& members, Callback<Answer> on_done) {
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
  Exchange exchange{.operation_number = query->number,
                    .targets = targets,
                    .deadlines = deadlines,
                    .on_state = std::move(add_state),
                    .on_done = finish_query};
  if (members.membership) {
    const Path relative_path{{path.components.begin() + 1, path.components.end()}};
    exchange.body = LookupOperation{format_components(relative_path), is_listing, members.group};
    exchange.arguments = members.membership->selections;
    query->unselected_nodes = members.membership->undecided.missing_nodes;
  } else {
    exchange.body = LookupOperation{format_components(widen_node_selector(path)), is_listing};
  }
  query->exchange = coordinator_.start_exchange(std::move(exchange));
}

void PathLookup::stat_path(const Path& path, Callback<FileStatus> on_done) {
  const RangeSet targets = select_targets(coordinator_.get_roster(), path);
  if (is_roster_directory(path, targets)) return on_done(FileStatus{kDirectoryAttributes});
  query_status(path, targets, {}, std::move(on_done));
}

void PathLookup::stat_member_path(const Path& path, const Members& members, Callback<FileStatus> on_done) {
  query_status(path, members.membership->nodes, members, std::move(on_done));
}

void PathLookup::list_member_directory(const Path& path, const Members& members, Callback<Listing> on_done) {
  query_listing(path, members.membership->nodes, members, std::move(on_done));
}

void PathLookup::query_status(const Path& path, const RangeSet& targets, const Members& members,
                              Callback<FileStatus> on_done) {
  const Digest key = compute_digest(format_components(path));
  const Callback<Answer> report_status = [this, path, key,
                                          on_done = std::move(on_done)](const Result<Answer>& answer) {
    if (!answer) return on_done(forward_error(answer));
    if (hints_.size() >= kMaxHintCount) hints_.clear();
    hints_[key] = answer->entries.front().node;
    on_done(combine_statuses(path, answer->entries, answer->undecided));
  };
  const Deadlines deadlines = coordinator_.compute_deadlines(path.options.timeout);
  const RangeSet live_targets = targets - coordinator_.get_roster().get_failed_daemons();
  if (live_targets.size() <= 1) return query_nodes(path, false, targets, deadlines, members, report_status);

  const auto hint = hints_.find(key);
  const uint64_t first_node =
      hint != hints_.end() && live_targets.contains(hint->second) ? hint->second : live_targets.front();
  query_nodes(path, false, RangeSet::from_value(first_node),
              coordinator_.compute_deadlines(std::min(kHintTimeout, path.options.timeout / 4)), members,
              [this, path, targets, deadlines, members, report_status](Result<Answer> answer) {
                // Invariant: a hint can save a trip, but cannot change the answer. One node cannot prove that
                // a path is absent, or that no other node has the file.
                if (answer && is_conclusive(path, answer->entries)) return report_status(std::move(answer));
                query_nodes(path, false, targets, deadlines, members, report_status);
              });
}

void PathLookup::list_directory(const Path& path, Callback<Listing> on_done) {
  const Roster& roster = coordinator_.get_roster();
  Listing listing;
  if (path.components.size() == 1 && !is_merged_path(path)) {
    listing.undecided = find_missing_nodes(roster, roster.get_unknown_nodes(), {});
    for (NameRun& run : list_node_names(roster, roster.get_nodes()))
      listing.add_run(std::move(run), kDirectoryAttributes);
    return on_done(std::move(listing));
  }
  const RangeSet targets = select_targets(roster, path);
  if (targets.empty() && is_roster_directory(path, targets)) return on_done(std::move(listing));
  Members members;
  if (!is_merged_path(path) && path.components[1].names && roster.get_unknown_nodes().empty()) {
    members.absent_nodes = fold_runs(
        NameTable(list_node_names(roster, targets)).find_missing(path.components[1].names->get_runs()));
  }
  query_listing(path, targets, members, std::move(on_done));
}

void PathLookup::query_listing(const Path& path, const RangeSet& targets, const Members& members,
                               Callback<Listing> on_done) {
  query_nodes(
      path, true, targets, coordinator_.compute_deadlines(path.options.timeout), members,
      [this, path, absent_nodes = members.absent_nodes, on_done = std::move(on_done)](Result<Answer> answer) {
        if (!answer) return on_done(forward_error(answer));
        add_missing_nodes(answer->undecided, absent_nodes);
        on_done(build_listing(path, std::move(answer->entries), std::move(answer->undecided), budget_));
      });
}

}  // namespace tgfs
