// Atomic and durable creation of files with mode 0600.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/common/error.h"

namespace tgfs {

enum class IfExists : uint8_t { kReplace, kKeep };

// A concurrent reader of `path` never sees partial content, and after a success the content survives a power
// loss. `kReplace` fails with EEXIST unless an existing `path` is a regular file.
Status write_private_file(const std::string& path, std::string_view content, IfExists if_exists);
// Whether a killed write_private_file of the file `final_name` can have left `name` in its directory.
bool is_temporary_file_name(const std::string& name, const std::string& final_name);

// The same for a `path` that the user has named. It follows symbolic links, and writes to a character device,
// a FIFO, a standard stream or /dev/fd/N in place. Returns EACCES for another user's link or FIFO.
Status write_output_file(const std::string& path, std::string_view content);
// Returns the error that the permissions and the type of `path` would give write_output_file. Writes nothing.
Status check_output_file(const std::string& path);

bool is_file_of_descriptor(const std::string& path, int descriptor);

}  // namespace tgfs
