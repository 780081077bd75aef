// Gives a file's replacement the access rights of the original. May block.
#pragma once

#include "provider/exports/inode.h"

namespace tgfs {

// Copies the owner, group, permission bits, ACL and security label, or returns an error: a replacement never
// changes who has access. Other extended attributes are copied where the user may.
Status copy_access_rights(const Inode& original, const FileDescriptor& replacement);

}  // namespace tgfs
