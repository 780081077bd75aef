#include "protocol/node_server/expansion.h"

#include <algorithm>
#include <map>
#include <unordered_set>

#include "protocol/overlay/layout.h"
#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

// An entry and its name. A real file also has a location and an inode.
constexpr uint64_t kBytesPerMatch = 128;
constexpr uint64_t kBytesPerRealFile = 512;

uint64_t count_listing_bytes(std::span<const DirectoryEntry> entries) {
  uint64_t byte_count = entries.size_bytes();
  for (const DirectoryEntry& entry : entries) byte_count += entry.name.size();
  return byte_count;
}

bool is_file(const Entry& entry) { return entry.get_attributes().type == FileType::kFile; }

// A name that does not exist, or whose process exits during the expansion, is no match. Any other error fails
// the expansion, so that no member is left out silently.
Status ignore_absence(const Error& error) {
  if (error.code == ENOENT || error.code == ENOTDIR || error.code == ESRCH) return {};
  return tl::unexpected(error);
}

bool has_one_name(const PathComponent& component) {
  if (!component.names) return !component.is_selector;
  const std::vector<NameRun> runs = component.names->get_runs();
  return runs.size() == 1 && runs.front().count == 1;
}

// A view can put other entries beside a job's ranks.
bool is_rank_name(const JobRanks& job, const std::string& name) {
  return parse_numeric_name(name) && !is_pruned(job.pruned_ranks, name);
}

// Ranks count from 0, so without a size the highest rank implies the lower ones.
uint32_t estimate_job_size(const JobRanks& job, std::span<const DirectoryEntry> ranks) {
  if (job.size > 0) return job.size;
  const auto last = std::find_if(ranks.rbegin(), ranks.rend(),
                                 [&](const DirectoryEntry& entry) { return is_rank_name(job, entry.name); });
  uint32_t highest_rank = last == ranks.rend() ? 0 : parse_numeric_name(last->name).value_or(0);
  for (const AbsentRank& absent : job.absent_ranks)
    highest_rank = std::max(highest_rank, absent.rank.value_or(0));
  return std::min(highest_rank, UINT32_MAX - 1) + 1;
}

class PathWalker {
 public:
  PathWalker(const NodeTree& tree, const Path& path, const ExpansionOptions& options, Blocking blocking)
      : tree_(tree), path_(path), options_(options), blocking_(blocking), is_merged_(is_merged_path(path)) {}

  // The members of a group are in no merged tree, and each belongs to this node alone.
  Result<Expansion> expand_members(std::span<const EntryPointer> members) && {
    is_merged_ = false;
    is_exclusive_ = true;
    return std::move(*this).expand_roots(members);
  }

  Result<Expansion> expand_roots(std::span<const EntryPointer> roots) && {
    expansion_.memory = std::make_shared<MemoryReservation>(tree_.budget, options_.memory_use);
    for (const EntryPointer& root : roots) {
      if (const Status status = visit_entry(root, root, 0); !status) return fail_node(status.error());
    }
    if (expansion_.record.members.empty() && !expansion_.record.undecided.empty())
      return fail_node(expansion_.record.undecided.front().cause);
    expansion_.record.ranks.claims = claims_.build_claims(get_claim_base(expansion_.record.members));
    if (!std::ranges::all_of(expansion_.matches, &Entry::is_shareable) ||
        !std::ranges::all_of(expansion_.predicate_files, &Entry::is_shareable)) {
      expansion_.job_version = 0;
    }
    return std::move(expansion_);
  }

 private:
  bool is_claimed_rank_ambiguous(const Error& error) const {
    return error.code == ENOTUNIQ && !claims_.empty();
  }

  // The node's claim makes the rank ambiguous on the other nodes too.
  Result<Expansion> fail_node(const Error& error) const {
    if (!is_claimed_rank_ambiguous(error)) return tl::unexpected(error);
    return Expansion{.record = {.undecided = {Absence{.cause = error}}, .ranks = {claims_.build_claims(0)}},
                     .memory = expansion_.memory};
  }

  // A view can start inside a rank's directory.
  Status claim_source_ranks(Entry& directory) {
    if (!is_merged_ || is_exclusive_) return {};
    std::vector<QualifiedRank> ranks;
    Status status = directory.append_source_ranks(ranks, blocking_);
    for (const QualifiedRank& rank : ranks) claims_.add_claim(rank);
    return status;
  }

  void enter_rank(const JobRanks& job, std::string_view name) {
    is_exclusive_ = true;
    is_rank_unique_ = job.has_unique_ranks;
    if (is_merged_)
      claims_.add_claim(rank_.emplace(QualifiedRank{job.name, parse_numeric_name(name).value_or(0)}));
  }

  // Only a selector recurses, so the stack does not grow with the number of literal components.
  Status visit_entry(EntryPointer entry, EntryPointer parent, size_t depth) {
    for (; depth < path_.components.size() && !is_file(*entry); ++depth) {
      const PathComponent& component = path_.components[depth];
      if (Status status = claim_source_ranks(*entry); !status) return status;
      const auto job = find_job(*entry, depth);
      if (!job) return ignore_absence(job.error());
      if (component.is_selector) return visit_selected(entry, *job, depth);
      if (*job) add_absent_ranks(**job, component, /*includes_unidentified=*/is_merged_);
      auto child = find_child(*entry, component.text, depth);
      if (!child && is_needed_directory(*entry, depth) && ignore_absence(child.error()))
        return add_undecided_name({ENOENT, fmt::format("the directory '{}' is missing; make it with `tgfs "
                                                       "mkdir -p`, or select only the nodes that have it",
                                                       component.text)});
      if (!child && selector_index_ == 0) return ignore_absence(child.error());
      if (!child)
        return *job ? add_missing_rank(*entry, **job, depth, child.error())
                    : add_failed_lookup(child.error());
      if (*job) enter_rank(**job, component.text);
      parent = std::exchange(entry, std::move(*child));
    }
    return depth == path_.components.size() ? add_match(entry, *parent) : visit_file(entry, *parent, depth);
  }

  // A node lists an export even if its directory is missing.
  bool is_needed_directory(Entry& parent, size_t depth) const {
    constexpr size_t kExportIndex = 3;  // nodes/NODE/files/EXPORT
    if (!options_.needs_directory || depth < kExportIndex || depth + 1 >= path_.components.size())
      return false;
    if (depth > kExportIndex) return true;
    const auto exports = parent.list_children(blocking_);
    return !exports || std::ranges::count(*exports, path_.components[depth].text, &DirectoryEntry::name) > 0;
  }

  // For a literal rank of a selected job. The front end ignores the absence if another node has the rank.
  Status add_missing_rank(Entry& directory, const JobRanks& job, size_t depth, const Error& error) {
    if (is_merged_ && error.code == ENOTUNIQ) return {};  // `add_absent_ranks` has recorded it.
    if (!is_merged_ || !ignore_absence(error)) return ignore_absence(error);
    const auto ranks = job.size > 0 ? std::vector<DirectoryEntry>() : directory.list_children(blocking_);
    if (!ranks) return ignore_absence(ranks.error());
    const auto rank = parse_numeric_name(path_.components[depth].text);
    if (rank && rank < estimate_job_size(job, *ranks) &&
        std::ranges::count(job.absent_ranks, rank, &AbsentRank::rank) == 0) {
      expansion_.record.ranks.absences.push_back(
          {QualifiedRank{job.name, *rank},
           get_match_name(),
           {ESRCH, fmt::format("rank {} of the job was not found", *rank)}});
    }
    return {};
  }

  Status visit_file(const EntryPointer& entry, Entry& parent, size_t depth) {
    const PathComponent& component = path_.components[depth];
    if (!is_merged_ || depth + 1 != path_.components.size()) return {};
    if (!component.is_selector)
      return component.text == tree_.node_name ? add_node_match(entry, parent) : Status{};
    expansion_.record.scopes.push_back({selector_index_, prefix_});
    if (component.names && !component.names->contains(tree_.node_name)) return {};
    return capture_name(tree_.node_name, [&] { return add_node_match(entry, parent); });
  }

  Status add_node_match(const EntryPointer& entry, Entry& parent) {
    return add_match(entry, parent, /*has_node_name=*/true);
  }

  // Returns the job whose ranks the component at `depth` names in `directory`, and records it.
  Result<std::optional<JobRanks>> find_job(Entry& directory, size_t depth) {
    if (is_exclusive_) return std::nullopt;  // No job is below a rank.
    auto job = directory.describe_job(blocking_);
    if (!job || !*job) return job;
    const PathComponent& component = path_.components[depth];
    if (!component.is_selector && !is_rank_name(**job, component.text)) return std::nullopt;
    record_job(**job, depth);
    if (is_merged_ && selector_index_ == 0 && path_.components.size() == 4 &&
        path_.components[0].text == kJobsDirectory)
      expansion_.job_version = (*job)->version;
    return job;
  }

  // Nodes can resolve a literal name of a job differently. The ranks of `job` are at `depth`.
  void record_job(const JobRanks& job, size_t depth) {
    const bool is_literal = is_merged_ ? selector_index_ == 0
                                       : depth == 4 && has_literal_component(path_, 2, kJobsDirectory) &&
                                             !path_.components[3].is_selector;
    if (is_literal) expansion_.record.ranks.resolved_job_name = job.name;
  }

  void add_absent_ranks(const JobRanks& job, const PathComponent& component, bool includes_unidentified) {
    for (const auto& [rank, cause] : job.absent_ranks) {
      if (!rank && !includes_unidentified) continue;
      RankAbsence absence{.cause = cause};
      if (rank) {
        const std::string name = std::to_string(*rank);
        if (!component.matches_name(name)) continue;
        absence.rank = {job.name, *rank};
        absence.name = component.is_selector ? prefix_ + name : get_match_name();
        if (is_merged_ && cause.code == ENOTUNIQ) claims_.add_claim(*absence.rank);
      }
      expansion_.record.ranks.absences.push_back(std::move(absence));
    }
  }

  void add_scope(const std::optional<JobRanks>& job, std::span<const DirectoryEntry> children) {
    const auto scope_index = static_cast<uint32_t>(expansion_.record.scopes.size());
    expansion_.record.scopes.push_back({selector_index_, prefix_});
    // One node's part of a job does not imply the job's other ranks.
    if (!job || !is_merged_) return;
    JobExtent& extent = expansion_.record.ranks.extents.emplace_back(
        JobExtent{scope_index, estimate_job_size(*job, children), job->size > 0, job->pruned_ranks});
    if (extent.is_size_known) return;
    extent.job_name = job->name;
    extent.run_id = job->run_id;
  }

  Status visit_selected(const EntryPointer& directory, const std::optional<JobRanks>& job, size_t depth) {
    const auto children = directory->list_children(blocking_);
    if (!children)
      return selector_index_ > 0 && !job ? add_failed_lookup(children.error())
                                         : ignore_absence(children.error());
    MemoryReservation listing_memory(tree_.budget);
    if (Status status = listing_memory.resize(count_listing_bytes(*children)); !status) return status;
    add_scope(job, *children);
    const std::optional<NameSet>& names = path_.components[depth].names;
    if (job) {
      const bool has_all_ranks = job->size > 0 && children->size() >= job->size;
      add_absent_ranks(*job, path_.components[depth], is_merged_ || (!names && !has_all_ranks));
    }
    if (!names && expansion_.matches.empty()) expansion_.matches.reserve(children->size());
    const bool was_exclusive = is_exclusive_;
    for (const DirectoryEntry& child : *children) {
      if (names && !names->contains(child.name)) continue;
      is_exclusive_ = was_exclusive;
      if (!was_exclusive) rank_.reset();
      if (job && is_rank_name(*job, child.name)) enter_rank(*job, child.name);
      Status status = capture_name(child.name, [&] {
        if (options_.lists_names_only && depth + 1 == path_.components.size()) return add_name();
        auto entry = find_child(*directory, child.name, depth);
        return entry ? visit_entry(std::move(*entry), directory, depth + 1)
                     : add_failed_lookup(entry.error());
      });
      if (!status) return status;
    }
    return {};
  }

  Result<EntryPointer> find_child(Entry& directory, std::string_view name, size_t depth) const {
    const bool is_last = depth + 1 == path_.components.size();
    if (options_.mode == OpenMode::kName) return directory.prepare_name(name, is_last, blocking_);
    if (options_.mode != OpenMode::kCreate) return directory.find_child(name, blocking_);
    return is_last ? directory.prepare_child(name, blocking_) : directory.prepare_directory(name, blocking_);
  }

  Status add_failed_lookup(const Error& error) {
    return ignore_absence(error) ? Status() : add_undecided_name(error);
  }

  // Makes the selected name undecided, unless `error` concerns the whole node.
  Status add_undecided_name(const Error& error) {
    constexpr size_t kMaxFailedLookupCount = 256;
    std::vector<Absence>& undecided = expansion_.record.undecided;
    if (error.code == EWOULDBLOCK || error.code == EMFILE || error.code == ENFILE || error.code == ENOMEM ||
        undecided.size() == kMaxFailedLookupCount) {
      return tl::unexpected(error);
    }
    append_name(undecided.emplace_back(Absence{.cause = error}).names, get_match_name());
    return {};
  }

  template <typename Visitor>
  Status capture_name(std::string_view name, const Visitor& visit) {
    const size_t previous_size = prefix_.size();
    prefix_.append(name).push_back('/');
    ++selector_index_;
    Status status = visit();
    if (!status && selector_index_ == path_.get_selector_count() && is_claimed_rank_ambiguous(status.error()))
      status = add_failed_lookup(status.error());
    --selector_index_;
    prefix_.resize(previous_size);
    return status;
  }

  std::string get_match_name() const {
    return prefix_.empty() ? format_components(path_) : prefix_.substr(0, prefix_.size() - 1);
  }

  Status add_name() {
    std::vector<NameRun>& runs = expansion_.record.members;
    const size_t run_count = runs.size();
    append_name(runs, get_match_name());
    return expansion_.memory->grow((runs.size() - run_count) * (sizeof(NameRun) + prefix_.size()));
  }

  Status add_match(const EntryPointer& entry, Entry& parent, bool has_node_name = false) {
    if (options_.mode && is_file(*entry) == (options_.mode == OpenMode::kDirectory)) {
      if (!path_.components.empty() && path_.components.back().is_selector) return {};
      return is_file(*entry) ? make_error(ENOTDIR, "'{}' is not a directory", format_components(path_))
                             : make_error(EISDIR, "'{}' is a directory", format_components(path_));
    }
    if (Status status = claim_source_ranks(*entry); !status) return status;
    if (options_.mode == OpenMode::kWrite) {
      if (Status status = entry->pin_for_writing(blocking_); !status) return status;
    }
    if (!is_exclusive_ && !is_file(*entry)) {
      const auto job = entry->describe_job(blocking_);
      if (!job) return ignore_absence(job.error());
      if (*job) record_job(**job, path_.components.size());
    }
    constexpr size_t kMatchesPerReservation = 32;
    if (expansion_.matches.size() % kMatchesPerReservation == 0) {
      const uint64_t match_bytes = entry->get_size() ? kBytesPerRealFile : kBytesPerMatch;
      if (Status status = expansion_.memory->grow(kMatchesPerReservation * match_bytes); !status)
        return status;
    }
    if (!options_.predicate_file_name.empty()) {
      EntryPointer process = entry->get_process_directory();
      if (!process) process = parent.get_process_directory();
      Entry& directory = is_file(*entry) ? parent : *entry;
      auto file = (process ? *process : directory).find_child(options_.predicate_file_name, blocking_);
      if (!file) return ignore_absence(file.error());
      expansion_.predicate_files.push_back(std::move(*file));
    }
    const QualifiedRank* rank = rank_ ? &*rank_ : is_merged_ ? entry->get_qualified_rank() : nullptr;
    // A read of `FILE/NODE` may show that node's claimant of an ambiguous rank.
    const bool names_claimant =
        has_node_name && options_.mode == OpenMode::kRead && has_one_name(path_.components.back());
    if (rank != nullptr && !names_claimant) {
      claims_.add_member(*rank, expansion_.matches.size());
      expansion_.record.ranks.is_contestable |= !rank_ || !is_rank_unique_;
    }
    expansion_.matches.push_back(entry);
    expansion_.record.is_exclusive &= is_exclusive_ || has_node_name || !is_merged_;
    append_name(expansion_.record.members, get_match_name());
    return {};
  }

  const NodeTree& tree_;
  const Path& path_;
  const ExpansionOptions& options_;
  Blocking blocking_;
  bool is_merged_;
  bool is_exclusive_ = false;          // The current entry is below a rank.
  std::optional<QualifiedRank> rank_;  // That rank, in a merged path.
  bool is_rank_unique_ = false;        // See JobRanks::has_unique_ranks.
  ClaimBuilder claims_;
  uint32_t selector_index_ = 0;
  std::string prefix_;
  Expansion expansion_;
};

std::vector<ListingEntry> describe_matches(const Expansion& expansion, NodeId node) {
  std::vector<ListingEntry> entries;
  for (const EntryPointer& match : expansion.matches) {
    const Attributes attributes = match->get_attributes();
    if (std::ranges::count(entries, attributes, &ListingEntry::attributes) == 0) {
      entries.push_back({.attributes = attributes,
                         .node = node,
                         .size = match->get_size(),
                         .is_exclusive = expansion.record.is_exclusive,
                         .version = match->get_version()});
    }
  }
  return entries;
}

}  // namespace

Result<Expansion> expand_path(const NodeTree& tree, const Path& path, const ExpansionOptions& options,
                              Blocking blocking) {
  auto expansion = PathWalker(tree, path, options, blocking).expand_roots({&tree.root, 1});
  if (!expansion || !expansion->matches.empty() || options.mode || options.predicate_file_name.empty())
    return expansion;
  // The listed directory may be above the process that `where` examines, as `nodes/@all:where=.../jobs` is.
  const ExpansionOptions unfiltered{.memory_use = options.memory_use};
  return PathWalker(tree, path, unfiltered, blocking).expand_roots({&tree.root, 1});
}

Result<std::optional<std::vector<ListingEntry>>> look_up_path(const NodeTree& tree, NodeId node,
                                                              const LookupOperation& operation,
                                                              Blocking blocking,
                                                              const std::vector<EntryPointer>* members) {
  const auto path = parse_path(operation.path);
  if (!path) return forward_error(path);
  const auto expansion = members != nullptr ? PathWalker(tree, *path, {}, blocking).expand_members(*members)
                                            : expand_path(tree, *path, {}, blocking);
  if (!expansion) return forward_error(expansion);
  if (const auto& undecided = expansion->record.undecided;
      !undecided.empty() && (operation.is_listing || expansion->matches.empty()))
    return tl::unexpected(undecided.front().cause);
  if (expansion->matches.empty()) return std::nullopt;
  if (!operation.is_listing) return describe_matches(*expansion, node);

  std::map<Attributes, std::vector<NameRun>> names_by_attributes;
  std::unordered_set<std::string> listed_names;
  for (const EntryPointer& match : expansion->matches) {
    const auto children = is_file(*match) && operation.is_merged
                              ? std::vector<DirectoryEntry>{{tree.node_name, match->get_attributes()}}
                              : match->list_children(blocking);
    if (!children) {
      if (expansion->matches.size() > 1 && ignore_absence(children.error())) continue;
      return forward_error(children);
    }
    MemoryReservation listing_memory(tree.budget);
    if (const Status status = listing_memory.resize(count_listing_bytes(*children)); !status)
      return forward_error(status);
    for (const DirectoryEntry& child : *children) {
      if (expansion->matches.size() > 1 && !listed_names.insert(child.name).second) continue;
      std::vector<NameRun>& runs = names_by_attributes[child.attributes];
      const size_t run_count = runs.size();
      append_name(runs, child.name);
      const uint64_t run_bytes = (runs.size() - run_count) * (sizeof(NameRun) + sizeof(ListingEntry));
      if (const Status status = expansion->memory->grow(run_bytes + child.name.size()); !status)
        return forward_error(status);
    }
  }
  const bool has_node_names =
      std::ranges::all_of(expansion->matches, [](const EntryPointer& match) { return is_file(*match); });
  std::vector<ListingEntry> entries;
  for (auto& [attributes, runs] : names_by_attributes) {
    for (NameRun& run : runs)
      entries.push_back(
          {.names = std::move(run), .attributes = attributes, .node = node, .is_exclusive = has_node_names});
  }
  return entries;
}

}  // namespace tgfs
