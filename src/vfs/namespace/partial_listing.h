// `DIRECTORY/@:partial`: a file that exists while the directory's listing is partial, and says why.
#pragma once

#include <optional>
#include <string_view>

#include "vfs/namespace/open_file.h"

namespace tgfs {

// No selector or escaped real name has this form.
inline constexpr std::string_view kPartialEntryName = "@:partial";

// Returns the directory of `path` if its last component is kPartialEntryName.
std::optional<std::string_view> find_partial_entry_directory(std::string_view path);

// Returns the file for `listing`, or ENOENT if that is complete.
Result<OpenFilePointer> open_partial_entry(const Listing& listing);

}  // namespace tgfs
