// `tgfs cp -r`.
#include <filesystem>
#include <map>
#include <set>

#include "tgfs/file_tools/copy_arguments.h"
#include "tgfs/file_tools/display.h"
#include "tgfs/file_tools/file_mode.h"
#include "tgfs/file_tools/upload.h"

namespace tgfs::tools {
namespace {

namespace fs = std::filesystem;

struct TreeEntry {
  LocalFile file;
  std::string relative_path;  // From the destination, with a leading `/`. Empty for the destination itself.
  std::string link_target;
  bool needs_absence = false;  // See NameChange.
};

// The entries of one batch are independent of each other, and need only the earlier batches.
struct TreePlan {
  std::vector<std::vector<TreeEntry>> directory_levels;
  std::vector<TreeEntry> small_files;  // And symbolic links.
  std::vector<TreeEntry> large_files;  // Each has its own concurrency.
  uint64_t byte_count = 0;
};

// Reads the whole tree first, so that one that cannot be copied changes nothing.
Status add_entry(TreePlan& plan, const fs::path& path, const std::string& relative_path, size_t depth) {
  TreeEntry entry;
  entry.file.path = path;
  entry.relative_path = relative_path;
  const struct stat& status = entry.file.status;
  if ((depth == 0 ? stat : lstat)(path.c_str(), &entry.file.status) != 0)
    return make_system_error(path.native());
  std::error_code error;
  if (S_ISREG(status.st_mode)) {
    if (access(path.c_str(), R_OK) != 0) return make_system_error(path.native());
    plan.byte_count += status.st_size;
    (std::cmp_less(status.st_size, kMinPipelinedBytes) ? plan.small_files : plan.large_files)
        .push_back(entry);
  } else if (S_ISLNK(status.st_mode)) {
    entry.link_target = fs::read_symlink(path, error);
    plan.small_files.push_back(entry);
  } else if (S_ISDIR(status.st_mode)) {
    plan.directory_levels.resize(std::max(plan.directory_levels.size(), depth + 1));
    plan.directory_levels[depth].push_back(entry);
    for (fs::directory_iterator child(path, error); !error && child != fs::directory_iterator();
         child.increment(error)) {
      const Status child_status =
          add_entry(plan, *child, relative_path + '/' + child->path().filename().native(), depth + 1);
      if (!child_status) return child_status;
    }
  } else {
    return make_error(EINVAL, "{} is not a regular file, directory or symbolic link; no node was changed",
                      path.native());
  }
  return error ? make_error(error.value(), "{}: {}", path.native(), error.message()) : Status();
}

class TreeCopy {
 public:
  // `files_path` and `upload_path` are the group paths of `destination` in these two trees.
  TreeCopy(client::Session& session, std::string destination, std::string files_path, std::string upload_path,
           uint64_t byte_count)
      : session_(session),
        destination_(std::move(destination)),
        files_path_(std::move(files_path)),
        upload_path_(std::move(upload_path)),
        progress_(byte_count) {}

  Status copy_entries(const std::vector<TreeEntry>& entries, size_t thread_count) {
    return run_tasks(entries.size(), thread_count, [&](size_t index, size_t /*thread_index*/) {
      const TreeEntry& entry = entries[index];
      if (is_skipped(entry)) return Status();
      return copy_entry(entry).and_then(
          [&](GroupReport report) { return record_report(entry, std::move(report)); });
    });
  }

  // Returns the nodes that have confirmed every entry.
  Result<std::string> fold_complete_nodes() const {
    std::map<std::string, size_t> counts;
    std::vector<std::string> names;
    for (const std::string& set : confirming_sets_) {
      const Result<std::vector<std::string>> members = client::expand_set(set);
      if (!members) return forward_error(members);
      for (const std::string& name : *members) {
        if (++counts[name] == confirming_sets_.size()) names.push_back(name);
      }
    }
    return client::fold_set(names);
  }

  bool is_complete() const {
    return printed_problems_.empty() && skipped_directories_.empty() && confirming_sets_.size() <= 1;
  }
  void erase_progress() {
    progress_.print_above([] {});
  }

 private:
  bool is_skipped(const TreeEntry& entry) {
    const std::scoped_lock lock(mutex_);
    return std::ranges::any_of(skipped_directories_, [&](const std::string& prefix) {
      return entry.relative_path.starts_with(prefix);
    });
  }

  Result<GroupReport> copy_entry(const TreeEntry& entry) {
    const mode_t mode = entry.file.status.st_mode;
    const std::string suffix = escape_literal_path(entry.relative_path);
    const std::string file = destination_ + entry.relative_path;
    if (S_ISREG(mode)) {
      return open_group(session_, upload_path_ + suffix, file, O_RDWR | O_CREAT)
          .and_then([&](client::File group) {
            return upload_file(session_, upload_path_ + suffix, group, entry.file, progress_);
          });
    }
    return change_names(session_, files_path_ + suffix, file,
                        {.action = S_ISDIR(mode) ? NameAction::kMakeDirectory : NameAction::kMakeLink,
                         .permissions = apply_umask(mode) | S_IRWXU,
                         .may_be_needless = true,
                         .replaces_name = true,
                         .needs_absence = entry.needs_absence,
                         .has_tool_checks = true,
                         .link_target = entry.link_target});
  }

  // Whether the contents of the directory `entry` would overwrite other files on some node.
  static bool is_misdirected(const TreeEntry& entry, const GroupReport& report) {
    return S_ISDIR(entry.file.status.st_mode) &&
           std::ranges::any_of(report.problems, [&](const Problem& problem) {
             return problem.error_name == "ELOOP" || (entry.needs_absence && problem.error_name == "EEXIST");
           });
  }

  // Prints each node's failure once, and not again for every further file.
  Status record_report(const TreeEntry& entry, GroupReport report) {
    const std::scoped_lock lock(mutex_);
    const std::string file = destination_ + entry.relative_path;
    if (is_misdirected(entry, report)) {
      progress_.print_above([&] { print_problems(report.problems, file); });
      if (entry.relative_path.empty())
        return make_error(EEXIST, "{} is in the way; no file was copied", file);
      print_diagnostic(fmt::format("{}: its contents are copied to no node", file));
      skipped_directories_.push_back(entry.relative_path + '/');
      confirming_sets_.insert("");
      return {};
    }
    const std::string nodes = report.get_members("ok");
    // A node that lacks the directory is no member, so only a smaller set shows it.
    if (confirming_sets_.insert(nodes).second) {
      if (Status status = add_unmatched_nodes(session_, files_path_, report); !status) return status;
    }
    std::erase_if(report.problems, [this](const Problem& problem) {
      return !printed_problems_.emplace(problem.members, problem.error_name).second;
    });
    if (!report.problems.empty()) progress_.print_above([&] { print_problems(report.problems, file); });
    return nodes.empty() ? make_error(EIO, "no node confirmed the copy to {}", file) : Status();
  }

  client::Session& session_;
  const std::string destination_;
  const std::string files_path_;
  const std::string upload_path_;
  CopyProgress progress_;
  std::mutex mutex_;
  std::set<std::string> confirming_sets_;
  std::vector<std::string> skipped_directories_;                    // Each relative path ends with a slash.
  std::set<std::pair<std::string, std::string>> printed_problems_;  // Their members and error names.
};

}  // namespace

Result<ExitStatus> copy_tree(client::Session& session, const CopyArguments& arguments) {
  TreePlan plan;
  if (const Status status = add_entry(plan, arguments.source, "", 0); !status) return forward_error(status);
  Result<std::string> files_path = build_export_path(arguments.selection, "files", arguments.destination, "");
  Result<std::string> upload_path =
      build_export_path(arguments.selection, "upload", arguments.destination, "");
  const Result<bool> is_into_directory =
      files_path.and_then(std::bind_front(names_directory, std::ref(session)));
  if (!is_into_directory) return forward_error(is_into_directory);
  fs::path source = arguments.source;
  while (!source.has_filename() && source.has_relative_path()) source = source.parent_path();
  const std::string name = source.filename();
  // As with cp, `SOURCE/.` stands for the contents.
  const bool has_name = !name.empty() && name != "." && name != "..";
  std::string destination = arguments.destination;
  while (destination.ends_with('/')) destination.pop_back();
  if (*is_into_directory && has_name) {
    destination += '/' + name;
    *files_path += '/' + escape_literal_path(name);
    *upload_path += '/' + escape_literal_path(name);
  } else if (*is_into_directory && !arguments.destination.empty() && session.stat_path(*files_path)) {
    plan.directory_levels.front().clear();  // It may be the root of the export.
  } else if (!*is_into_directory) {
    plan.directory_levels.front().front().needs_absence = true;  // A node may have missed the lookup.
  }
  TreeCopy copy(session, destination, *files_path, *upload_path, plan.byte_count);
  Status status;
  for (const std::vector<TreeEntry>& level : plan.directory_levels) {
    if (status) status = copy.copy_entries(level, kUploadConcurrency);
  }
  if (status) status = copy.copy_entries(plan.small_files, kUploadConcurrency);
  if (status) status = copy.copy_entries(plan.large_files, 1);
  copy.erase_progress();
  return status.and_then([&] { return copy.fold_complete_nodes(); })
      .and_then([&](const std::string& nodes) {
        return write_output(fmt::format("copied {} files ({} bytes) to {}\n",
                                        plan.small_files.size() + plan.large_files.size(), plan.byte_count,
                                        nodes.empty() ? "no node" : nodes));
      })
      .map([&] { return get_exit_status(copy.is_complete()); });
}

}  // namespace tgfs::tools
