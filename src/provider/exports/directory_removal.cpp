#include "provider/exports/directory_removal.h"

#include <dirent.h>

#include "provider/entry/basic_entries.h"

namespace tgfs {
namespace {

constexpr int kMaxTreeDepth = 256;  // Each level holds a descriptor.
// The members of another operation may put their lock file into a directory that has been emptied.
constexpr int kMaxPassCount = 16;

using DirectoryStream = std::unique_ptr<DIR, int (*)(DIR*)>;

DirectoryStream open_directory(int parent_descriptor, const char* name) {
  FileDescriptor descriptor(openat(parent_descriptor, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  DirectoryStream stream(descriptor ? fdopendir(descriptor.get()) : nullptr, closedir);
  if (stream) descriptor.release();
  return stream;
}

// Skips `.` and `..`.
const char* read_name(DIR* stream) {
  const dirent* item = readdir(stream);
  while (item != nullptr && !check_entry_name(item->d_name)) item = readdir(stream);
  return item != nullptr ? item->d_name : nullptr;
}

}  // namespace

Status check_empty(const Location& directory) {
  const DirectoryStream stream = open_directory(directory.inode->get_descriptor(), ".");
  if (!stream || read_name(stream.get()) == nullptr) return {};
  return make_error(ENOTEMPTY, "the directory '{}' is not empty", directory.name);
}

// Members that share the tree remove each other's names.
Status remove_tree(const WriteRequest& request, int parent_descriptor, const char* name, bool& has_effect,
                   int depth) {
  const auto remove_name = [&](int flags) {
    if (Status status = request.check_expiry(); !status) return status;
    const bool is_removed = unlinkat(parent_descriptor, name, flags) == 0;
    has_effect |= is_removed;
    return is_removed || errno == ENOENT || errno == ESTALE ? Status() : make_system_error(name);
  };
  Status status = remove_name(0);
  if (status || status.error().code != EISDIR) return status;
  if (depth == kMaxTreeDepth) return make_error(ELOOP, "the tree has more than {} levels", kMaxTreeDepth);
  const DirectoryStream stream = open_directory(parent_descriptor, name);
  for (int pass_count = 1;; ++pass_count) {
    status = {};
    while (const char* child = stream ? read_name(stream.get()) : nullptr) {
      Status child_status = remove_tree(request, dirfd(stream.get()), child, has_effect, depth + 1);
      if (!child_status && child_status.error().code == ETIME) return child_status;
      if (status) status = std::move(child_status);
    }
    if (!status) return status;
    status = remove_name(AT_REMOVEDIR);
    if (status || status.error().code != ENOTEMPTY || !stream || pass_count == kMaxPassCount) return status;
    rewinddir(stream.get());
  }
}

}  // namespace tgfs
