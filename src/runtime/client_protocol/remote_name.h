// A client's mkdir, rmdir, unlink, rename and chmod in exports.
#pragma once

#include "base/common/name_change.h"
#include "runtime/client_protocol/channel.h"

namespace tgfs::client_protocol {

struct NameOutcome {
  Status status;
  std::string report;  // Empty if no member was queried.
};

// Whether `path` is groups/NAME, whose mkdir and rmdir have their own requests.
bool is_named_group_path(std::string_view path);

// Returns the change that renames `source`. Fails with EXDEV unless both paths have the same selectors.
Result<NameChange> make_rename(std::string_view source, std::string_view destination);

// The change is never repeated.
void change_name(Channel& channel, std::string_view path, const NameChange& change,
                 const std::optional<MountCaller>& caller, std::function<void(NameOutcome)> on_done);

}  // namespace tgfs::client_protocol
