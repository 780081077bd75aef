// Checks that no other user can replace or redirect a file of tgfs.
#pragma once

#include <sys/stat.h>

#include <string>

#include "base/common/file_descriptor.h"

namespace tgfs {

// Whether `owner` is this user or root. In a user namespace that does not map it, root has the overflow UID.
bool is_trusted_owner(uid_t owner);

// Returns EACCES unless this user owns the file that has `status`, and its mode has none of `forbidden_mode`.
// The message starts with `description`.
Status check_private_status(const struct stat& status, mode_t forbidden_mode, std::string_view description);

// Returns EACCES if another user can write to the directory at the absolute `path`, or can rename or replace
// a directory or symbolic link that leads to it.
Status check_private_directory(const std::string& path, std::string_view kind);

// Whether this user or root owns each symbolic link that leads to the absolute `path`.
bool has_only_trusted_links(const std::string& path);

// Whether `path`, which may be relative to `directory_descriptor`, still names `file`.
bool is_same_file(const FileDescriptor& file, int directory_descriptor, const char* path);

}  // namespace tgfs
