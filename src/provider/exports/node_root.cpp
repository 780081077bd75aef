#include "provider/exports/node_root.h"

#include "base/common/event_log.h"
#include "base/common/file_descriptor.h"
#include "base/common/pinned_job.h"
#include "provider/entry/basic_entries.h"
#include "provider/entry/composition.h"
#include "provider/exports/exported_entries.h"
#include "provider/exports/log_directory.h"

namespace tgfs {
namespace {

// A provider's top directories never change, so one lookup replaces a lookup at each use.
EntryPointer select_provider_directory(ProcessProvider& provider, const std::string& name) {
  const EntryPointer root = provider.get_root();
  return root->find_child(name, Blocking::kForbidden).value_or(select_subtree(root, {name}));
}

EntryPointer make_system_directory() {
  std::vector<NamedEntry> files;
  // The kernel generates these from memory, so reading them does not block.
  for (const char* name : {"cmdline", "cpuinfo", "diskstats", "loadavg", "meminfo", "mounts", "stat",
                           "uptime", "version", "vmstat"}) {
    files.push_back(
        {name, make_generated_file([name](Blocking) { return read_file(fmt::format("/proc/{}", name)); })});
  }
  files.push_back({"log", make_generated_file([](Blocking) { return read_event_log(); })});
  return make_fixed_directory(std::move(files));
}

// Has `links/`, but does not list it: a traversal would visit each exported file once more.
class NodeDirectory final : public Directory {
 public:
  NodeDirectory(EntryPointer tree, EntryPointer links) : tree_(std::move(tree)), links_(std::move(links)) {}

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    return name == "links" ? links_ : tree_->find_child(name, blocking);
  }
  Result<std::vector<DirectoryEntry>> list_children(Blocking blocking) override {
    return tree_->list_children(blocking);
  }

 private:
  const EntryPointer tree_;
  const EntryPointer links_;
};

// `jobs/`, which also resolves the names of PinnedJob.
class JobsDirectory final : public Directory {
 public:
  explicit JobsDirectory(EntryPointer jobs) : jobs_(std::move(jobs)) {}

  Result<EntryPointer> find_child(std::string_view name, Blocking blocking) override {
    Result<EntryPointer> child = jobs_->find_child(name, blocking);
    const std::optional<PinnedJob> pinned = child ? std::nullopt : PinnedJob::parse(name);
    if (!pinned) return child;
    child = jobs_->find_child(pinned->name, blocking);
    const auto job = child.and_then([&](const auto& entry) { return entry->describe_job(blocking); });
    // The message of ENOTUNIQ names other jobs.
    if (!job && job.error().code != ENOTUNIQ) return forward_error(job);
    if (job && *job && (*job)->name == pinned->name && (*job)->start_time_ms <= pinned->max_start_time_ms)
      return child;
    return make_not_found_error(pinned->name);
  }
  Result<std::vector<DirectoryEntry>> list_children(Blocking blocking) override {
    return jobs_->list_children(blocking);
  }

 private:
  const EntryPointer jobs_;
};

}  // namespace

EntryPointer build_node_root(const std::string& node_name, ProcessProvider& provider,
                             std::span<const Export> exports, std::span<const View> views,
                             const std::string& log_directory) {
  const EntryPointer jobs = std::make_shared<JobsDirectory>(select_provider_directory(provider, "jobs"));
  const EntryPointer node_tree =
      make_fixed_directory({{"jobs", jobs},
                            {"proc", select_provider_directory(provider, "proc")},
                            {"system", make_system_directory()},
                            {"logs", make_logs_directory(node_name, log_directory)},
                            {"files", make_exports_directory(node_name, exports, make_regular_file)},
                            {"follow", make_exports_directory(node_name, exports, make_followed_file)},
                            {"upload", make_exports_directory(node_name, exports, make_uploaded_file)}});
  std::vector<NamedEntry> view_directories;
  for (const View& view : views) view_directories.push_back({view.name, build_view(view, node_tree)});
  const auto node_directory =
      std::make_shared<NodeDirectory>(node_tree, make_links_directory(node_name, exports));
  // The overlay merges the roots of all nodes, which grafts each node's tree at `nodes/NAME`.
  return make_fixed_directory({{"jobs", jobs},
                               {"nodes", extend_tree(node_directory, {node_name})},
                               {"views", make_fixed_directory(std::move(view_directories))}});
}

}  // namespace tgfs
