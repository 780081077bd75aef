#include "provider/exports/views.h"

#define TOML_ENABLE_FORMATTERS 0
#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/common/file_descriptor.h"
#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

constexpr size_t kMaxViewsBytes = size_t{64} << 10;
constexpr std::array<std::string_view, 4> kNodeDirectories{"files", "jobs", "proc", "system"};

// parse_views catches this together with the library's syntax errors.
[[noreturn]] void throw_schema_error(const toml::node& node, const std::string& message) {
  throw toml::parse_error(message.c_str(), node.source());
}

TreePath parse_tree_path(const toml::node& node, std::string_view key) {
  const std::optional<std::string> text = node.value_exact<std::string>();
  if (!text) throw_schema_error(node, fmt::format("{} must be a path in quotes", key));
  TreePath path;
  for (const std::filesystem::path& component : std::filesystem::path(*text).relative_path()) {
    if (component.empty() || component == ".") continue;
    if (const Status status = check_entry_name(component.native()); !status) {
      throw_schema_error(node, fmt::format("{} = {:?}: {}", key, *text, status.error().message));
    }
    path.push_back(component);
  }
  if (path.empty()) throw_schema_error(node, fmt::format("{} = {:?} has no component", key, *text));
  return path;
}

TreePath parse_subtree(const toml::node& node, std::span<const Export> exports) {
  TreePath path = parse_tree_path(node, "subtree");
  if (std::ranges::count(kNodeDirectories, path[0]) == 0) {
    throw_schema_error(node, fmt::format("subtree must start with one of {}, got {:?}",
                                         fmt::join(kNodeDirectories, ", "), path[0]));
  }
  if (path[0] == "files" && path.size() > 1 && std::ranges::count(exports, path[1], &Export::name) == 0) {
    throw_schema_error(
        node, fmt::format("subtree names the export {0:?}, but there is no --export {0}=DIR", path[1]));
  }
  return path;
}

std::vector<TreePath> parse_prune(const toml::node& node) {
  if (!node.is_array()) return {parse_tree_path(node, "prune")};
  std::vector<TreePath> patterns;
  for (const toml::node& item : *node.as_array()) patterns.push_back(parse_tree_path(item, "prune"));
  return patterns;
}

ViewSource parse_source(const toml::node& node, std::span<const Export> exports) {
  if (!node.is_table()) throw_schema_error(node, "a view must be a table: [views.NAME] or [[views.NAME]]");
  ViewSource source;
  for (const auto& [key, value] : *node.as_table()) {
    if (key == "subtree") {
      source.subtree = parse_subtree(value, exports);
    } else if (key == "prune") {
      source.prune = parse_prune(value);
    } else if (key == "extend") {
      source.extend = parse_tree_path(value, key);
    } else if (key == "graft") {
      source.graft = parse_tree_path(value, key);
    } else {
      throw_schema_error(
          value, fmt::format("unknown key {:?}; the keys are subtree, prune, extend, graft", key.str()));
    }
  }
  if (source.subtree.empty()) throw_schema_error(node, "missing key \"subtree\"");
  return source;
}

View parse_view(std::string_view name, const toml::node& node, std::span<const Export> exports) {
  if (const Status status = check_entry_name(name); !status)
    throw_schema_error(node, "view name " + status.error().message);
  View view{std::string(name), {}};
  if (node.is_array_of_tables()) {
    for (const toml::node& item : *node.as_array()) view.sources.push_back(parse_source(item, exports));
  } else {
    view.sources.push_back(parse_source(node, exports));
  }
  return view;
}

}  // namespace

Result<std::vector<View>> parse_views(std::string_view toml_text, std::span<const Export> exports) try {
  if (toml_text.size() > kMaxViewsBytes) {
    return make_error(EINVAL, "a views file has at most {} bytes, got {}", kMaxViewsBytes, toml_text.size());
  }
  std::vector<View> views;
  if (toml_text.empty()) return views;
  for (const auto& [key, value] : toml::parse(toml_text)) {
    if (key != "views" || !value.is_table()) {
      throw_schema_error(value,
                         fmt::format("expected [views.NAME] or [[views.NAME]], got the key {:?}", key.str()));
    }
    for (const auto& [name, view] : *value.as_table()) views.push_back(parse_view(name, view, exports));
  }
  return views;
} catch (const toml::parse_error& error) {
  return make_error(EINVAL, "line {}: {}", error.source().begin.line, error.description());
}

Result<std::string> read_views_file(const std::string& path, std::span<const Export> exports) {
  Result<std::string> text = read_file(path);
  if (!text) return make_error(text.error().code, "views file: {}", text.error().message);
  const Result<std::vector<View>> views = parse_views(*text, exports);
  if (!views) return make_error(EINVAL, "views file {}: {}", path, views.error().message);
  return text;
}

EntryPointer build_view(const View& view, const EntryPointer& node_tree) {
  std::vector<EntryPointer> trees;
  for (const ViewSource& source : view.sources) {
    EntryPointer tree = select_subtree(node_tree, source.subtree);
    for (const TreePath& pattern : source.prune) tree = prune_tree(tree, pattern);
    tree = extend_tree(tree, source.extend);
    if (!source.graft.empty()) tree = graft_tree(merge_trees(std::exchange(trees, {})), tree, source.graft);
    trees.push_back(std::move(tree));
  }
  return merge_trees(std::move(trees));
}

}  // namespace tgfs
