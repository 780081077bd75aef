#include "vfs/fuse/caller_files.h"

#include <sys/sysmacros.h>

#include <filesystem>

#include "base/common/file_descriptor.h"
#include "base/common/file_version.h"
#include "base/common/parsing.h"

namespace tgfs::fuse {
namespace {

struct CallerDescriptor {
  std::filesystem::path link_path;  // /proc/PID/fd/NUMBER
  std::string target;

  // The mount point may differ in the caller's mount namespace. A later lookup marks a file as deleted.
  bool has_path(const std::string& path) const {
    return target.ends_with(path) || target.ends_with(path + " (deleted)");
  }

  std::optional<uint64_t> read_field(std::string_view label, int base) const {
    const std::string text =
        read_file(link_path.parent_path().parent_path() / "fdinfo" / link_path.filename()).value_or("");
    const size_t index = text.find(label);
    if (index == std::string::npos) return std::nullopt;
    return parse_leading_number(std::string_view(text).substr(index + label.size()), base);
  }

  std::optional<uint64_t> read_position() const { return read_field("pos:\t", 10); }
};

// readlink sends no request to a file system.
std::vector<CallerDescriptor> list_descriptors(pid_t thread) {
  std::vector<CallerDescriptor> descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread), error), end;
       entry != end; entry.increment(error)) {
    std::string target = std::filesystem::read_symlink(entry->path(), error);
    if (target.starts_with('/')) descriptors.push_back({entry->path(), std::move(target)});
  }
  return descriptors;
}

std::optional<FileVersion> find_version(const MountState& state, const CallerDescriptor& descriptor) {
  const Inode* inode = nullptr;  // Of the path's latest open.
  for (const auto& [key, handle] : state.files) {
    if (descriptor.has_path(handle.inode->path) && (inode == nullptr || handle.inode->id > inode->id))
      inode = handle.inode.get();
  }
  if (inode != nullptr) return inode->status.version;
  // With AT_STATX_DONT_SYNC, a network or FUSE file system answers from its cache.
  struct statx cached {};
  if (statx(AT_FDCWD, descriptor.link_path.c_str(), AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &cached) != 0 ||
      !S_ISREG(cached.stx_mode))
    return std::nullopt;
  struct stat status {};
  status.st_dev = makedev(cached.stx_dev_major, cached.stx_dev_minor);
  status.st_ino = cached.stx_ino;
  status.st_size = static_cast<off_t>(cached.stx_size);
  status.st_mtim = {cached.stx_mtime.tv_sec, cached.stx_mtime.tv_nsec};
  return make_file_version(status);
}

}  // namespace

std::vector<FileVersion> find_source_files(fuse_req_t request, const std::string& path) {
  std::vector<FileVersion> versions;
  for (const CallerDescriptor& descriptor : list_descriptors(fuse_req_ctx(request)->pid)) {
    if (descriptor.has_path(path) || descriptor.read_position() != uint64_t{0}) continue;
    if ((descriptor.read_field("flags:\t", 8).value_or(O_PATH) & (O_ACCMODE | O_PATH | O_DIRECTORY)) != 0)
      continue;
    const std::optional<FileVersion> version = find_version(get_state(request), descriptor);
    if (version && version->size > 0) versions.push_back(*version);
  }
  return versions;
}

bool has_descriptor(pid_t thread, const std::string& path) {
  return std::ranges::any_of(list_descriptors(thread),
                             [&](const CallerDescriptor& descriptor) { return descriptor.has_path(path); });
}

bool may_have_position(fuse_req_t request, const std::string& path, uint64_t position) {
  std::vector<CallerDescriptor> descriptors = list_descriptors(fuse_req_ctx(request)->pid);
  std::erase_if(descriptors, [&](const CallerDescriptor& descriptor) { return !descriptor.has_path(path); });
  return descriptors.empty() || std::ranges::any_of(descriptors, [&](const CallerDescriptor& descriptor) {
           return descriptor.read_position().value_or(position) == position;
         });
}

}  // namespace tgfs::fuse
