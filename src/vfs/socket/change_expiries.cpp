#include "vfs/socket/change_expiries.h"

#include <algorithm>

namespace tgfs {

using client_protocol::CallId;
using client_protocol::FileId;

std::shared_ptr<const TimePoint> ChangeExpiries::add_change(CallId call, FileId file, TimePoint expiry,
                                                            bool is_dependent) {
  const auto other = std::ranges::find_if(
      changes_, [&](const auto& item) { return is_dependent && item.second.file == file; });
  const auto shared_expiry =
      other != changes_.end() ? other->second.shared_expiry : std::make_shared<TimePoint>();
  changes_[call] = {file, expiry, shared_expiry};
  update_expiry(*shared_expiry);
  return shared_expiry;
}

void ChangeExpiries::renew_change(CallId call, TimePoint expiry) {
  const auto found = changes_.find(call);
  if (found == changes_.end()) return;
  found->second.expiry = std::max(found->second.expiry, expiry);
  update_expiry(*found->second.shared_expiry);
}

void ChangeExpiries::remove_change(CallId call) {
  if (const auto removed = changes_.extract(call)) update_expiry(*removed.mapped().shared_expiry);
}

bool ChangeExpiries::has_change(FileId file) const {
  return std::ranges::any_of(changes_, [file](const auto& item) { return item.second.file == file; });
}

void ChangeExpiries::revoke_changes(FileId file) {
  std::erase_if(changes_, [file](const auto& item) {
    if (item.second.file == file) *item.second.shared_expiry = TimePoint::min();
    return item.second.file == file;
  });
}

void ChangeExpiries::revoke_all_changes() {
  while (!changes_.empty()) revoke_changes(changes_.begin()->second.file);
}

void ChangeExpiries::update_expiry(TimePoint& shared_expiry) const {
  shared_expiry = kNever;
  for (const auto& [call, change] : changes_) {
    if (change.shared_expiry.get() == &shared_expiry) shared_expiry = std::min(shared_expiry, change.expiry);
  }
}

}  // namespace tgfs
