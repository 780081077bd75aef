#include "tgfs/file_tools/selection.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <unordered_set>

namespace tgfs::tools {
namespace {

constexpr std::string_view kAllNodesPrefix = "nodes/@all:";

// Returns the index at which the first selector ends, or npos if `path` has none.
size_t find_selector_end(std::string_view path) {
  for (size_t index = path.find("/@"); index != std::string_view::npos; index = path.find("/@", index + 1)) {
    if (!path.substr(index).starts_with("/@@")) return std::min(path.size(), path.find('/', index + 1));
  }
  return std::string_view::npos;
}

Result<std::string> add_options(const Selection& selection, std::string path, std::string_view options) {
  if (selection.nodes != "all")
    return make_error(EINVAL, "--nodes cannot be combined with the selector in {:?}", path);
  return path.insert(find_selector_end(path), selection.format_options().append(options));
}

// Names the exports if `file` is missing.
tl::unexpected<Error> explain_error(client::Session& session, const std::string& file, const Error& error) {
  if (error.code != ENOENT || is_group_path(file)) return tl::unexpected(error);
  const Result<client::DirectoryListing> exports = session.list_directory("nodes/@all/files");
  if (!exports) return tl::unexpected(error);
  std::vector<std::string> names;
  for (const DirectoryEntry& entry : exports->entries) names.push_back(entry.name);
  if (names.empty())
    return make_error(ENOENT, "{}: the session has no exports; start it with `tgfs up --export NAME=DIR`",
                      file);
  return make_error(ENOENT, "{}: not found on any selected node (the path starts with an export: {})", file,
                    fmt::join(names, ", "));
}

}  // namespace

bool is_group_path(std::string_view file) {
  const std::string_view root = file.substr(0, file.find('/'));
  const bool is_in_namespace = root == "nodes" || root == "jobs" || root == "views" || root == "groups";
  return is_in_namespace && find_selector_end(file) != std::string_view::npos;
}

std::string Selection::format_options() const { return ":format=json" + format_option("timeout", timeout); }

std::string Selection::format_nodes(std::string_view options) const {
  return fmt::format("nodes/@{}{}{}", escape_selector_set(nodes), format_options(), options);
}

std::string format_option(std::string_view key, std::string_view value) {
  return fmt::format(":{}={}", key,
                     absl::StrReplaceAll(std::string(value), {{"%", "%25"}, {"/", "%2F"}, {":", "%3A"}}));
}

std::string escape_literal_path(const std::string& path) {
  return absl::StrReplaceAll("/" + path, {{"/@", "/@@"}}).substr(1);
}

Result<std::string> build_export_path(const Selection& selection, std::string_view tree,
                                      const std::string& file, std::string_view options) {
  if (fmt::format("/{}/", file).find("/../") != std::string::npos)
    return make_error(EINVAL, "path '{}' has the component '..'", file);
  const std::vector<std::string> parts = absl::StrSplit(file, absl::MaxSplits('/', 3));
  const bool is_node_file = parts.size() == 4 && parts[0] == "nodes" && parts[2] == "files";
  if (!is_node_file && !is_group_path(file)) {
    return fmt::format("{}/{}/{}", selection.format_nodes(options), tree, escape_literal_path(file));
  }
  if (!is_node_file || find_selector_end("/" + parts[3]) != std::string::npos) {
    return make_error(EINVAL, "expected EXPORT/PATH or nodes/@SET/files/EXPORT/PATH, got {:?}", file);
  }
  const std::string selector = parts[1].starts_with('@') ? parts[1] : "@" + parts[1];
  return add_options(selection, fmt::format("nodes/{}/{}/{}", selector, tree, parts[3]), options);
}

Result<std::string> build_group_path(const Selection& selection, const std::string& file,
                                     std::string_view options) {
  return is_group_path(file) ? add_options(selection, file, options)
                             : build_export_path(selection, "files", file, options);
}

Result<bool> names_directory(client::Session& session, const std::string& path) {
  if (path.ends_with('/') || path.ends_with("/.")) return true;
  const Result<tgfs_status> status = session.stat_path(path);
  // After EHOSTUNREACH, only nodes that will miss the change too may have it.
  if (status || status.error().code == ENOENT || status.error().code == EHOSTUNREACH)
    return status && status->is_directory;
  return forward_error(status);
}

Result<GroupReport> change_names(client::Session& session, const std::string& path, const std::string& file,
                                 const NameChange& change) {
  const client_protocol::NameOutcome outcome = session.change_name(path, change);
  if (outcome.report.empty() && !outcome.status) return explain_error(session, file, outcome.status.error());
  return parse_report(make_bytes(outcome.report));
}

Result<client::File> open_group(client::Session& session, const std::string& path, const std::string& file,
                                int flags) {
  Result<client::File> group = session.open_file(path, flags);
  return group ? std::move(group) : explain_error(session, file, group.error());
}

Result<GroupReport> read_group(client::Session& session, const Selection& selection, const std::string& file,
                               std::string_view options) {
  const Result<std::string> path = build_group_path(selection, file, options);
  if (!path) return forward_error(path);
  Result<client::File> group = open_group(session, *path, file, O_RDONLY | TGFS_O_READ_AT_OPEN);
  if (!group) return forward_error(group);
  Result<GroupReport> report = read_report(*group);
  if (!report) return report;
  if (const Status status = add_unmatched_nodes(session, *path, *report); !status)
    return forward_error(status);
  return report;
}

Status add_unmatched_nodes(client::Session& session, std::string_view path, GroupReport& report) {
  if (!path.starts_with(kAllNodesPrefix) ||
      find_selector_end(path.substr(kAllNodesPrefix.size())) != std::string_view::npos)
    return {};
  const Result<client::DirectoryListing> nodes = session.list_directory("nodes");
  if (!nodes) return forward_error(nodes);
  if (report.problems.empty() && nodes->entries.size() == report.get_member_count()) return {};
  std::unordered_set<std::string> unmatched_names;
  for (const DirectoryEntry& node : nodes->entries) unmatched_names.insert(node.name);
  std::vector<std::string> reported_sets{report.document.at("missing_nodes").get<std::string>()};
  for (const nlohmann::json& members : report.document.at("members")) reported_sets.push_back(members);
  for (const std::string& set : reported_sets) {
    const Result<std::vector<std::string>> names = client::expand_set(set);
    if (!names) return forward_error(names);
    for (const std::string& name : *names) unmatched_names.erase(name);
  }
  if (unmatched_names.empty()) return {};
  return client::fold_set(std::vector(unmatched_names.begin(), unmatched_names.end()))
      .map([&](const std::string& set) {
        report.problems.push_back({set, "ENOENT", "no such file or directory"});
      });
}

}  // namespace tgfs::tools
