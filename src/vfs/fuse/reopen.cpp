#include "vfs/fuse/reopen.h"

#include "base/common/file_version.h"

namespace tgfs::fuse {
namespace {

Status compare_files(const Inode& inode, const Result<FileVersion>& pinned,
                     const Result<FileVersion>& opened) {
  // A file of `upload/` has no version, and pins none.
  if (!opened) return opened.error().code == EACCES && !pinned ? Status() : forward_error(opened);
  // After a restart of the node server nothing pins the file, so another one can have its inode number.
  const std::optional<FileVersion>& last_seen = inode.status.version;
  const bool is_same = pinned ? is_same_file(*pinned, *opened)
                              : last_seen && is_same_file(*last_seen, *opened) &&
                                    last_seen->birth_nanoseconds == opened->birth_nanoseconds;
  return is_same ? Status() : make_error(ESTALE, "the path leads to another file");
}

}  // namespace

Callback<FilePointer> check_reopen(MountState& state, const InodePointer& inode,
                                   Callback<FilePointer> on_done) {
  if (!inode || inode->open_count == 0 || is_directory(inode->status)) return on_done;
  const FilePointer pinned_file = state.files.at(find_latest_handle(state, inode)).file;
  if (!pinned_file->get_traits().is_single_real_file) return on_done;
  const Callback<FilePointer> finish = [on_done](const Result<FilePointer>& file) {
    on_done(!file && file.error().code == ENOENT ? make_error(ESTALE, "the file has lost its path") : file);
  };
  return [=](const Result<FilePointer>& file) {
    if (!file) return finish(file);
    pinned_file->start_query(client_protocol::VersionRequest{}, [=](const Result<FileVersion>& pinned) {
      if (!pinned && pinned.error().code == ETIMEDOUT) return finish(forward_error(pinned));
      (*file)->start_query(client_protocol::VersionRequest{}, [=](const Result<FileVersion>& opened) {
        finish(compare_files(*inode, pinned, opened).and_then([&] { return file; }));
      });
    });
  };
}

}  // namespace tgfs::fuse
