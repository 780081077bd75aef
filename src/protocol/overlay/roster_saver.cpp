#include "protocol/overlay/roster_saver.h"

#include <absl/container/flat_hash_set.h>

#include "base/common/event_log.h"

namespace tgfs {
namespace {

// Bounds the steps of the event loop that encode and admit a batch.
constexpr size_t kMaxBatchJoinCount = 4096;

}  // namespace

void RosterSaver::start_save() {
  if (is_saving_) return;
  Joins batch;
  std::vector<Join> admissions;
  std::vector<QueuedJoin> repeated_joins;
  absl::flat_hash_set<std::string> names;
  const size_t count = std::min(queue_.size(), kMaxBatchJoinCount);
  batch.joins.reserve(count);
  admissions.reserve(count);
  for (size_t index = 0; index < count; ++index, queue_.pop_front()) {
    auto& [join, sender] = queue_.front();
    // The decision on a second join of one name depends on the admission of the first.
    if (!names.insert(join.identity.name).second) {
      repeated_joins.push_back(std::move(queue_.front()));
      continue;
    }
    if (roster_.changes_entry(join)) admissions.push_back(join);
    batch.add_join(std::move(join), sender);
  }
  queue_.insert(queue_.begin(), std::move_iterator(repeated_joins.begin()),
                std::move_iterator(repeated_joins.end()));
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
    if (save->status || !queue_.empty() || !queued_callbacks_.empty()) start_save();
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
