// Identifies the calls that can have one result.
#pragma once

#include "base/common/digest.h"
#include "base/selectors/path.h"

namespace tgfs {

// Covers every option, and `values`.
template <typename... Values>
Digest compute_sharing_key(const Path& path, const Values&... values) {
  const auto& [filter, format, timeout, quorum, max_bytes, range, has_offset, where, skips_stragglers,
               lookup_duration, is_read_at_open, survey_kind, has_many_open_files, will_apply_open_flags,
               client_id] = path.options;
  std::string key;
  ByteWriter(key).write(format_components(path), filter, format, timeout, quorum.member_count, quorum.percent,
                        max_bytes, range, where, skips_stragglers, is_read_at_open, survey_kind, values...);
  return compute_digest(key);
}

}  // namespace tgfs
