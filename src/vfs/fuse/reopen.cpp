#include "vfs/fuse/reopen.h"

#include "base/common/file_version.h"
#include "vfs/namespace/scoped_group.h"

namespace tgfs::fuse {
namespace {

struct Reopen {
  Callback<OpenFilePointer> on_done;
  std::optional<FileVersion> cached_version;  // Of the pinned file.
  OpenFilePointer sharable_file;
  Result<OpenFilePointer> new_file;
  std::optional<Result<FileVersion>> pinned_version;
  std::optional<Result<FileVersion>> new_version;
};

bool has_same_file(const Reopen& reopen, const FileVersion& version) {
  if (*reopen.pinned_version) return is_same_file(**reopen.pinned_version, version);
  // Nothing may pin the file any more, so another one can have its inode number.
  return reopen.cached_version && is_same_file(*reopen.cached_version, version) &&
         reopen.cached_version->birth_nanoseconds == version.birth_nanoseconds;
}

Result<OpenFilePointer> select_file(const Reopen& reopen) {
  if (!reopen.pinned_version || !reopen.new_version)
    return make_error(ETIMEDOUT, "the node did not identify the file within the timeout");
  const Result<FileVersion>& version = *reopen.new_version;
  if (version && has_same_file(reopen, *version)) return reopen.new_file;
  if (*reopen.pinned_version && reopen.sharable_file) return reopen.sharable_file;
  // A file of `upload/` has no version, and pins none.
  const auto is_unreadable = [](const Result<FileVersion>& result) {
    return !result && result.error().code == EACCES;
  };
  if (is_unreadable(*reopen.pinned_version) && is_unreadable(version)) return reopen.new_file;
  if (!version && version.error().code != ENOENT) return forward_error(version);
  return make_error(ESTALE, "the path leads to another file");
}

OpenFilePointer find_latest_reader(const MountState& state, const InodePointer& inode) {
  uint64_t latest_key = 0;
  for (const auto& [key, handle] : state.files) {
    if (handle.inode == inode && !is_opened_for_writing(handle.flags)) latest_key = std::max(latest_key, key);
  }
  return latest_key == 0 ? nullptr : state.files.at(latest_key).file;
}

}  // namespace

Callback<OpenFilePointer> check_reopen(MountState& state, const InodePointer& inode, int flags,
                                       Duration lookup_duration, Callback<OpenFilePointer> on_done) {
  if (!inode || inode->open_count == 0 || is_directory(inode->status)) return on_done;
  const OpenFilePointer reader = is_opened_for_writing(flags) ? nullptr : find_latest_reader(state, inode);
  const OpenFilePointer pinned_file = reader ? reader : state.files.at(find_latest_handle(state, inode)).file;
  if (!pinned_file->is_single_real_file()) return on_done;
  const auto reopen = std::make_shared<Reopen>(Reopen{std::move(on_done), inode->status.version, reader});
  const ScopedGroup& group = *pinned_file->find_group();
  const Duration timeout = group.get_service().get_timeout(group.get_handle());
  const auto finish =
      state.jobs.add_timeout(timeout - std::min(lookup_duration, timeout * 2 / 3) - timeout / 100,
                             [reopen] { reopen->on_done(select_file(*reopen)); });
  const auto store_version = [reopen, finish](std::optional<Result<FileVersion>> Reopen::*field) {
    return [=](const Result<FileVersion>& version) {
      ((*reopen).*field).emplace(version);
      if (reopen->pinned_version && reopen->new_version) finish();
    };
  };
  pinned_file->read_version(store_version(&Reopen::pinned_version));
  return [reopen, store = store_version(&Reopen::new_version)](const Result<OpenFilePointer>& file) {
    reopen->new_file = file;
    file ? (*file)->read_version(store) : store(forward_error(file));
  };
}

}  // namespace tgfs::fuse
