// Lookups and attributes.
//
// Where the layout implies an entry's type, a lookup succeeds without asking a node. An open thus costs one
// trip through the tree, and has its own error and deadline. stat and access, which the kernel passes on,
// check that the entry exists. The kernel keeps no other entry, so each walk asks the nodes for its type.
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <unistd.h>

#include "base/common/file_version.h"
#include "vfs/fuse/cache_guard.h"
#include "vfs/fuse/request.h"
#include "vfs/fuse/write_operations.h"
#include "vfs/namespace/subtree.h"

namespace tgfs::fuse {
namespace {

constexpr double kDirectoryEntryTimeoutSeconds = 1.0;
// Saves the stat that follows a real file's lookup a second round trip. No other walk gets that inode.
constexpr double kSizeTimeoutSeconds = 0.002;

// A name that starts with `@` is written with `@@`.
std::string escape_link_target(const std::string& target) {
  return absl::StrReplaceAll('/' + target, {{"/@", "/@@"}}).substr(1);
}

// A walk can start at an open or entered directory, whose path may have gone to another one. Returns the
// callback for the lookup in it, which runs beside a stat of the directory.
Callback<PathStatus> check_parent(MountState& state, const InodePointer& parent,
                                  Callback<PathStatus> on_done) {
  if (!find_inode_number(*parent) || (parent->open_count == 0 && parent->retention != Retention::kEntered))
    return on_done;
  struct Results {
    std::optional<Result<PathStatus>> child;
    std::optional<bool> is_stale;
  };
  const auto results = std::make_shared<Results>();
  const auto finish = [results, on_done = std::move(on_done)] {
    if (results->child && results->is_stale)
      on_done(*results->is_stale ? make_error(ESTALE, "") : *results->child);
  };
  state.file_system.stat_path(get_lookup_path(parent->path), [=](const Result<PathStatus>& status) {
    results->is_stale = status && is_replaced(*parent, *status);
    finish();
  });
  return [=](Result<PathStatus> status) {
    results->child = std::move(status);
    finish();
  };
}

void look_up_entry(fuse_req_t request, const InodePointer& parent, const char* name) {
  MountState& state = get_state(request);
  const std::string path = parent->get_child_path(name);
  if (const auto attributes = RemoteNamespace::predict_attributes(path))
    return reply_entry(request, parent, path, {{*attributes}, /*is_predicted=*/true});
  if (state.sources.is_file_retry(fuse_req_ctx(request)->pid, path))
    return reply_entry(request, parent, path, {{kReadOnlyFileAttributes}});
  const auto reply = make_callback<PathStatus>(request, OnInterrupt::kFail,
                                               std::bind_front(reply_entry, request, parent, path));
  const auto record_and_reply = [reply, path, weak_state = state.weak_from_this(),
                                 thread = fuse_req_ctx(request)->pid,
                                 start = Clock::now()](const Result<PathStatus>& status) {
    const auto live_state = weak_state.lock();
    if (live_state) live_state->walk_timer.add_lookup(thread, path, start);
    const bool is_link =
        live_state && status && !is_directory(*status) && live_state->sources.is_new_link(thread, path);
    reply(is_link ? PathStatus{{{FileType::kLink, false}}} : status);
  };
  state.file_system.look_up_path(get_lookup_path(path), check_parent(state, parent, record_and_reply));
}

void forget_inode(fuse_req_t request, fuse_ino_t id, uint64_t lookup_count) {
  get_state(request).inodes.forget_lookups(id, lookup_count);
  fuse_reply_none(request);
}

// See ThreadSources::record_link.
bool is_group_link(const Inode& inode) {
  return inode.status.attributes.type == FileType::kLink && has_selector(inode.path);
}

void read_link(fuse_req_t request, const InodePointer& inode) {
  // Each node follows its own link. After ESTALE, the kernel looks the path up again.
  if (is_group_link(*inode)) {
    get_state(request).sources.forget_link(fuse_req_ctx(request)->pid);
    return reply_status(request, make_error(ESTALE, ""));
  }
  const std::optional<FileVersion>& version = inode->status.version;
  if (!version || version->link_target.empty()) return reply_status(request, make_error(EACCES, ""));
  fuse_reply_readlink(request, escape_link_target(version->link_target).c_str());
}

// The path may lead to another file by now. No signal interrupts this: no program repeats an fstat or lseek.
void stat_open_file(fuse_req_t request, const InodePointer& inode, bool is_seek) {
  MountState& state = get_state(request);
  // Each open has its own inode, and fstat passes no handle.
  const FileHandle& handle = state.files.at(find_latest_handle(state, inode));
  if (reply_writer_size(request, handle, is_seek)) return;
  const bool is_generated = is_generated_file(inode->status);
  // As in /proc, a reader cannot seek to an end that is unknown.
  if (is_seek && !is_opened_for_writing(handle.flags) &&
      (is_generated || (inode->status.version && has_unknown_size(*inode->status.version))))
    return reply_status(request, make_error(EINVAL, ""));
  if (is_generated)
    return is_seek ? reply_seek_attributes(request, *inode, 0) : reply_attributes(request, *inode);
  const Callback<void> reply = make_callback<void>(request, OnInterrupt::kContinue, [=] {
    if (is_seek) end_guard(*inode);
    reply_attributes(request, *inode);
  });
  const bool may_be_upload = !inode->status.version && inode->path.find("/upload/") != std::string::npos;
  handle.file->start_query(client_protocol::VersionRequest{}, [=](const Result<FileVersion>& version) {
    // A file of `upload/` cannot be read, and has no version.
    if (!version && version.error().code != EINVAL && (version.error().code != EACCES || !may_be_upload))
      return reply(forward_error(version));
    if (version)
      inode->status = {inode->status.attributes, version->size, {}, *version, version->permissions};
    reply({});
  });
}

void get_attributes(fuse_req_t request, const InodePointer& inode, fuse_file_info* info) {
  MountState& state = get_state(request);
  const bool is_open = inode->open_count > 0;
  if (is_open && !is_directory(inode->status))
    return stat_open_file(request, inode, /*is_seek=*/info != nullptr);
  if (is_group_link(*inode)) return reply_attributes(request, *inode);
  // An open directory outlasts its removal. If its lookup asks the nodes, a stat of its path fails there.
  const bool outlasts_removal = is_open && !RemoteNamespace::predict_attributes(inode->path);
  const Callback<void> reply =
      make_callback<void>(request, is_open ? OnInterrupt::kContinue : OnInterrupt::kFail,
                          [request, inode] { reply_path_attributes(request, inode); });
  state.file_system.stat_path(get_lookup_path(inode->path), [=](Result<PathStatus> status) {
    // After ESTALE, the kernel looks the path up again.
    if (status && (status->attributes.type != inode->status.attributes.type || is_replaced(*inode, *status)))
      status = make_error(ESTALE, "");
    if (status) inode->status = static_cast<const FileStatus&>(*status);
    const bool is_removed = !status && (status.error().code == ENOENT || status.error().code == ESTALE);
    reply(status || (is_removed && outlasts_removal) ? Status() : forward_error(status));
  });
}

void check_access(fuse_req_t request, const InodePointer& inode, int mask) {
  MountState& state = get_state(request);
  if (is_directory(inode->status)) inode->retention = Retention::kEntered;  // chdir sends this request.
  const auto reply = [request, mask](const FileStatus& status) {
    // The node server is taken to be the owner, as `stat` shows.
    const uint32_t permissions = status.permissions.value_or(0);
    const bool is_executable = is_directory(status) || (status.size && (permissions & S_IXUSR) != 0);
    const int allowed = R_OK | (status.attributes.is_writable ? W_OK : 0) | (is_executable ? X_OK : 0);
    fuse_reply_err(request, (mask & ~allowed) == 0 ? 0 : EACCES);
  };
  state.file_system.stat_path(inode->path, make_callback<PathStatus>(request, OnInterrupt::kFail, reply));
}

}  // namespace

void reply_entry(fuse_req_t request, const InodePointer& parent, const std::string& path,
                 const PathStatus& status) {
  MountState& state = get_state(request);
  fuse_entry_param entry = add_entry(state, parent, path, status);
  if (status.size) entry.attr_timeout = kSizeTimeoutSeconds;
  if (status.size) state.sources.record_lookup(fuse_req_ctx(request)->pid, path);
  if (fuse_reply_entry(request, &entry) != 0) state.inodes.forget_lookups(entry.ino, 1);
}

bool has_selector(std::string_view path) {
  return absl::StrContains(absl::StrReplaceAll(std::string(path), {{"/@@", "/_"}}), "/@");
}

std::string get_lookup_path(std::string path) {
  constexpr std::string_view kPrefix = "/nodes/";
  constexpr std::string_view kFiles = "/files/";
  const size_t index = path.starts_with(kPrefix) ? path.find('/', kPrefix.size()) : std::string::npos;
  if (index == std::string::npos || path.compare(index, kFiles.size(), kFiles) != 0) return path;
  return has_selector(path) ? path : path.replace(index, kFiles.size(), "/links/");
}

fuse_entry_param add_entry(MountState& state, const InodePointer& parent, std::string path,
                           const PathStatus& status) {
  const InodePointer inode = state.inodes.add_lookup(parent, std::move(path), status);
  fuse_entry_param entry{.ino = inode->id, .attr = make_stat(*inode)};
  if (is_generated_file(status)) entry.attr.st_size = kGeneratedInodeSize;
  inode->is_predicted = status.is_predicted;
  if (is_virtual_directory(inode->path, status)) entry.entry_timeout = kDirectoryEntryTimeoutSeconds;
  return entry;
}

void reply_attributes(fuse_req_t request, const Inode& inode, std::optional<uint64_t> size) {
  keep_nominal_size(get_state(request), inode);
  struct stat attributes = make_stat(inode);
  if (size) attributes.st_size = static_cast<off_t>(*size);
  fuse_reply_attr(request, &attributes, 0);
}

void reply_seek_attributes(fuse_req_t request, const Inode& inode, uint64_t size) {
  struct stat attributes = make_stat(inode);
  attributes.st_size = static_cast<off_t>(size);
  fuse_reply_attr(request, &attributes, 0);
}

void add_lookup_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = pass_inode<look_up_entry>;
  operations.forget = forget_inode;
  operations.getattr = pass_inode<get_attributes>;
  operations.readlink = pass_inode<read_link>;
  operations.access = pass_inode<check_access>;
}

}  // namespace tgfs::fuse
