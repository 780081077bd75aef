// Lookups and attributes.
//
// Where the layout implies an entry's type, a lookup succeeds without asking a node. An open thus costs one
// trip through the tree, and has its own error and deadline. stat and access, which the kernel passes on,
// check that the entry exists.
#include <unistd.h>

#include "vfs/fuse/caller_files.h"
#include "vfs/fuse/request.h"
#include "vfs/fuse/write_operations.h"

namespace tgfs::fuse {
namespace {

constexpr double kDirectoryEntryTimeoutSeconds = 1.0;
constexpr Duration kDirectoryPinDuration = std::chrono::milliseconds(1500);  // Outlasts the kernel's entry.
// Saves the stat that follows a real file's lookup a second trip to the node.
constexpr double kSizeTimeoutSeconds = 0.002;
constexpr Duration kListedLookupTimeout = std::chrono::milliseconds(2);

void reply_entry(fuse_req_t request, const InodePointer& parent, const std::string& path,
                 const FileStatus& status) {
  MountState& state = get_state(request);
  fuse_entry_param entry = add_entry(state, parent, path, status);
  if (status.size) entry.attr_timeout = kSizeTimeoutSeconds;
  if (fuse_reply_entry(request, &entry) != 0) state.inodes.forget_lookups(entry.ino, 1);
}

bool has_open_directory(fuse_req_t request, const InodePointer& inode) {
  return std::ranges::any_of(get_state(request).directories, [&](const auto& entry) {
    return entry.second.inode == inode && entry.second.thread == fuse_req_ctx(request)->pid;
  });
}

void record_listed_lookup(fuse_req_t request, const InodePointer& parent, const std::string& path,
                          const FileStatus& status) {
  MountState& state = get_state(request);
  const pid_t thread = fuse_req_ctx(request)->pid;
  if (!has_open_directory(request, parent)) return;
  state.listed_lookup = {thread, path, status, std::chrono::steady_clock::now() + kListedLookupTimeout};
}

void look_up_entry(fuse_req_t request, const InodePointer& parent, const char* name) {
  MountState& state = get_state(request);
  const std::string path = parent->get_child_path(name);
  if (const auto attributes = state.file_system.predict_attributes(path))
    return reply_entry(request, parent, path, {*attributes});
  if (const ListedLookup& listed = state.listed_lookup; listed.thread == fuse_req_ctx(request)->pid &&
                                                        listed.path == path &&
                                                        std::chrono::steady_clock::now() < listed.expiry) {
    return reply_entry(request, parent, path, listed.status);
  }
  const auto reply = make_callback<FileStatus>(request, OnInterrupt::kFail,
                                               [request, parent, path](const FileStatus& status) {
                                                 record_listed_lookup(request, parent, path, status);
                                                 reply_entry(request, parent, path, status);
                                               });
  const auto record_and_reply = [reply, path, weak_state = state.weak_from_this(),
                                 thread = fuse_req_ctx(request)->pid,
                                 start = Clock::now()](const Result<FileStatus>& status) {
    if (const auto live_state = weak_state.lock()) live_state->walk_timer.add_lookup(thread, path, start);
    reply(status);
  };
  state.file_system.stat_path(path, record_and_reply);
}

void forget_inode(fuse_req_t request, fuse_ino_t id, uint64_t lookup_count) {
  get_state(request).inodes.forget_lookups(id, lookup_count);
  fuse_reply_none(request);
}

// An open directory outlasts its removal. find and du take two failures of its fstat for a cycle.
void stat_open_directory(fuse_req_t request, const Inode& inode, const Callback<FileStatus>& on_done) {
  MountState& state = get_state(request);
  const auto check_removal = [weak_state = state.weak_from_this(), thread = fuse_req_ctx(request)->pid,
                              last_status = inode.status, on_done](const Result<FileStatus>& status) {
    const auto live_state = weak_state.lock();
    if (!live_state || status || status.error().code != ENOENT) return on_done(status);
    inspect_stat(*live_state, thread, [=](bool has_path) { on_done(has_path ? status : last_status); });
  };
  state.file_system.stat_path(inode.path, check_removal);
}

void get_attributes(fuse_req_t request, const InodePointer& inode, fuse_file_info* info) {
  MountState& state = get_state(request);
  const bool is_open = inode->open_count > 0 && !is_directory(inode->status);
  // Each open has its own inode, and fstat passes no handle.
  const auto handle = is_open ? state.files.find(find_latest_handle(state, inode)) : state.files.end();
  if (is_open && handle->second.file->has_group_size())
    return reply_group_size(request, handle->first, /*is_seek=*/info != nullptr);
  if (is_open && is_generated_file(inode->status)) {
    // tail relies on SEEK_END giving 0.
    return info == nullptr ? reply_attributes(request, *inode) : reply_seek_attributes(request, *inode, 0);
  }
  const bool is_open_directory = has_open_directory(request, inode);
  const auto reply = make_callback<FileStatus>(
      request, is_open ? OnInterrupt::kContinue : OnInterrupt::kFail,
      [request, inode, is_seek = info != nullptr](const FileStatus& status) {
        if (status.attributes.type != inode->status.attributes.type)
          return reply_status(request, make_error(ESTALE, ""));
        inode->status = status;
        inode->expire_listed_time();
        record_found_group(request, *inode);
        is_seek && inode->has_nominal_size ? reply_seek_attributes(request, *inode, status.size.value_or(0))
                                           : reply_attributes(request, *inode);
      },
      // No program repeats an fstat, and each listing has one, so a signal ends it with the last known
      // status.
      is_open_directory ? std::optional(make_stat(*inode)) : std::nullopt);
  if (is_open_directory) return stat_open_directory(request, *inode, reply);
  if (!is_open) return state.file_system.stat_path(inode->path, reply);
  handle->second.write.position.record_size(0, /*is_uniform=*/true);
  // The path may lead to another file by now.
  const bool may_be_upload = !inode->status.version && inode->path.find("/upload/") != std::string::npos;
  handle->second.file->read_version(
      [reply, may_be_upload, last_status = inode->status](const Result<FileVersion>& version) {
        // A file of `upload/` cannot be read, and has no version.
        if (!version && version.error().code != EINVAL && (version.error().code != EACCES || !may_be_upload))
          return reply(forward_error(version));
        reply(version ? FileStatus{last_status.attributes, version->size, {}, *version} : last_status);
      });
}

void check_access(fuse_req_t request, const InodePointer& inode, int mask) {
  MountState& state = get_state(request);
  if (is_directory(inode->status)) inode->retention = Retention::kEntered;  // chdir sends this request.
  const auto reply = [request, inode, mask](const FileStatus& status) {
    record_found_group(request, *inode);
    const int allowed = R_OK | (status.attributes.is_writable ? W_OK : 0) | (is_directory(status) ? X_OK : 0);
    fuse_reply_err(request, (mask & ~allowed) == 0 ? 0 : EACCES);
  };
  state.file_system.stat_path(inode->path, make_callback<FileStatus>(request, OnInterrupt::kFail, reply));
}

void make_directory(fuse_req_t request, const InodePointer& parent, const char* name, mode_t /*mode*/) {
  MountState& state = get_state(request);
  const Status status = state.file_system.make_directory(parent->get_child_path(name));
  if (!status) return reply_status(request, status);
  look_up_entry(request, parent, name);
}

void remove_directory(fuse_req_t request, const InodePointer& parent, const char* name) {
  MountState& state = get_state(request);
  const std::string path = parent->get_child_path(name);
  const Status status = state.file_system.remove_directory(path);
  if (status) state.inodes.unlink_directory(path);
  reply_status(request, status);
}

}  // namespace

fuse_entry_param add_entry(MountState& state, const InodePointer& parent, std::string path,
                           const FileStatus& status) {
  const InodePointer inode = state.inodes.add_lookup(parent, std::move(path), status);
  fuse_entry_param entry{.ino = inode->id, .attr = make_stat(*inode)};
  if (state.may_splice_from_cache && is_generated_file(status)) entry.attr.st_size = kGeneratedInodeSize;
  // rsync opens real directories with O_PATH, which takes the inode of a cached entry even if it is evicted.
  const bool needs_pin = inode->path.find("/files/") != std::string::npos;
  if (is_directory(status) && (!needs_pin || state.inodes.pin_inode(inode, kDirectoryPinDuration)))
    entry.entry_timeout = kDirectoryEntryTimeoutSeconds;
  return entry;
}

void reply_attributes(fuse_req_t request, const Inode& inode, std::optional<uint64_t> size) {
  MountState& state = get_state(request);
  // The kernel returns a reply that an invalidation overtook to the caller, but keeps kGeneratedInodeSize.
  if (is_generated_file(inode.status) || (inode.has_nominal_size && inode.status.size == uint64_t{0}))
    fuse_lowlevel_notify_inval_inode(state.session, inode.id, -1, 0);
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
  operations.access = pass_inode<check_access>;
  operations.mkdir = pass_inode<make_directory>;
  operations.rmdir = pass_inode<remove_directory>;
}

}  // namespace tgfs::fuse
