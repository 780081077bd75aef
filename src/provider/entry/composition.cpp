#include "provider/entry/composition.h"

#include <fnmatch.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

using Listing = std::vector<DirectoryEntry>;

bool is_directory(const EntryPointer& entry) { return entry->get_attributes().type == FileType::kDirectory; }

template <typename Value>
bool is_absent(const Result<Value>& result) {
  return !result && (result.error().code == ENOENT || result.error().code == ENOTDIR);
}

class SubtreeDirectory final : public Directory {
 public:
  SubtreeDirectory(EntryPointer tree, TreePath path) : tree_(std::move(tree)), path_(std::move(path)) {}

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    return find_target(blocking).and_then(
        [&](const auto& target) { return target->find_child(name, blocking); });
  }
  Result<EntryPointer> prepare_child(std::string_view name, Blocking blocking) override {
    return find_target(blocking).and_then(
        [&](const auto& target) { return target->prepare_child(name, blocking); });
  }
  Result<Listing> list_children(Blocking blocking) override {
    return find_target(blocking).and_then(
        [&](const auto& target) { return target->list_children(blocking); });
  }
  Result<std::optional<JobRanks>> describe_job(Blocking blocking) override {
    return find_target(blocking).and_then([&](const auto& target) { return target->describe_job(blocking); });
  }
  Status append_source_ranks(std::vector<QualifiedRank>& ranks, Blocking blocking) override {
    const auto rank = path_.size() > 2 && path_[0] == "jobs" ? parse_numeric_name(path_[2]) : std::nullopt;
    if (!rank) return {};
    const auto directory = find_descendant(tree_, std::span(path_).first(2), blocking);
    const auto job = directory.and_then([&](const auto& entry) { return entry->describe_job(blocking); });
    // A lookup in this directory reports any other error.
    if (!job || !*job) return !job && job.error().code == EWOULDBLOCK ? forward_error(job) : Status{};
    if (const auto child = (*directory)->find_child(path_[2], blocking);
        child || child.error().code == ENOTUNIQ)
      ranks.push_back({(*job)->name, *rank});
    return {};
  }

 private:
  Result<EntryPointer> find_target(Blocking blocking) const {
    Result<EntryPointer> target = find_descendant(tree_, path_, blocking);
    if (is_absent(target)) return make_fixed_directory({});
    if (target && !is_directory(*target)) return make_fixed_directory({{path_.back(), *target}});
    return target;
  }

  const EntryPointer tree_;
  const TreePath path_;
};

class PrunedDirectory final : public Entry {
 public:
  PrunedDirectory(EntryPointer tree, TreePath pattern)
      : tree_(std::move(tree)), pattern_(std::move(pattern)) {}

  Attributes get_attributes() const override { return tree_->get_attributes(); }
  const QualifiedRank* get_qualified_rank() const override { return tree_->get_qualified_rank(); }
  Status append_source_ranks(std::vector<QualifiedRank>& ranks, Blocking blocking) override {
    return tree_->append_source_ranks(ranks, blocking);
  }
  Result<std::optional<JobRanks>> describe_job(Blocking blocking) override {
    auto job = tree_->describe_job(blocking);
    if (!job || !*job || pattern_.size() > 1) return job;
    PrunedNames& pruned_ranks = (*job)->pruned_ranks;
    if (pruned_ranks.empty()) pruned_ranks.emplace_back();
    for (std::vector<std::string>& patterns : pruned_ranks) patterns.push_back(pattern_.front());
    std::erase_if((*job)->absent_ranks, [this](const AbsentRank& absent) {
      return absent.rank && is_removed(std::to_string(*absent.rank));
    });
    return job;
  }

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    if (is_removed(name)) return make_not_found_error(name);
    return prune_child(name, tree_->find_child(name, blocking));
  }
  Result<EntryPointer> prepare_child(std::string_view name, Blocking blocking) override {
    if (is_removed(name)) return make_not_found_error(name);
    return prune_child(name, tree_->prepare_child(name, blocking));
  }
  Result<Listing> list_children(Blocking blocking) override {
    Result<Listing> listing = tree_->list_children(blocking);
    if (listing) std::erase_if(*listing, [&](const DirectoryEntry& entry) { return is_removed(entry.name); });
    return listing;
  }

 private:
  bool is_matched(std::string_view name) const {
    return fnmatch(pattern_.front().c_str(), std::string(name).c_str(), 0) == 0;
  }
  bool is_removed(std::string_view name) const { return pattern_.size() == 1 && is_matched(name); }

  Result<EntryPointer> prune_child(std::string_view name, Result<EntryPointer> child) const {
    if (!child || !is_directory(*child) || !is_matched(name)) return child;
    return prune_tree(std::move(*child), TreePath(pattern_.begin() + 1, pattern_.end()));
  }

  const EntryPointer tree_;
  const TreePath pattern_;
};

class MergedDirectory final : public Entry {
 public:
  explicit MergedDirectory(std::vector<EntryPointer> trees) : trees_(std::move(trees)) {}

  Attributes get_attributes() const override {
    const auto is_writable = [](const EntryPointer& tree) { return tree->get_attributes().is_writable; };
    return {FileType::kDirectory, std::ranges::any_of(trees_, is_writable)};
  }

  Status append_source_ranks(std::vector<QualifiedRank>& ranks, Blocking blocking) override {
    for (const EntryPointer& tree : trees_) {
      if (Status status = tree->append_source_ranks(ranks, blocking); !status) return status;
    }
    return {};
  }

  Result<std::optional<JobRanks>> describe_job(Blocking blocking) override {
    std::optional<JobRanks> merged;
    for (const EntryPointer& tree : trees_) {
      auto job = tree->describe_job(blocking);
      if (!job) return job;
      if (!*job) continue;
      if (!merged) merged.emplace();
      if (merged->name.empty()) merged->name = (*job)->name;
      if (merged->run_id == 0) merged->run_id = (*job)->run_id;
      if ((*job)->pruned_ranks.empty()) merged->pruned_ranks.emplace_back();
      std::ranges::move((*job)->pruned_ranks, std::back_inserter(merged->pruned_ranks));
      merged->size = std::max(merged->size, (*job)->size);
      std::ranges::move((*job)->absent_ranks, std::back_inserter(merged->absent_ranks));
    }
    return merged;
  }

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    std::vector<EntryPointer> directories;
    for (const EntryPointer& tree : trees_) {
      Result<EntryPointer> child = tree->find_child(name, blocking);
      if (is_absent(child)) continue;
      if (!child || (directories.empty() && !is_directory(*child))) return child;
      if (is_directory(*child)) directories.push_back(std::move(*child));
    }
    if (directories.empty()) return make_not_found_error(name);
    return merge_trees(std::move(directories));
  }

  // A missing file is created in the first tree that allows it.
  Result<EntryPointer> prepare_child(std::string_view name, Blocking blocking) override {
    Result<EntryPointer> child = find_child(name, blocking);
    if (!is_absent(child)) return child;
    for (const EntryPointer& tree : trees_) {
      Result<EntryPointer> prepared = tree->prepare_child(name, blocking);
      if (is_absent(prepared)) continue;
      child = std::move(prepared);
      if (child || child.error().code != EROFS) break;
    }
    return child;
  }

  Result<Listing> list_children(Blocking blocking) override {
    Listing merged;
    for (const EntryPointer& tree : trees_) {
      Result<Listing> listing = tree->list_children(blocking);
      if (is_absent(listing)) continue;
      if (!listing) return listing;
      std::ranges::move(*listing, std::back_inserter(merged));
    }
    sort_listing(merged);
    const auto has_same_name = [](const auto& left, const auto& right) { return left.name == right.name; };
    merged.erase(std::unique(merged.begin(), merged.end(), has_same_name), merged.end());
    return merged;
  }

 private:
  const std::vector<EntryPointer> trees_;
};

// Returns the fnmatch pattern that matches only `name`.
std::string escape_pattern(const std::string& name) {
  std::string pattern;
  for (const char byte : name) pattern.append({'\\', byte});
  return pattern;
}

}  // namespace

Result<EntryPointer> find_descendant(EntryPointer tree, std::span<const std::string> path,
                                     Blocking blocking) {
  Result<EntryPointer> entry = std::move(tree);
  for (const std::string& name : path) {
    entry = (*entry)->find_child(name, blocking);
    if (!entry) break;
  }
  return entry;
}

EntryPointer select_subtree(EntryPointer tree, TreePath path) {
  if (path.empty()) return tree;
  return std::make_shared<SubtreeDirectory>(std::move(tree), std::move(path));
}

EntryPointer prune_tree(EntryPointer tree, TreePath pattern) {
  return std::make_shared<PrunedDirectory>(std::move(tree), std::move(pattern));
}

EntryPointer extend_tree(EntryPointer tree, const TreePath& prefix) {
  std::for_each(prefix.rbegin(), prefix.rend(), [&](const std::string& name) {
    tree = make_fixed_directory({{name, tree}});
  });
  return tree;
}

EntryPointer graft_tree(EntryPointer tree, EntryPointer branch, const TreePath& path) {
  TreePath pattern;
  std::ranges::transform(path, std::back_inserter(pattern), escape_pattern);
  return merge_trees({extend_tree(std::move(branch), path), prune_tree(std::move(tree), std::move(pattern))});
}

EntryPointer merge_trees(std::vector<EntryPointer> trees) {
  if (trees.size() == 1) return trees.front();
  return std::make_shared<MergedDirectory>(std::move(trees));
}

}  // namespace tgfs
