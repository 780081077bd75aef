// Identifies a real file across hosts.
#pragma once

#include <sys/stat.h>

#include "base/common/file_types.h"

namespace tgfs {

// The most that one read of a single real file returns.
inline constexpr uint64_t kMaxFetchBytes = uint64_t{8} << 20;
// Under memory pressure a larger read returns only this much, so only a shorter one shows the file's end.
inline constexpr uint64_t kMinPartialFetchBytes = uint64_t{1} << 20;

FileVersion make_file_version(const struct stat& status, bool is_size_unknown = false);

// Whether the file reports size 0 whatever its content, as in procfs.
bool has_unknown_size(const FileVersion& version);

// A shared file system has another `device_id` on each host, so there the state must be equal too.
bool is_same_file(const FileVersion& first, FileVersion second);

}  // namespace tgfs
