// The file behind mkdir, rmdir, unlink, rename and chmod in exports. See kNameFlag.
#pragma once

#include "vfs/namespace/member_file.h"

namespace tgfs {

tl::unexpected<Error> make_fixed_name_error(std::string_view path);

// Fails unless the distributed path `path` is below the root of an export.
Status check_name_path(const Path& path, int flags);

// Each write is an encoded NameChange, and has a report.
OpenFilePointer create_name_file(ScopedGroup group, const MemberFileTraits& traits);

}  // namespace tgfs
