#include "tgfs/stacks/exit_reader.h"

namespace tgfs::stacks {

Result<RankStates> ExitReader::refresh_ranks() {
  auto group = open_group_();
  const Result<RankStates> states = group ? (*group)->read_states() : forward_error(group);
  read_states();
  if (!states) return states;
  known_ranks_ |= states->unreachable_ranks;
  absent_ranks_ |= states->absent_ranks | states->exited_ranks;
  const RangeSet covered_ranks =
      subscriptions_.empty() ? RangeSet()
                             : subscriptions_.back().pending_ranks - subscriptions_.back().states.stale_ranks;
  if (covered_ranks.includes(states->live_ranks)) return states;
  if (const Status status = (*group)->open_events(); !status) {
    // Otherwise they have just exited.
    if (is_transient_failure(status.error().code)) known_ranks_ |= states->live_ranks;
    return forward_error(status);
  }
  has_opened_group_ = true;
  read_states();
  subscriptions_.push_back(
      {std::move(*group), states->live_ranks, states->command_ranks, states->program_ranks});
  return states;
}

Status ExitReader::read_events() {
  if (subscriptions_.empty()) return {};
  const Result<bool> result = read_batch(subscriptions_.back());
  remove_finished_subscriptions();
  return result.map([](bool /*has_events*/) {});
}

void ExitReader::read_states() {
  for (Subscription& subscription : subscriptions_) {
    subscription.states = subscription.group->read_states().value_or(RankStates());
    subscription.command_ranks |= subscription.states.command_ranks;
    subscription.program_ranks |= subscription.states.program_ranks;
    subscription.unreachable_ranks -= subscription.states.live_ranks | subscription.states.exited_ranks;
  }
}

void ExitReader::read_found_exits() {
  for (Subscription& subscription : subscriptions_) {
    while (!(subscription.states.exited_ranks & (subscription.pending_ranks - subscription.unreachable_ranks))
                .empty() &&
           read_batch(subscription).value_or(false))
      continue;
  }
  remove_finished_subscriptions();
}

Result<bool> ExitReader::read_batch(Subscription& subscription) {
  RangeSet& pending_ranks = subscription.pending_ranks;
  const Result<EventBatch> batch = subscription.group->read_events();
  if (!batch && is_transient_failure(batch.error().code)) return forward_error(batch);
  if (!batch) {
    // After ESRCH, every member's exit has been delivered.
    if (batch.error().code != ESRCH) exited_ranks_ -= pending_ranks;
    (batch.error().code == ESRCH ? absent_ranks_ : known_ranks_) |= std::exchange(pending_ranks, {});
    return false;
  }
  known_ranks_ |= batch->members;
  if (!std::exchange(subscription.has_batch, true)) {
    pending_ranks |= batch->members;
    exited_ranks_ -= batch->members;
  }
  absent_ranks_ |= pending_ranks - batch->members;
  for (const RankEvent& event : batch->events) {
    const RangeSet ranks = names_.parse_set(event.members);
    // An older group can still have the wrapper of a rank.
    if (&subscription != &subscriptions_.back() && (ranks & pending_ranks).empty()) continue;
    if (event.is_exit()) {
      exited_ranks_ |= ranks;
      pending_ranks -= ranks;
    }
    on_event_(event, subscription.command_ranks - subscription.program_ranks);
  }
  exited_ranks_ -= (pending_ranks & batch->members) - batch->ok_ranks - batch->unreachable_ranks;
  pending_ranks = pending_ranks & (batch->ok_ranks | batch->unreachable_ranks);
  subscription.unreachable_ranks = batch->unreachable_ranks;
  // Their `states` follow the open of this group. A rank that had exited by then is another process here.
  for (Subscription& older : std::span(subscriptions_.data(), &subscription))
    older.pending_ranks -= (older.states.live_ranks | older.states.stale_ranks) & batch->ok_ranks;
  return !batch->events.empty();
}

void ExitReader::remove_finished_subscriptions() {
  std::erase_if(subscriptions_,
                [](const Subscription& subscription) { return subscription.pending_ranks.empty(); });
}

RangeSet ExitReader::get_pending_ranks() const {
  RangeSet ranks;
  for (const Subscription& subscription : subscriptions_) ranks |= subscription.pending_ranks;
  return ranks;
}

RangeSet ExitReader::get_live_ranks() const {
  RangeSet ranks;
  for (const Subscription& subscription : subscriptions_)
    ranks |= (subscription.states.live_ranks | subscription.states.stale_ranks) & subscription.pending_ranks;
  return ranks;
}

RangeSet ExitReader::get_unreachable_ranks() const {
  RangeSet ranks;
  for (const Subscription& subscription : subscriptions_)
    ranks |= subscription.pending_ranks & subscription.unreachable_ranks;
  return ranks;
}

}  // namespace tgfs::stacks
