// `tgfs cp --gather`.
#include <absl/strings/str_replace.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <set>

#include "base/common/file_descriptor.h"
#include "base/selectors/path.h"
#include "client/block_sizer.h"
#include "tgfs/file_tools/copy_arguments.h"
#include "tgfs/file_tools/copy_progress.h"
#include "tgfs/file_tools/display.h"
#include "tgfs/file_tools/file_mode.h"
#include "tgfs/file_tools/local_copy.h"
#include "tgfs/launch/interruption.h"

namespace tgfs::tools {
namespace {

namespace fs = std::filesystem;

constexpr size_t kGatherConcurrency = 8;
constexpr size_t kBlockBytes = size_t{2} << 20;

struct RemoteEntry {
  std::string node;
  std::string path;  // Below `files/`, as path components.
  fs::path local_path;
};

// Each failure belongs to one node, except that of a local call, which ends the command.
class Gather {
 public:
  Gather(client::Session& session, const CopyArguments& arguments)
      : session_(session), arguments_(arguments) {}

  // Finds every file first, so that the progress has its total, and a destination inside the source is not
  // copied again.
  Status copy_entries(std::vector<RemoteEntry> entries) {
    while (!entries.empty()) {
      const Status status =
          run_tasks(entries.size(), kGatherConcurrency,
                    [&](size_t index, size_t /*thread_index*/) { return visit_entry(entries[index]); });
      if (!status) return status;
      entries = std::exchange(children_, {});
    }
    for (const auto& [path, mode] : directories_) {
      if (Status made = make_directories(path.parent_path()); !made) return made;
      if (mkdir(path.c_str(), mode | S_IRWXU) != 0 && errno != EEXIST)
        return make_system_error(path.native());
    }
    catch_interruptions();  // Each thread then removes its temporary file.
    Status status = run_tasks(files_.size(), kGatherConcurrency, [&](size_t index, size_t /*thread_index*/) {
      return copy_file(files_[index].first, files_[index].second);
    });
    progress_.print_above([] {});
    for (const fs::path& directory : changed_directories_) {
      if (status) status = sync_directory(directory);
    }
    return status;
  }

  // Prints the failures and the summary.
  Result<ExitStatus> conclude_gather(std::vector<std::string> nodes, bool is_complete) const {
    for (const auto& [cause, failed_nodes] : failures_) {
      print_problems(
          std::array{Problem{client::fold_set(failed_nodes).value_or(""),
                             std::string(get_error_name(cause.second.first)), cause.second.second}},
          cause.first);
    }
    std::erase_if(nodes, [this](const std::string& node) { return node_errors_.contains(node); });
    if (nodes.empty() && file_count_ == 0)
      return make_error(EIO, "no node has delivered {}", arguments_.source);
    return client::fold_set(nodes)
        .and_then([this](const std::string& set) {
          return write_output(fmt::format("gathered {} files ({} bytes); complete: {}\n", file_count_,
                                          byte_count_, set.empty() ? "no node" : set));
        })
        .map([&] { return get_exit_status(is_complete && failures_.empty()); });
  }

 private:
  static std::string format_path(const RemoteEntry& entry, std::string_view tree = "files") {
    return fmt::format("nodes/{}/{}/{}", escape_literal_path(entry.node), tree, entry.path);
  }

  // A node that has timed out would do so for each of its files.
  bool is_unreachable(const std::string& node) {
    const std::scoped_lock lock(mutex_);
    const auto found = node_errors_.find(node);
    return found != node_errors_.end() && (found->second == ETIMEDOUT || found->second == EHOSTUNREACH);
  }

  Status record_failure(const RemoteEntry& entry, const Error& error) {
    const std::scoped_lock lock(mutex_);
    node_errors_[entry.node] = error.code;
    // Equal causes of several nodes share a line.
    const std::string message = error.code == ENOENT
                                    ? "no such file or directory"
                                    : absl::StrReplaceAll(error.message, {{format_path(entry), entry.path}});
    failures_[{entry.path, {error.code, message}}].push_back(entry.node);
    return error.code == ENOTCONN ? tl::unexpected(error) : Status();
  }

  // The caller then adds an entry to `path`.
  Status make_directories(const fs::path& path) {
    std::error_code error;
    const std::scoped_lock lock(mutex_);
    fs::path directory = fs::absolute(path, error);
    while (changed_directories_.insert(directory).second && !fs::exists(directory, error))
      directory = directory.parent_path();
    fs::create_directories(path, error);
    return error ? make_error(error.value(), "{}: {}", path.native(), error.message()) : Status();
  }

  Status visit_entry(const RemoteEntry& entry) {
    if (is_unreachable(entry.node)) return {};
    const auto status = session_.query_status(format_path(entry));
    if (!status) return record_failure(entry, status.error());
    const mode_t mode = apply_umask(status->permissions.value_or(kDefaultPermissions));
    if (status->attributes.type != FileType::kDirectory) {
      progress_.add_total_bytes(status->size.value_or(0));
      const std::scoped_lock lock(mutex_);
      files_.emplace_back(entry, mode);
      return {};
    }
    if (!arguments_.is_recursive) return record_failure(entry, {EISDIR, "is a directory; add -r"});
    // `links/` also lists the links without a target, but has no path through a link.
    Result<client::DirectoryListing> listing = session_.list_directory(format_path(entry, "links"));
    if (!listing && listing.error().code != ETIMEDOUT) listing = session_.list_directory(format_path(entry));
    if (!listing) return record_failure(entry, listing.error());
    const std::scoped_lock lock(mutex_);
    directories_.emplace_back(entry.local_path, mode);
    for (const DirectoryEntry& child : listing->entries) {
      if (child.name.find('/') != std::string::npos || child.name == "..")
        return make_error(EBADMSG, "{} has listed {:?}, which is no file name", entry.node, child.name);
      children_.push_back({entry.node, entry.path + '/' + child.name,
                           entry.local_path / child.name.substr(child.name.starts_with('@') ? 1 : 0)});
    }
    return {};
  }

  // A local file has either its old content or a whole copy.
  Status copy_file(const RemoteEntry& entry, mode_t mode) {
    if (is_unreachable(entry.node)) return {};
    Result<client::File> source = session_.open_file(format_path(entry));
    if (!source) return record_failure(entry, source.error());
    if (Status made = make_directories(entry.local_path.parent_path()); !made) return made;
    const auto copy = LocalCopy::create_for(entry.local_path);
    if (!copy) return forward_error(copy);
    thread_local std::vector<char> buffer(kBlockBytes);
    uint64_t offset = 0;
    BlockSizer sizer(buffer.size());
    for (bool has_more = true; has_more;) {
      if (Status status = check_interruption(); !status) return status;
      const Result<size_t> size = source->read(std::span(buffer).first(sizer.get_size()), offset);
      if (!size) return record_failure(entry, size.error());
      if (Status status = (*copy)->append_bytes({buffer.data(), *size}); !status) return status;
      progress_.add_copied_bytes(*size);
      offset += *size;
      has_more = sizer.finish_read(*size);
    }
    if (Status status = (*copy)->install_file(mode); !status) return status;
    const std::scoped_lock lock(mutex_);
    ++file_count_;
    byte_count_ += offset;
    return {};
  }

  client::Session& session_;
  const CopyArguments& arguments_;
  CopyProgress progress_;
  std::mutex mutex_;
  std::vector<RemoteEntry> children_;                     // Of the directories of the current level.
  std::vector<std::pair<fs::path, mode_t>> directories_;  // Each after its parent.
  std::vector<std::pair<RemoteEntry, mode_t>> files_;
  std::set<fs::path> changed_directories_;
  std::map<std::string, int> node_errors_;  // The code of each node's latest failure.
  // The nodes, by the path and then the code and message of their failure.
  std::map<std::pair<std::string, std::pair<int, std::string>>, std::vector<std::string>> failures_;
  uint64_t file_count_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace

Result<ExitStatus> gather_files(client::Session& session, const CopyArguments& arguments) {
  constexpr size_t kFilesDepth = 3;  // nodes/@SET/files
  const Result<std::string> text = build_export_path(arguments.selection, "files", arguments.source, "");
  Result<Path> path = text.and_then(parse_path);
  if (!path) return forward_error(path);
  if (path->components.size() <= kFilesDepth)
    return make_error(EINVAL, "SOURCE must be EXPORT/PATH, got {:?}", arguments.source);
  // One round trip finds the selected nodes that answer, so that no hung node costs a timeout of its own.
  const std::string nodes_path = text->substr(0, text->find('/', text->find('@')));
  Result<client::File> group =
      session.open_file(nodes_path + ":filter=count/system/version", O_RDONLY | TGFS_O_READ_AT_OPEN);
  const Result<GroupReport> report = group ? read_report(*group) : forward_error(group);
  if (!report) return forward_error(report);
  print_problems(report->problems);
  const Result<std::vector<std::string>> nodes = client::expand_set(report->get_members("ok"));
  if (!nodes) return forward_error(nodes);

  const std::string name = path->components.back().text;
  path->components.erase(path->components.begin(), path->components.begin() + kFilesDepth);
  std::vector<RemoteEntry> entries;
  for (const std::string& node : *nodes)
    entries.push_back({node, format_components(*path), fs::path(arguments.destination) / node / name});
  Gather gather(session, arguments);
  return gather.copy_entries(std::move(entries)).and_then([&] {
    return gather.conclude_gather(*nodes, report->problems.empty());
  });
}

}  // namespace tgfs::tools
