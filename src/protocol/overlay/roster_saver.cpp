#include "protocol/overlay/roster_saver.h"

#include <unordered_set>

#include "base/common/event_log.h"

namespace tgfs {

void RosterSaver::start_save() {
  if (is_saving_) return;
  Joins batch;
  std::vector<Join> admissions;
  std::unordered_set<std::string> names;
  Joins queue = std::exchange(queue_, {});
  for (size_t index = 0; index < queue.joins.size(); ++index) {
    Join& join = queue.joins[index];
    // The decision on a second join of one name depends on the admission of the first.
    const bool is_first = names.insert(join.identity.name).second;
    if (is_first && roster_.changes_entry(join)) admissions.push_back(join);
    (is_first ? batch : queue_).add_join(std::move(join), queue.senders[index]);
  }
  struct Save {
    std::optional<RosterUpdate> update;
    Joins joins;
    std::vector<std::function<void()>> callbacks;
    Status status;
  };
  const auto save = std::make_shared<Save>(
      Save{roster_.take_update(admissions), std::move(batch), std::exchange(queued_callbacks_, {})});
  if (!save->update && save->joins.joins.empty() && save->callbacks.empty()) return;
  is_saving_ = true;
  const auto finish_save = [this, save] {
    is_saving_ = false;
    if (save->update) record_result(*save->update, save->status);
    on_saved_(save->status, save->joins);
    for (const auto& on_done : save->callbacks) on_done();
    if (save->status || !queue_.joins.empty() || !queued_callbacks_.empty()) start_save();
  };
  environment_.run_blocking(
      [save, write_update = write_update_] {
        if (save->update && write_update) save->status = write_update(*save->update);
      },
      [this, save, finish_save, has_admissions = !admissions.empty()] {
        // A full disk refuses admissions, but keeps no other update from the standby.
        if (!mirror_ || !save->update || (!save->status && has_admissions)) return finish_save();
        mirror_(*save->update, has_admissions, [save, finish_save](Status status) {
          if (save->status) save->status = std::move(status);
          finish_save();
        });
      });
}

void RosterSaver::save_initial_state() {
  if (const auto update = roster_.take_update())
    record_result(*update, write_update_ ? write_update_(*update) : Status());
}

void RosterSaver::save_changes(std::function<void()> on_done) {
  queued_callbacks_.push_back(std::move(on_done));
  start_save();
}

void RosterSaver::record_result(const RosterUpdate& update, const Status& status) {
  const bool had_failed = std::exchange(has_failed_, !status);
  if (status) return roster_.confirm_update(update);
  if (!had_failed) log_event("{}", status.error().message);
  roster_.request_snapshot();
}

}  // namespace tgfs
