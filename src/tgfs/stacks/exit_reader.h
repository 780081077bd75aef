// Reads the events of a job's ranks through successive groups, and accounts for the exit of each rank.
#pragma once

#include <functional>

#include "tgfs/stacks/rank_group.h"

namespace tgfs::stacks {

// Invariant: each rank that a group has had is pending, has had its exit delivered, or is lost. It reads no
// clock.
class ExitReader {
 public:
  using GroupOpener = std::function<Result<std::unique_ptr<RankGroup>>()>;
  // The group of the event has shown `command_ranks` as commands, and never as programs.
  using EventHandler = std::function<void(const RankEvent&, const RangeSet& command_ranks)>;

  // `names` outlives it. An exit can be delivered twice.
  ExitReader(RankNames& names, GroupOpener open_group, EventHandler on_event)
      : names_(names), open_group_(std::move(open_group)), on_event_(std::move(on_event)) {}

  // Lists the job's ranks, and opens a group if one of them is new.
  Result<RankStates> refresh_ranks();
  // Waits as RankGroup::read_events, if a rank is pending. An error is transient.
  Status read_events();
  // Also part of `refresh_ranks`.
  void read_states();
  // Delivers the exits that `read_states` has found.
  void read_found_exits();

  bool has_opened_group() const { return has_opened_group_; }
  RangeSet get_pending_ranks() const;
  // The pending ranks whose node did not answer the last read of their events.
  RangeSet get_unreachable_ranks() const;
  // The pending ranks that have been alive during the last `read_states`.
  RangeSet get_live_ranks() const;
  const RangeSet& get_exited_ranks() const { return exited_ranks_; }
  // No group can deliver their exits. A rank that still runs is pending again after `refresh_ranks`.
  RangeSet get_lost_ranks() const { return known_ranks_ - exited_ranks_ - get_pending_ranks(); }
  // They have been absent whenever the job was listed.
  RangeSet get_unseen_ranks() const { return absent_ranks_ - known_ranks_ - get_pending_ranks(); }

 private:
  struct Subscription {
    std::unique_ptr<RankGroup> group;
    RangeSet pending_ranks;
    RangeSet command_ranks;
    RangeSet program_ranks;
    RangeSet unreachable_ranks;
    RankStates states;       // Of the last read, or empty if that has failed.
    bool has_batch = false;  // Until then, `pending_ranks` are those of the earlier open of `status`.
  };

  // Returns whether it has delivered an event.
  Result<bool> read_batch(Subscription& subscription);
  void remove_finished_subscriptions();

  RankNames& names_;
  GroupOpener open_group_;
  EventHandler on_event_;
  std::vector<Subscription> subscriptions_;  // The older ones have only ranks that the last one may lack.
  RangeSet known_ranks_;
  RangeSet exited_ranks_;
  RangeSet absent_ranks_;
  bool has_opened_group_ = false;
};

}  // namespace tgfs::stacks
