// Until when one client awaits each of its pending changes. See GroupService::set_write_expiry.
#pragma once

#include <map>
#include <memory>

#include "runtime/client_protocol/frame.h"
#include "runtime/client_protocol/messages.h"

namespace tgfs {

class ChangeExpiries {
 public:
  // With `is_dependent`, the file's pending changes build on each other, and so expire with the first of
  // them. The result becomes kNever when they have ended, so that it permits the work of the file's close.
  std::shared_ptr<const TimePoint> add_change(client_protocol::CallId call, client_protocol::FileId file,
                                              TimePoint expiry, bool is_dependent);
  void renew_change(client_protocol::CallId call, TimePoint expiry);
  void remove_change(client_protocol::CallId call);
  bool has_change(client_protocol::FileId file) const;
  // Expires the pending changes for good.
  void revoke_changes(client_protocol::FileId file);
  void revoke_all_changes();

 private:
  struct Change {
    client_protocol::FileId file = 0;
    TimePoint expiry;
    std::shared_ptr<TimePoint> shared_expiry;
  };

  void update_expiry(TimePoint& shared_expiry) const;

  std::map<client_protocol::CallId, Change> changes_;
};

}  // namespace tgfs
