#include "provider/exports/file_access.h"

#include <absl/strings/str_split.h>
#include <linux/limits.h>
#include <sys/xattr.h>

#include <map>

namespace tgfs {
namespace {

using ExtendedAttributes = std::map<std::string, std::string>;

// `system.` has the ACLs of POSIX, NFSv4 and other file systems.
bool controls_access(std::string_view name) {
  return name.starts_with("system.") || name == "security.selinux" || name == "security.SMACK64";
}

// Leaves out what describes the old content or its placement, such as file capabilities and signatures.
Result<ExtendedAttributes> read_attributes(const std::string& path) {
  std::string buffer(std::max(XATTR_LIST_MAX, XATTR_SIZE_MAX), '\0');
  const ssize_t list_size = listxattr(path.c_str(), buffer.data(), buffer.size());
  if (list_size < 0 && errno == EOPNOTSUPP) return ExtendedAttributes();
  if (list_size < 0) return make_system_error("listxattr");
  const std::vector<std::string> names = absl::StrSplit(buffer.substr(0, list_size), '\0');
  ExtendedAttributes attributes;
  for (const std::string& name : names) {
    if (!controls_access(name) && !name.starts_with("user.")) continue;
    const ssize_t size = getxattr(path.c_str(), name.c_str(), buffer.data(), buffer.size());
    if (size >= 0) {
      attributes[name] = buffer.substr(0, size);
    } else if (controls_access(name) && errno != ENODATA && errno != EOPNOTSUPP) {
      return make_system_error("cannot read the attribute " + name);
    }
  }
  return attributes;
}

Status copy_attributes(const Inode& original, const FileDescriptor& replacement) {
  const auto expected = read_attributes(fmt::format("/proc/self/fd/{}", original.get_descriptor()));
  if (!expected) return forward_error(expected);
  auto current = read_attributes(get_descriptor_path(replacement));
  if (!current) return forward_error(current);
  // A new file inherits its directory's default ACL, which may admit more users than the original does.
  for (const auto& [name, value] : *current) {
    if (!expected->contains(name) && fremovexattr(replacement.get(), name.c_str()) != 0)
      return make_system_error("the replacement cannot drop the inherited attribute " + name);
  }
  for (const auto& [name, value] : *expected) {
    if (current->contains(name) && current->at(name) == value) continue;
    if (fsetxattr(replacement.get(), name.c_str(), value.data(), value.size(), 0) != 0 &&
        controls_access(name)) {
      return make_system_error("the replacement cannot keep the attribute " + name);
    }
  }
  return {};
}

}  // namespace

Status copy_access_rights(const Inode& original, const FileDescriptor& replacement) {
  const struct stat& expected = original.get_status();
  struct stat current {};
  if (fstat(replacement.get(), &current) != 0) return make_system_error("fstat");
  if ((current.st_uid != expected.st_uid || current.st_gid != expected.st_gid) &&
      fchown(replacement.get(), expected.st_uid, expected.st_gid) != 0) {
    return make_error(EPERM,
                      "a replacement cannot keep the file's owner {} and group {}; to write it in place, use "
                      "the mount",
                      expected.st_uid, expected.st_gid);
  }
  // The ACL comes first: with an ACL, the mode's group bits are its mask, not the rights of the group.
  if (Status status = copy_attributes(original, replacement); !status) return status;
  if (fstat(replacement.get(), &current) != 0) return make_system_error("fstat");
  // On NFSv4, even a chmod to the current mode rewrites the ACL.
  const mode_t mode = expected.st_mode & ACCESSPERMS;
  if ((current.st_mode & ACCESSPERMS) != mode && fchmod(replacement.get(), mode) != 0)
    return make_system_error("fchmod");
  return {};
}

}  // namespace tgfs
