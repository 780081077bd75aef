#include "runtime/session/trusted_path.h"

#include <grp.h>
#include <pwd.h>
#include <sys/xattr.h>

#include <filesystem>

#include "base/common/file_descriptor.h"

namespace tgfs {
namespace {

constexpr uid_t kOverflowUid = 65534;

// Whether `group_id` has this user's name and no other member, as on systems whose default umask is 002.
bool is_user_private_group(gid_t group_id) {
  const passwd* user = getpwuid(geteuid());
  if (user == nullptr || user->pw_gid != group_id) return false;
  const std::string user_name = user->pw_name;
  const group* entry = getgrgid(group_id);
  if (entry == nullptr || user_name != entry->gr_name) return false;
  for (char** member = entry->gr_mem; *member != nullptr; ++member) {
    if (user_name != *member) return false;
  }
  return true;
}

bool can_others_rename_entries(const std::filesystem::path& path, const struct stat& status) {
  if (!S_ISDIR(status.st_mode) || (status.st_mode & S_ISVTX) != 0) return false;
  if ((status.st_mode & S_IWOTH) != 0) return true;
  // With an ACL, the group bits are its mask.
  return (status.st_mode & S_IWGRP) != 0 &&
         (!is_user_private_group(status.st_gid) ||
          getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0);
}

// Whether `link` is /proc/PID/fd/N, which names an open file wherever that is moved.
bool is_descriptor_link(const std::filesystem::path& link) {
  const std::filesystem::path directory = link.parent_path();
  return directory.filename() == "fd" && directory.parent_path().parent_path() == "/proc";
}

// The caller has resolved `path`, so its symbolic links have no cycle.
Status check_path_components(const std::filesystem::path& path, bool should_check_directories = true) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : path) {
    prefix /= component;
    struct stat status {};
    if (lstat(prefix.c_str(), &status) != 0) return make_system_error(prefix.string());
    if (!should_check_directories && !S_ISLNK(status.st_mode)) continue;
    if (!is_trusted_owner(status.st_uid))
      return make_error(EACCES, "{} belongs to another user (UID {})", prefix.string(), status.st_uid);
    if (can_others_rename_entries(prefix, status)) {
      return make_error(EACCES, "{} has mode {:04o}, which lets other users rename its entries",
                        prefix.string(), status.st_mode & ALLPERMS);
    }
    if (!S_ISLNK(status.st_mode)) continue;
    std::error_code error;
    const std::filesystem::path target = prefix.parent_path() / std::filesystem::read_symlink(prefix, error);
    if (is_descriptor_link(prefix)) {
      if (stat(prefix.c_str(), &status) != 0) return make_system_error(prefix.string());
      if (is_trusted_owner(status.st_uid) && !can_others_rename_entries(prefix, status)) continue;
    }
    if (Status checked = check_path_components(target, should_check_directories); !checked) return checked;
  }
  return {};
}

}  // namespace

bool is_trusted_owner(uid_t owner) {
  if (owner == geteuid() || owner == 0) return true;
  if (owner != kOverflowUid) return false;
  // Only the initial user namespace maps all 2^32 - 1 UIDs.
  const Result<std::string> uid_map = read_file("/proc/self/uid_map");
  return uid_map && uid_map->find("4294967295") == std::string::npos;
}

Status check_private_status(const struct stat& status, mode_t forbidden_mode, std::string_view description) {
  if (status.st_uid != geteuid())
    return make_error(EACCES, "{} belongs to another user (UID {})", description, status.st_uid);
  // The mode's group bits also bound an ACL.
  if ((status.st_mode & forbidden_mode) == 0) return {};
  return make_error(EACCES, "{} has mode {:04o}, which {}", description, status.st_mode & ALLPERMS,
                    (forbidden_mode & S_IROTH) != 0 ? "gives other users access; run chmod 600 on it"
                                                    : "lets other users write to it");
}

Status check_private_directory(const std::string& path, std::string_view kind) {
  const std::string description = fmt::format("{} {}", kind, path);
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return make_system_error(description);
  if (!S_ISDIR(status.st_mode)) return make_error(ENOTDIR, "{} is not a directory", description);
  if (Status checked = check_private_status(status, S_IWGRP | S_IWOTH, description); !checked) return checked;
  const Status checked = check_path_components(path);
  if (checked) return {};
  return make_error(
      checked.error().code,
      "{} is not private: {}; end a session in it with `tgfs down`, and choose another, such as one in /tmp",
      description, checked.error().message);
}

bool has_only_trusted_links(const std::string& path) {
  return access(path.c_str(), F_OK) == 0 && check_path_components(path, /*should_check_directories=*/false);
}

bool is_same_file(const FileDescriptor& file, int directory_descriptor, const char* path) {
  struct stat opened {};
  struct stat named {};
  return fstat(file.get(), &opened) == 0 && fstatat(directory_descriptor, path, &named, 0) == 0 &&
         opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
}

}  // namespace tgfs
