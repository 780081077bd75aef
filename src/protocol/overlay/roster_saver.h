// Saves the roster on a worker thread, and holds each new daemon's join until its entry is saved.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "protocol/overlay/roster.h"

namespace tgfs {

// The joins that arrive during one save share the next, up to a bound.
class RosterSaver {
 public:
  // May block. Its calls never overlap.
  using Writer = std::function<Status(const RosterUpdate& update)>;

  struct Joins {
    std::vector<Join> joins;
    std::vector<std::pair<LinkId, bool>> senders;  // Of each join: its link, and whether a JoinBatch had it.

    void add_join(Join join, std::pair<LinkId, bool> sender) {
      joins.push_back(std::move(join));
      senders.push_back(sender);
    }
  };
  // Gets the result of a save, and the joins that it must answer. Without an error, they need no further
  // save.
  using Handler = std::function<void(const Status& status, const Joins& joins)>;

  // Copies an update for a successor on another host. An error refuses the update's admissions.
  using Mirror = std::function<void(const RosterUpdate& update, bool has_admissions,
                                    std::function<void(Status)> on_done)>;

  RosterSaver(Environment& environment, Roster& roster, Writer write_update, Handler on_saved)
      : environment_(environment),
        roster_(roster),
        write_update_(std::move(write_update)),
        on_saved_(std::move(on_saved)) {}

  void set_mirror(Mirror mirror) { mirror_ = std::move(mirror); }
  void enqueue_join(Join join, std::pair<LinkId, bool> sender) {
    queue_.emplace_back(std::move(join), sender);
  }
  // Saves the roster's changes and the queued joins. If a save is running, that follows its end.
  void start_save();
  // Saves the roster on this thread, before the event loop runs.
  void save_initial_state();
  // As `start_save`. `on_done` follows the attempt to save the present changes.
  void save_changes(std::function<void()> on_done);

 private:
  using QueuedJoin = std::pair<Join, std::pair<LinkId, bool>>;

  void record_result(const RosterUpdate& update, const Status& status);

  Environment& environment_;
  Roster& roster_;
  Writer write_update_;
  Handler on_saved_;
  Mirror mirror_;
  std::deque<QueuedJoin> queue_;
  std::vector<std::function<void()>> queued_callbacks_;
  bool is_saving_ = false;
  bool has_failed_ = false;
};

}  // namespace tgfs
