#include "protocol/node_server/event_server.h"

namespace tgfs {
namespace {

Error get_file_error(Entry& file) {
  const Result<Bytes> content = file.read({}, Blocking::kForbidden);
  return content || would_block(content) ? Error{EINVAL, "the file is not the `events` of a process"}
                                         : content.error();
}

}  // namespace

NodeResult EventServer::take_events(const OperationContext& context, uint64_t group,
                                    std::span<const EntryPointer> files, uint64_t first_lost_operation) {
  Subscription& subscription = subscriptions_[group];
  subscription.node = context.node;
  subscription.notice_time = {};
  // Invariant: an event is delivered once. It stays here until an operation shows that the client has it.
  const bool is_repeated = first_lost_operation != 0 && subscription.operation >= first_lost_operation &&
                           !subscription.state.empty();
  if (!is_repeated) *subscription.has_events = false;
  EventClasses classes;
  std::vector<Result<Bytes>> results(files.size());
  for (uint32_t index = 0; index < files.size(); ++index) {
    EventQueue* const queue = files[index]->get_event_queue();
    if (queue == nullptr) results[index] = tl::unexpected(get_file_error(*files[index]));
    if (queue == nullptr || is_repeated) continue;
    if (!waiter_) waiter_ = queue->get_waiter();
    const uint64_t member = pack_member_id({context.node, index});
    uint32_t position = 0;
    for (ProcessEvent& event : queue->take_events(subscription.has_events)) {
      classes.add_class({position++, std::move(event.text), event.is_exit, event.time_ns, member,
                         RangeSet::from_value(member), event.is_ordered});
    }
  }
  if (!is_repeated) {
    subscription.state = classes.encode_state();
    subscription.operation = context.number;
  }
  return {.failures = collect_failures(context.node, results, /*is_write=*/false),
          .state = subscription.state};
}

void EventServer::retain_groups(const RangeSet& open_groups) {
  std::erase_if(subscriptions_, [&](const auto& entry) { return !open_groups.contains(entry.first); });
}

TimePoint EventServer::finish_event() {
  if (subscriptions_.empty()) return kNever;
  if (waiter_ && !is_waiting_) start_wait();
  const TimePoint now = environment_.get_time();
  TimePoint wakeup = kNever;
  EventNotice notice;
  for (auto& [group, subscription] : subscriptions_) {
    if (!*subscription.has_events) continue;
    if (now >= subscription.notice_time) {
      notice.groups.push_back({group, RangeSet::from_value(subscription.node)});
      subscription.notice_time = now + repeat_interval_;
    }
    wakeup = std::min(wakeup, subscription.notice_time);
  }
  if (!notice.groups.empty()) send_notice_(std::move(notice));
  return wakeup;
}

// Without a thread, the next heartbeat sends the notice.
void EventServer::start_wait() {
  is_waiting_ = environment_.reserve_thread().has_value();
  if (!is_waiting_) return;
  environment_.run_blocking([waiter = waiter_] { (*waiter)(); },
                            [this] {
                              is_waiting_ = false;
                              on_worker_done_();
                            });
}

}  // namespace tgfs
